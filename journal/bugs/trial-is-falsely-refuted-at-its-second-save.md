# A trial stood still at its second required save, and was said to have come out differently

**Found by.** Reading, and then a model that tested saves and recovery from outside. It used snapshots between a fallback
and a lost save, and planes that fill their buffer sooner on fewer pencils. Release 78634f5 does the second too.

**How it showed.** After 45 s or more without a step, the job paused with "step 420 came out differently". No row had.
Without the old machines, the only way on was to give those steps up.

**Cause.** A trial commits no save until its last row has agreed, and a solver's required save waits for the one before.
The leader took that standstill for a disagreement.

**Fix.** The leader abandons a trial's required saves, so that it runs on. Their output is then missing, so that attempt
ends as soon as its last row has agreed. The next one with the same layout and build is known to give those rows, and
commits its saves as it goes. A trial that ended early, because its statistics converged, was refuted at once,
which was [wrong too](trial-after-until-converged-is-falsely-refuted.md).

I first meant only to correct the reason. But the job would still have had to give up steps that it could repeat.

**Test.** `tests/system/test_trials.py`. `ATrialThatLeftOutSavesIsRepeatedWithThemWhateverInterruptsIt`, in
`tests/unit/leader/shown_steps_test.cpp`, adds a crash or a change of leader at each stage. The model's solvers do not wait
for saves, so only the first shows the standstill.

**Cost.** Such a trial computes its steps twice. An attempt's record has one more field, which may be absent.
