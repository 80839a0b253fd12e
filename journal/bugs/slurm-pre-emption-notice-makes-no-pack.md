# On SIGTERM the batch script deleted the saves, and made no pack

**Found by.** A model that sent the script the signal with which Slurm begins a pre-emption.

**How it showed.** The nodes' folders were removed at once, and up to two hours of steps with them.

**Cause.** The script trapped only USR1, so SIGTERM ran its trap for exits. One machine also wrote each
pack, which for 2 TB takes hours.

**Fix.** See [packing on notice](../packing-on-notice.md).

**Test.** `test_sigterm_gives_a_pack_of_every_step_by_parts` and
`test_a_pack_that_fails_replaces_none_and_the_saves_stay` in `tests/system/test_slurm.py`, and
`check_notices` in `tests/slurm/chain.py`.

**Cost.** One sleeping shell on each node.
