# A notice among two racks cost the rack

**Found by.** New seeded schedules with shards of 21 MB on pre-emptible machines, which compare what the disks hold after each exit with what the save first survived. No earlier schedule had shards
large enough to avoid slow holders or to be fetched ahead.

**How it showed.** Two racks have 15 `--ephemeral` workers each, and two in one rack get notice. They exited, and the data then survived six workers but no rack.

**Cause.** The 15 + 5 code needs 15 holders outside the owner's rack. Doomed copies do not count, so the shard already seemed to survive no rack, but five workers. The repair tried the same code,
which could not regain the rack, and the narrow one, which it refused for giving up two workers. It left the widened code to a later move, which a worker with notice does not wait for.

**Fix.** A repair that needs a smaller code, and must keep more than three workers, widens that code.

**Tests.** `Ephemeral.ThoseThatLeaveARackTooSmallForTheWideCodeCostNoProtection`, and `ChurnSchedules`.

**Still so.** Both of these need disks that hold only a few saves. Both also happened with a save after every notice, and with fragments on slow machines.

- A rescue that needs the floor gives three workers and a rack, where the save had six.
- When half of the workers or more have notice, a member's disk can lack room for the save that this forces. The job then repeats the steps since its last save.

**A false alarm.** With two branches to each relay, the model's ticks on five levels made one silent loss take 13 s. The schedules use the default of 16.
