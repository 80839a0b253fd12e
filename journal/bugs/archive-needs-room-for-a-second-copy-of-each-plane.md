# An archive needed room for a second copy of each plane

**Found by.** A model that used 0.3.0 as a researcher would.

**How it showed.** With 49 MB free for 0.3 MB of new records, `archive` failed, since the plane's file had 56 MB.

**Cause.** The file was written anew whenever it grew.

**Fix.** [It grows where it lies](../growing-planes.md).

**Test.** `test_a_plane_needs_room_only_for_what_is_added`.
