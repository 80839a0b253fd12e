# Leads about orders, uploads, holds and packs

Those that were reproduced and fixed have their files in [../bugs](../bugs).

## No bug

- A request id is forgotten when its job is deleted. Scripts may rely on using it again, and the manual now says so. A
  late try of the very request that made the job is refused.

## Read, and not reproduced or fixed

- A `pack` that is killed just after it has written its index leaves the replaced pack's data file. It only takes room.
- A worker on the machine of a lone coordinator whose name is 127.0.1.1 there advertises 127.0.0.1. `--host` mends it.
- A pack's stored settings are checked only as far as the coordinators need. A forged one may still end its own solvers.
- An order is made anew for as long as others to the same job come first. One `amend` took 14 s under a stream of them.
- The address sanitizer once saw a few kilobytes leak when a `Network` was destroyed while it was still looking up a name.
