# The Slurm script deleted a user's copy of the pack

**Found by.** A model that tested the clients and the numbers that they give, from outside.

**How it showed.** `FOLDER/pack-2027.01.07` was gone after the next allocation.

**Cause.** It removed everything that looked like a pack of the script that the manual once printed.

**Fix.** Such packs are only read. Old clusters' folders are removed only if their name and contents are the script's.
The test of an earlier script's folder expected those packs to go, and now expects them to stay.

**Test.** `test_a_users_copies_of_the_pack_are_kept` in `tests/system/test_slurm.py`. It fails on 78634f5.

**Cost.** An earlier script's last pack stays until its owner removes it.
