# A job that was extended while its save was lost stayed paused

**Found by.** A model that tested the operator's tools.

**How it showed.** It never ran, though its save was back.

**Cause.** Only a job in the phase `finished` was queued.

**Fix.** So is a halted one that was complete.

**Test.** `WeakSaves.AJobThatIsExtendedWhileItsLastSaveIsLostGoesOnOnceThatIsBack`.

**Cost.** None.
