# A removed user went on exporting

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** An export that had begun read a whole field from the workers after `user remove`.

**Cause.** A worker checked only the date of a right.

**Fix.** A right names its era, which is the count of revoked tokens. The leader's orders carry the present one, and a
worker refuses earlier rights. A worker that is cut off from the leader cannot know, and neither does one of 78634f5.

**Test.** `test_workers_honour_no_right_of_a_removed_user` in `tests/system/test_hostile_requests.py`.

**Cost.** Other users' transfers go through a coordinator for about two seconds after a revocation.

**Tried and dropped.** Rights of a few seconds would have needed clocks that agree as closely.
