# Four small faults around a run's folder

**Found by.** A model that tested result folders.

**How it showed.** Ctrl-C on `run` in a pipe saved, but exited 1. `export 180` took a folder for an id. An empty
`place.json` stopped `run`. A `watch` or `archive` waited for ever once the folder was renamed.

**Cause.** The last lines could not be printed. Digits were always an id. A damaged note was an error. A missing folder
counted as one that is being replaced.

**Fix.** After an interrupt, the last lines may be lost. Digits name a run's folder unless `--cluster` is given, and are
refused as doubtful beside `MILLRACE_CLUSTER`. A damaged note counts as another place's. A command ends once its cluster
is silent and its folder has been gone for 15 s.

**Test.** One for each in `test_meant_inputs.py`.
