# Saves in memory were not counted

**Found by.** A model that ran a worker with its folder on tmpfs.

**How it showed.** The worker held 530 MB under a limit of 356.

**Cause.** Admission counted memory and disk apart.

**Fix.** A worker reports that its folder is in memory. Its files and three saves then count against its limits, and the room that it offers is capped by the memory that is left.

**Test.** `OneHost.SavesInMemoryCountAsMemory`.
