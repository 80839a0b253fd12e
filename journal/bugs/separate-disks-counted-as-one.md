# Separate disks under one address counted as one

**Found by.** A fault campaign on workers with a small disk each.

**How it showed.** A job was admitted, and then paused for good for lack of room.

**Cause.** A disk was known by its worker's address.

**Fix.** It is known by the address and the file system.

**Test.** `OneHost.WorkersShareADiskOnlyIfTheyShareAFileSystem`.
