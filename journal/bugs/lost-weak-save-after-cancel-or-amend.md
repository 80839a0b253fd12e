# A lost weak save did not come back after `cancel`, a change of `[output]`, or a change of layout

**Found by.** A model that tried to break the fallback on real clusters. The layouts were found in seed 400167 of the
simulation, where an attempt on another layout that had shown no step was enough.

**How it showed.** The job stayed at protection -1 beside a sound fallback, or could go on only with a break.

**Cause.** A cancelled job never ran. And the leader knew only the last layout and the present `[output]`, so it could
not repeat earlier steps.

**Fix.** The leader records each *leg*: the steps that had one layout, build and `[output]`. A replay takes them in
turn, and saves and stops at the end of each. A cancelled job, or one that blew up, keeps its state while it is active
for the replay, and stops at the step that was shown as saved.

**Test.** `test_a_lost_weak_save_comes_back_after_any_order`,
`WeakSaves.StepsComeBackWithEachOutputAndLayoutThatTheyHad`, `ACancelledJobGetsItsResultsBackAndGoesNoFurther` and
`OutputSchedules`.

**Cost.** A cancelled job can take workers again, until it is cancelled once more. One attempt for each leg.
