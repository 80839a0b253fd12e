# A new leader's threads race on its head

**Found by.** A model that ran the system tests under ThreadSanitizer.

**How it showed.** Dozens of reports, between `Term::grant` and `Term::next_head`. No effect on the released program was seen.

**Cause.** `Term` was meant for one thread. But the deciding thread loads the store while the committing thread already pulses. Holding the store's lock during the load would stop the pulses, and depose a leader with many records.

**Fix.** `Term` guards its head and its pleas with a lock of its own.

**Test.** Any system test with a lone coordinator, under `SANITIZE=thread`.

**Cost.** None.
