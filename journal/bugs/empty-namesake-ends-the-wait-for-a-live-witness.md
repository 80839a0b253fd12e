# An empty worker of the same name ended the wait for a witness

**Found by.** A model that tested the last fixes to the coordinators from outside.

**How it showed.** A lone coordinator's backup was restored while its only worker was dead, and a second worker of that name
started with an empty folder. A finished job was unknown, and its id was used again. The real worker was then refused unheard.
0.2.0 does the same. A fix that I undid made it so for a frozen worker too.

**Cause.** Witnesses were listed by name, and a name came off the list before the disks were compared. A worker that asked
for a name in use was turned away before its note was read.

**Fix.** The rule is now in one place, `leader/roll_call.hpp`, and goes by disks. A
namesake neither counts for it nor keeps it from counting. Every caller's note is read, and nobody is turned away while the
leader waits or is behind, for a witness that has exited cannot stop the next leader. Only its note is read: a recall, which is
sent by name, would have gone to the holder.

A copy gives up no disk, not even one whose folder is now empty, for that is also how a disk looks that was not mounted.
`cluster up` would then have waited three minutes and stopped the nodes, leaving nobody to take an `accept-loss`. So once
all that are awaited have called with other disks, the refusal says `behind`, on which `up` returns and leaves them running.

**Test.** `tests/system/test_witnesses.py`, and `tests/unit/leader/roll_call_test.cpp`.

**Cost.** A copied coordinator's folder and a worker's lost disk together need an `accept-loss`. So do a lone coordinator's
power cut and half of its workers replaced by other machines under the old names, as they did under new names.
