# An added worker pinned a fallback

**Found by.** A model that checked protection against the files on real workers' disks.

**How it showed.** Racks of 16 and 1 became 17 and 1. A job then kept a fallback and its warning for good.

**Cause.** A fallback was always worth one rack, though no save survives a rack of over 16 times the rest.

**Fix.** It is worth that only if the listed workers could give it.

**Test.** `WideCode.ARackThatOutgrowsTheRestPinsNoFallback`.

**Cost.** None.
