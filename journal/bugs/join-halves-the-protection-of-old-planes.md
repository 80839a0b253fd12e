# A join halved the protection of old planes

**Found by.** A model that tested saves and rebuilds on real processes.

**How it showed.** While one of 24 workers rebooted, four datasets that survived six losses were joined into one that survived
three, for good.

**Cause.** [The same cap](weaker-save-replaces-one-that-survived-six.md).

**Fix.** A join asks the same rule as a fallback, and waits until repair has widened it. A part that repair has coded anew
remembers how deep its old code was, since those fragments may return. Taking every part with former holders for a wide one was
simpler, but would stop the joins of a small cluster that lists many dead names. In a cluster that has been made small, wide parts
are not joined at all.

**Test.** `OutageSchedules`, and `WideCode.WideRecordsAreNotJoinedOnceTheClusterIsSmall`.

**Cost.** One optional number in a dataset's record.
