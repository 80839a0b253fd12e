# An average by a wave's phases gave a pulsation as a stress, and did not say so

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** A laminar flow had a `uu` of 0.17 under the plain verdict "Converged."

**Cause.** The verdict compared only the periods. At one phase of a travelling wave, the mean along x takes in every phase of
the pulsation.

**Fix.** At first the verdict only said what the stresses include, which left them wrong. Now the mean at each phase is fitted to four
harmonics of the pulsation too, each times the parabola. Taking u about each instant's plane mean was considered, but the pulsation
also modulates the Stokes layer, and that would stay in `ww`. The sums of 0.4.0 lack those terms, so their stresses are withheld.
A model that tested this found that with z kept, the 27 terms also took 20% of the turbulence of a short run, and that the larger
estimate of room paused a job of 0.4.0. So such averages, and those of over 32 phases, keep their narrow sums and are withheld too.

**Test.** `test_an_average_by_a_waves_phases_leaves_a_pulsation_out`, and `EarlierSums.GiveNoStressesByTheWavesPhasesUnderAPulsation`.

**Cost.** Such an average has 281 sums in a record, not 33. No other changes.
