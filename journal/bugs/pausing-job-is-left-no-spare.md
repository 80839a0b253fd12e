# A job that was told to pause was left no spare

**Found by.** A model, with real processes.

**How it showed.** A worker fell silent, the job was told to pause, and a queued job took the idle workers. The first
never stepped again, and `pause` failed with its shown steps unsaved.

**Cause.** `hold_back_spares` asked whether the job was to go on running, and not whether it needed another attempt.

**Fix.** It asks only the second.

**Test.** `Recovery.AJobThatIsPausingIsLeftASpareForASilentMachine`.

**Cost.** None.
