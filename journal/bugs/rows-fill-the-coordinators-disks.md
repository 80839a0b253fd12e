# Jobs went on until their rows had filled the coordinators' disks

**Found by.** A model that read the manual's limits.

**How it showed.** Jobs were started, and went on, however little room the coordinators had. Once a majority are full there is
no quorum, so the `delete` that would make room cannot be stored either.

**Cause.** Only the workers' disks were reckoned.

**Fix.** A greeting says when its disk has under 132 MB, which is room for etcd to begin a log file and then still start. While
so many say so that the rest are no majority, jobs save and wait, as they do for their share of the workers' disks. One that
must repeat shown steps does that first, since it adds no rows and cannot be exported until then. One full coordinator of three
stops nothing.

Refusing a job for its rows lost. `steps = 1000000000` is the usual way to say "until I stop it", and with `end_time` the count
is a guess. Nor would it help against other programs' files.

**Test.** `test_jobs_wait_while_the_coordinators_have_no_room_for_their_rows` in `tests/system/test_sick_coordinators.py`, and
the two `Shares` tests that end in `TheCoordinatorsAreNearlyFull`.

**Cost.** Jobs wait 66 MB sooner than etcd would stop. That includes a `run` in a folder with so little room.
