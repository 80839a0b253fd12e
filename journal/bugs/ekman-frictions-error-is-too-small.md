# An Ekman layer's friction had too small an error

**Found by.** A model that compared error bars with the scatter of many spans.

**How it showed.** `re_tau` was beyond two errors in a third of the spans.

**Cause.** Its batches lasted 5 turnovers, and the friction remembers for about 30.

**Fix.** Where rotation acts on a free bulk, a batch lasts half an inertial period, or as long as the friction takes to use
the bulk up if that is less. There are still at least five. In 72 spans the cover [rose from 76% to 92%](../slow-means.md).

**Test.** `Convergence.AnEkmanLayersBatchesOutlastTheMemoryOfItsFriction`.

**Cost.** Ekman layers take about twice as long to converge.
