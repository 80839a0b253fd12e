# The summary of an earlier save said `finished`

**Found by.** A model that tested the clients and connectors.

**How it showed.** Parts that straddled the job's end rightly shared an early save. The summary had the later state and
snapshots.

**Cause.** A hold set back only the saved step and time.

**Fix.** A hold of any but the latest save gives the state `running`, and only the snapshots up to it.

**Test.** `the_summary_of_an_earlier_save` in `test_meant_inputs.py`.
