# A plane's wall stress was nearly 0 under solid ground

**Found by.** A model that used the program as a wind researcher would.

**How it showed.** It recorded 0.00024, where the stress was 0.0083.

**Cause.** It took only the viscous stress on the buried wall.

**Fix.** It adds [the drag of each column](../wall-drags.md#the-stress-by-x-and-z).

**Test.** `test_a_plane_has_the_drag_of_the_ground_and_of_its_trees` and the next in `tests/system/test_wall_drags.py`.

**Cost.** Each record reads all the planes that have such drag.
