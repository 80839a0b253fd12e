# The Slurm script hangs in the pack of a lost save

**Found by.** A model that tested the fixes of the batch script.

**How it showed.** Three of a killed allocation's six nodes came back, one of them wiped. One part of the pack failed, another never ended, and the allocation idled.

**Cause.** A part that has begun to read waits for machines that are down, and the script waited for every part.

**Fix.** Once a part has failed, the others of its round are ended.

**Test.** `test_a_part_that_waits_is_ended_once_another_has_failed`.

**Cost.** Each part looks at the shared folder every two seconds.
