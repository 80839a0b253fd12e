# An upgrade marked an empty mount point as the target

**Found by.** A model that tested the fixes of kept copies and packs.

**How it showed.** The share was mounted 8 s late at the first start after 0.4.0. The local disk got the mark and the copies, and the share
was refused from then on.

**Cause.** Our own fix for unmounted targets. 0.4.0 left no mark, so the first copy marked whatever folder it found.

**Fix.** If any job has had a generation there since the target was named, one such generation must be found before the folder is marked.
Asking only for the job's own would let a new job mark the wrong folder. With no generation at all, nothing tells the two folders apart.

**Test.** `KeptCopies.AFolderWithGenerationsAndNoMarkIsKnownByThem`.

**Cost.** A target that was emptied before the upgrade must be named again.
