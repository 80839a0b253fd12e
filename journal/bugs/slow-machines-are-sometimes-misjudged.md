# Slow machines are sometimes misjudged (open)

**Found by.** Earlier runs of the slow-machine tests.

**How it showed.** With all links equally full, a sound machine was named as slow. One at a third of its speed was once
not found in 35 s.

**Cause.** Not known.

**Fix.** None was tried.

**Test.** None.

**Cost.** None so far.
