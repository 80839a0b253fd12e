# Three bugs that new draws of the schedules found

The workers' tree sends other messages, so every seed of the leader's simulation drew other faults.

| Schedule | Trouble | Cure |
| --- | --- | --- |
| Disks, seed 910 | A disk's silence needs a witness in its own rack. Its only rack mate hung too, so its copies were never rebuilt | A hung worker is no rack mate |
| Lasting faults, seed 840 | A pause waited without end for a rebuild that was queued, though no disk had room for it | It counts as under way only with enough disks |
| Queue, seed 138 | A displaced job stopped just enough others to start again on the cut-off machine that kept failing it | The queue leaves repeat offenders out, as a restart does |

Seed 2994 showed a fault of the test. It asked for a finished job's records while its last save was about to be rebuilt, and now waits for that.
