# An export gave up while the holders of a shard were only down

**Found by.** A campaign that loses weak saves, through `interrupted_exports_wait_and_leave_whole_files`.

**How it showed.** An export that had begun a field exited 1 once one holder answered that its fragment was missing,
though the eight others were only down.

**Cause.** A coordinator called a failed read temporary only if it had met no damage at all.

**Fix.** The reader says when some holder of the unreadable shard was silent, and that failure is temporary too.

**Test.** `test_an_export_waits_for_them_though_another_has_lost_its_copies` in
`tests/system/test_interrupted_commands.py`.

**Cost.** If a shard is lost for good during an export while a holder stays down, the export fails only after its ten
minutes. If every holder answers that its copy is gone, it still exits 1 at once, though a rebuild may follow. Run
again, it waits for that.
