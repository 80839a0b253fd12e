# Making room deleted the only copies that would have survived a loss

**Found by.** A model, with real processes. Another saw by reading that a branch can keep the same dataset.

**How it showed.** One rack was full and one off, so new saves lay in the third. When that lacked room, the fallback was
deleted from every worker that was up, the full rack included. The loss of the third rack then lost the job. Without
rack labels, two lost disks of eight did the same.

**Cause.** The rule compared two numbers, the protection of each save on the workers that were up, and then acted on all
those workers. Copies that give nothing by themselves can still be needed together with others that are off. Three
earlier fixes had each added a guard for one such case.

**Fix.** `Cover` asks the question for each disk: could any loss within the promise take the later save or its output,
and spare this disk? If not, the disk's copies of the fallback can never help. Only such disks lose them, and only if
they lack room. Every job that keeps the dataset must agree. The guards are gone.

The later save then inherits the protection that is wanted of the fallback. Without that, a further save that was as
weak, on other workers, would replace it, and the two that were left would no longer cover each other.

**Considered.** Sparing only the workers with no copy of the last save. A worker with one fragment of it can still be
needed. Never making room: a job that was admitted with room for two saves would not save again.

**Test.** `RoomSchedules`, whose oracle tries every loss against all of a job's saves together. The earlier schedules
never had a disk that copies had filled, so they never made room. `plant_bugs.py` has four bugs for it. The schedules missed two of
those, the branch and the inheritance, so `MakingRoom.*` has a plain test of each.

**Cost.** A save waits if the disks that lack room are not covered.
