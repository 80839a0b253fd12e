# A flip in a sample that waited reached the probability densities

**Found by.** A model that tested the solvers' checks of their memory.

**How it showed.** 3 of 16 flips in a plane that waited to be binned moved a count, with no alarm.

**Cause.** As [in the recorder](flip-in-a-box-read-ahead-gets-through.md): the guard was open for all of the sampler's work.

**Fix.** The histograms' planes, the spectra's lines and the outgoing sums each have a sum of their own, which is compared after their use.
The guard now covers only the windows, profiles and shifts, and is open only while they are written.

My first try missed that `Windows::samples_step` changes the windows, and so raised a false alarm under a pulsation.

**Test.** `WaitingCopies.APlaneThatIsToBeBinnedIsCheckedAfterThat`.

**Cost.** None: a waiting sample is no longer read twice in every step.
