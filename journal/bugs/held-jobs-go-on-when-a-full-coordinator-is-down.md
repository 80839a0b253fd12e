# Held jobs went on when a nearly full coordinator went down

**Found by.** A model that tested [the holding of jobs for the coordinators' disks](rows-fill-the-coordinators-disks.md) from
outside.

**How it showed.** With two of three nearly full, one of those was killed. The job went on, filled the other, and ended the
quorum.

**Cause.** A coordinator that did not answer counted as having room.

**Fix.** None. The holding was undone for [another fault](disk-of-the-stated-size-holds-jobs-for-good.md), so this is part of the
open bug.

**Test.** That bug's.

**Cost.** None.
