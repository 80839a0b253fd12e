# Witnesses that were known by their disks alone were mistaken for each other

**Found by.** A model that tested the new rule for witnesses from outside.

**How it showed.** A disk that had had two names was struck off under the earlier, and awaited under the later. Worse, a new
worker that was made from an image of a witness vouched for a backup in its place.

**Cause.** My rule let a disk's id count under any name, which no release had done. But an id is copied with its folder.

**Fix.** I took that back. A witness needs both its disk and its name, as before.

**Test.** `RollCall.ANewWorkerFromAnImageOfAWitnessIsNone`.

**Cost.** Workers that all get new names in a power cut need an `accept-loss`, as in 0.2.0. They cannot be told from new
machines with old images of those disks. `--name` keeps a name.
