# One read error deleted the latest kept copy

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** After one EIO on an index, its save was removed as a leftover, and `status` still showed it.

**Cause.** A read error was a kind of damage, and a generation without a readable index had no files to protect. A worker likewise
removed a shard whose reading back merely failed.

**Fix.** `KeptDamage` and `KeptReadError` are separate. A recorded generation without a readable index protects every file up to
its step. A read is tried three times. A try that fails tells the leader of any damage that it saw, so `status` stops showing that
generation.

**Test.** `test_an_unreadable_index_costs_no_file_and_stops_no_copy`, and the tests that fail each call in turn, in
`tests/system/test_kept_doubts.py`.

**Cost.** A try reads back what an unfinished one left, unless that one was given up for being slow.
