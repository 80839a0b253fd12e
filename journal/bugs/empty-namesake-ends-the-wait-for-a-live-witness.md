# An empty worker of the same name ends the wait for a witness (open)

**Found by.** A model that tested the last fixes to the coordinators from outside.

**How it showed.** A lone coordinator's backup was restored while its only worker was dead, and a second worker of that name
started with an empty folder. A finished job was unknown, and its id was used again. The real worker was then refused unheard.
0.2.0 does the same. A fix that I undid made it so for a frozen worker too.

**Cause.** `count_witness` takes the name off its list before it compares disks, and a refused namesake's note is never read.

**Fix.** None was tried. It should mark the name as replaced, and always hear a newcomer's note.

**Test.** None yet.
