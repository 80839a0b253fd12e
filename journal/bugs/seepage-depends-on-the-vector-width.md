# The ground's seepage depended on the width of the vectors

**Found by.** A model that compared the checksums of saves, for random cases on several threads and widths. It was never released.

**How it showed.** Over solid ground in mixed precision, AVX2 and AVX-512 gave different saves, though every exported array was the same.
The saved history holds the typical seepage. Where that limits the step, two kinds of machine would have taken different steps.

**Cause.** A `LineSum` has the same bits at every width only if it gets one vector for each vector of cells. `sum_seepage` gave it three,
one for each component, so the order in which a partial sum met its terms followed the width. The fingerprint has ground, but
hashes only rows and the pressure, at a fixed step.

**Fix.** The components are added first. Every other `LineSum` was read, and gets one vector each time.

**Test.** `AFlowOverGroundHasTheSameBitsWithAvx2AndAvx512`. Only its mixed case failed before.
