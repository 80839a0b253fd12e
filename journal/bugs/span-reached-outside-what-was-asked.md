# An average began before `--from-time`

**How it showed.** `export --from-time 300` averaged from 296.1. After a change of the drive, those samples are of another flow.

**Cause.** A span took every window that reached into it, at both ends.

**Fix.** It takes the windows that have no sample outside it, and the export says which times those cover. A span that holds no whole
window is refused, with the windows' length.

**Test.** `test_a_span_holds_no_sample_from_outside_it`.

**Cost.** A span loses up to one window at each end, where it gained one. Tests that asked for a little less than whole windows now
ask for the windows' own ends.
