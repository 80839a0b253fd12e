# A CaNS folder gave its older checkpoint

**Found by.** A model that read what CaNS leaves in its folder.

**How it showed.** A trial's `.bin` files of step 100 were taken over the real run's `.h5` files of step 90,000, in silence.

**Cause.** Only one form was looked for. CaNS never removes the files of another backend, version or numbering.

**Fix.** Every checkpoint in the folder is listed. The one that CaNS would restart from is taken only if none is later, and if
`io_backend` or equal steps settle between forms. Otherwise both are named, and `initial.path` may name a file of one. HDF5
checkpoints are read, with their own coordinates before `grid.bin`, which a later run overwrites. The step that is taken is said.

**Test.** `tests/system/test_cans_checkpoints.py`.

**Cost.** A folder whose links were pointed at an earlier checkpoint on purpose needs that file's name.
