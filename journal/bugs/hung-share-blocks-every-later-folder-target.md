# A hung share blocked every other folder

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** After four minutes, `cluster keep` refused a sound folder until the leader was restarted.

**Cause.** Calls that hang were limited to 64 for the whole process.

**Fix.** They are counted by folder. Beyond 16, each earns that folder 8 s more of rest. A fixed limit would for ever refuse a
share that is mounted afresh at the same path.

**Test.** `FolderPlaceTest.CallsThatHangAreFewAndHoldUpNoOtherFolder`.

**Cost.** The threads that a dead share holds are no longer bounded, but grow with the square root of the time.
