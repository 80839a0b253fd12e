# inflow fell back to a dropped plane

**Found by.** A model that tested the fixes to result folders.

**How it showed.** If the plane in use had a gap, `inflow` wrote an abandoned one in silence.

**Cause.** My first fix compared only the planes that could serve, and swallowed the refusal of the one in use.

**Fix.** A plane counts as dropped if any other across x goes on later. It is then used only by `--plane`, with a
warning, and the output names the file. The testing model had judged the rule for planes' numbers sound on that condition.

**Test.** `test_inflow_passes_over_a_plane_that_was_dropped` in `tests/system/test_repeated_results.py`.

**Cost.** One more line of output.
