# The first worker to boot replaced the safe save with one on its own disk

**Found by.** A model that tested saves and repair from outside.

**How it showed.** After a power cut a job went on as soon as its one worker was back. It saved with no holder, and the
five others were told to delete the old save when they came up. The loss of that one disk destroyed the job.

**Cause.** A save committed without being compared with the one that it replaced.

**Fix.** An earlier save stays, as the job's fallback, until the latest is as safe as the listed workers could make it.
If the latest is lost meanwhile, the job computes it again from the fallback and checks every row. `saved_step` stays
where it was, and no export, pack or branch is given the older save.

I first thought of never committing a weak save. That leaves an orderly stop, a snapshot or a job's end with nothing to
do but stand still, and a cluster that has really become smaller with no saves. My first rule let the fallback go once
the latest save matched its manifest. The new simulation broke that within a hundred seeds: a repair leaves absent
workers out of a manifest, so the old save looked as weak as the new one while most of its copies were still on disks
that were off. For the same reason a fallback is exchanged for a later save only while every worker answers, or if it
cannot be read.

Snapshots and records that are saved during a shortage are as weak as their saves, and a later, strong save does not
replace them. So the fallback stays until they are repaired too, and the job also goes back if only they are lost.

What remains: if the layout or build changed after the fallback, a lost save is computed again on trial, and a long
stretch will need `--new-realisation`. Lost output alone is then not made again, nor after a change of the case. A
cancelled job computes nothing again. In each case `protection` had shown the weakness.

**Test.** `test_a_weak_save_that_is_lost_comes_back_with_the_same_bits` in `tests/system/test_weak_saves.py`, which
fails on 78634f5; `weak_saves_test.cpp`; `disk_schedules_test.cpp`.

**Cost.** One more save on disk while the latest is weak, and the rows since then in the leader's memory, up to a
million. Two optional members in a job's record. An attempt can now begin before `saved_step`, and a finished job can
run again for a while.
