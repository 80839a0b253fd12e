# After a power cut, the wait for workers starts again with each leader (open)

**Found by.** A model that tested the fixes to the coordinators from outside.

**How it showed.** With three coordinators and one of four workers back, commands were answered after 30 s, not 10. 0.2.0 does the same.

**Cause.** Followers replace the waiting leader every 6 s, and each new one waits anew.

**Fix.** None was tried.

**Test.** None. It is a delay, and the tests do not measure time.
