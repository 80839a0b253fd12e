# `export` failed just after `accept-loss`

**Found by.** A model, whose test of a stored cluster had to wait past it.

**How it showed.** `export` exited 1 for about a second, if the workers had restarted on other ports, or if the backup had them as down.

**Cause.** A worker is greeted only once it has been recalled and has called again. Until then a read had the records' old address, or none.

**Fix.** A read that fails while this leader has yet to hear from one of the dataset's workers is answered with 503, which every
client tries again. That also covers any other new leader. It ends when the worker calls, or is overdue. A worker that the
records have as down, and that is calling with its own disk, is awaited in the same way.

**Test.** `test_an_export_waits_for_the_workers_that_are_being_recalled`, which freezes the workers around `accept-loss`.

**Cost.** Under a new leader, an export of data that is really out of reach fails a few seconds later.
