# A save that is placed again and again fills the disks

**Found by.** The model that made placement know of room, on 25 real workers with 1.03 times the planned disk, and a save every three steps.

**How it showed.** The job's last save survived no loss, in seven runs of ten. The one before it stayed as a fallback, with a warning. 0.4.0 ended with a weaker save in one of four.

**Cause.** The last save was written before the last but two had been deleted, so every disk was full for a moment. They reported room one by one, and the save was placed
on those few, in one code after another. The fragments of each earlier code stay, and filled the disks for good.

**Fix.** None. A leaner code did not help. `choose_storage` waits for disks that are changing only while under four have room. Waiting longer has not
been tried, and would need a bound for disks that fill and empty with each save.

**Test.** None. In the simulation, disks that gained room one by one, or in two groups, did not show it.
