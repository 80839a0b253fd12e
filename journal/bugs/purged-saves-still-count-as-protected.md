# A save whose files had been purged still counted as protected

**Found by.** A model that deleted one worker's files after another's, as a scratch purge does.

**How it showed.** With none of 12 files left, `status` said that the save survived any 3 workers.

**Cause.** A worker's inventory names folders. Only the background check opened files, and on a large
job it takes 16 hours to come round.

**Fix.** A worker watches every copy for which its process has vouched. That is exactly the set on
which the leader can count, since a restart puts all of a worker's copies in doubt until each is
checked. It reports a missing or short file in its heartbeats, until the leader says that no durable
record and no repair in flight counts on that copy. So a new leader hears of it too, and a quiet
worker sends nothing more than before.

| Other ways | Why not |
| --- | --- |
| A count or digest of files in the inventory | The leader cannot predict it, since copies that a repair replaced stay on the disk. And it would not see a short file |
| Leaving the dataset out of the inventory | The rest of its files would never be ordered to be deleted |
| inotify | It does not see a purge that runs on another machine of a shared file system, and has a limit for each user |
| The folders' times of change | They do not change when a file is cut short |

**Test.** `tests/system/test_purges.py`, `tests/unit/saving/copy_watch_test.cpp`, and the two tests of
vanished files in `tests/unit/leader/repair_test.cpp`.

**Cost.** At most 2,000 calls of `stat` a second on each worker. With 20,000 files, a lone loss may
thus wait for 10 s. A file that keeps its size and loses its contents is still left to readers and
the background check.
