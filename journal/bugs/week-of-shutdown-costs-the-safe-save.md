# After a shutdown of over a week, the first workers to boot replaced the safe save

**Found by.** A model that tested the operator's procedures from outside.

**How it showed.** A cluster was shut down for eight days. One rack booted first, and the others left the list at once. The
job saved on that rack and let go of its safe save. When the rack then failed, the job was lost.

**Cause.** No more protection is asked of a new save than the listed workers could give, and a worker left the list a week
after it was last seen, whatever that did to this limit.

**Fix.** A worker no longer leaves by itself while some save has been safer than the others could make the next. Counting
only the time for which a leader ran would have left the same loss for a rack that is off for a week.

**Test.** `WeakSaves.TheSafeOneOutlastsAShutdownOfOverAWeekAfterWhichOneWorkerIsEarly`.

**Cost.** On a cluster that has shrunk below four workers, or lost the racks to survive one, dead workers stay listed and
fallbacks take their disk until `node remove`.
