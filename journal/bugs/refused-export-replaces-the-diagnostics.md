# A refused export had already replaced the diagnostics

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** A second export exited 2, and the first then left rows of a later save than its field.

**Cause.** The diagnostics were written before the folder was locked. Whole exports and parts also took different locks,
and a span with no statistics was refused only after the diagnostics too.

**Fix.** An export locks first, then takes its hold, checks its options, and only then writes. Each command takes its
own lock and then looks for those of others, except for its sibling parts. The parts of an earlier export are removed
only once their replacement is there.

**Test.** `test_an_export_that_meets_another_changes_nothing` and `test_an_export_of_an_empty_span_changes_nothing` in
`tests/system/test_shared_folders.py`. The system tests fail on 78634f5.

**Cost.** An export that cannot open its save no longer leaves diagnostics. `watch` gives them.
