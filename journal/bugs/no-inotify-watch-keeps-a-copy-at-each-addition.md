# Without an inotify watch, each addition left a copy

**Found by.** A model that tested the fixes of archives and clients.

**How it showed.** After 9 additions to a plane of 19 MB, `earlier` had 173 MB, and a warning blamed another program.

**Cause.** The watch was made only at the commit, and its failure counted as a writer. No release had this.

**Fix.** It is made first. Without one, the file is copied and does not grow in place.

**Test.** `a_plane_that_cannot_be_watched` in `test_growing_planes.py`.

**Cost.** None.
