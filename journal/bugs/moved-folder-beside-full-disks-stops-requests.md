# A folder that was only moved stops every request while the other disks are full

**Found by.** A model that tested [the fix for a restore at new addresses](restore-at-new-addresses-is-undone.md), which brought it. 0.4.0 serves.

**How it showed.** One of three coordinators had a full disk, a second's folder was moved with `cp -a`, and the third was killed. Every request was refused
until there was room. Two full disks beside a moved folder do the same.

**Cause.** Any copy is noted as a restore, and the first answer waits until most disks hold that note.

**Fix.** None, but the message now gives the remedy. The wait stays, since without it a confirmed change can be lost. It could be skipped for a note that
leaves nobody behind. That was not tried.

**Test.** `test_a_moved_folder_beside_two_sick_disks_stops_no_request` is expected to fail.

**A lead,** by reading. If the partner answers no greeting for the first 3 s and returns within the same term, the first confirmed change does not wait for its note.
