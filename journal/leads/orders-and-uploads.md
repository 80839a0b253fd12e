# Leads about orders, uploads, holds and packs

Those that were reproduced and fixed have their files in [../bugs](../bugs).

## No bug

- A request id is forgotten when its job is deleted. Scripts may rely on using it again, and the manual now says so. A
  late try of the very request that made the job is refused.
- A pack's id ignores the case, so parts that were packed before and after an `amend` can be joined. They are still of one
  save, and `amend` changes nothing that the steps depend on. The job gets the end and outputs of part 1, or of the part
  that arrives last. Beginning a new transfer at each `amend` would be worse, since parts at work would get two saves.

## Read, and not reproduced or fixed

- A `pack` that is killed just after it has written its index leaves the replaced pack's data file. It only takes room.
- A worker on the machine of a lone coordinator whose name is 127.0.1.1 there advertises 127.0.0.1. `--host` mends it.
- A late `node remove` or `accept-loss` is not known by its key. It would have to arrive after the node had returned and
  gone again, or after a second loss.
- A pack's stored settings are checked only as far as the coordinators need. A forged one may still end its own solvers.
