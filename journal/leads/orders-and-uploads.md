# Leads about orders, uploads, holds and packs

Those that were reproduced and fixed have their files in [../bugs](../bugs).

## No bug

- A request id is forgotten when its job is deleted. Scripts may rely on using it again, and the manual now says so. A
  late try of the very request that made the job is refused.
- A pack's stored settings are checked only as far as the coordinators need. A forged one may end its own solvers, which are
  processes of that job alone, and the job then fails and says why.
- An order is made anew for as long as others to the same job come first. One `amend` took 14 s under a stream of them. It takes
  effect once, and only the job's owner and the administrator can make such a stream.

## Read, and not reproduced or fixed

- The address sanitizer once saw a few kilobytes leak when a `Network` was destroyed while it was still looking up a name.

## Two reports on `extend`

Models that tested the core and the clients reported these against the manual's words. Both behaviours are meant, and the manual now says so.

| Report | Why it stays |
| --- | --- |
| `extend` keeps `until_converged` in a job that has not converged | That user is raising the limit on the wait for convergence. The manual's sentence was about a job that has converged |
| `extend` accepts an earlier end, if the job has not passed it | That is how users and the tests end a job early with all its results. Nothing is lost, and another `extend` undoes it |
