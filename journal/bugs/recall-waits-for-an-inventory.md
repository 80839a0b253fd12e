# After `accept-loss`, workers with many datasets stayed suspect for 12 s

**Found by.** A model that tested the coordinators.

**How it showed.** Workers with about 500 datasets were `suspect` for 11.5 s after `cluster accept-loss`. Nothing was lost.

**Cause.** [An earlier fix](inventories-keep-a-leader-behind.md): a worker does not repeat a long inventory to a leader that is silent. A leader
with old records is silent and keeps none. Once the loss was accepted it needed one to recall the worker, and went on
saying nothing, until the worker gave its link up after 12 s.

**Fix.** It now answers such a heartbeat without orders, which a worker already takes to mean that its inventory was not kept. Two real
workers with 600 datasets each were back after 1.6 s, against 12.4 s.

**Test.** `Timeline.AnInventoryThatWasIgnoredIsAskedForOnceTheLossIsAccepted` for the leader, and
`Inventories.ALargeOneIsSentAgainToAFollowerAndInANewEra` for the worker.

**Cost.** None.
