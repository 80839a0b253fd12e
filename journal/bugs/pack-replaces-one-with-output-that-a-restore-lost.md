# `pack` replaced the only copy of output that a restore had lost

**Found by.** A model that tested the fixes of kept copies and packs.

**How it showed.** After a backup, `amend` asked for snapshots, and the job was packed. The cluster was restored, and the job ran past that
step without them. The next `pack` replaced the first, and exited 0.

**Cause.** Only steps and rows were compared, and both histories have the same rows.

**Fix.** The job must have only gone on since the old pack, by the attempts that the pack lists. Otherwise the new pack must have each
shard of the old one's output. Asking for those always would refuse every pack after an `archive`. Receipts cannot excuse a lack, since
they cover ranges of steps, and so also output that this history never had.

**Test.** `test_a_pack_gives_up_output_only_if_its_user_has` in `tests/system/test_packs.py`.

**Cost.** If the job has gone back, or had 100 attempts, since the old pack, and its output has since been archived, joined or cut at other
steps, `pack` asks for another folder, though nothing may be lacking.
