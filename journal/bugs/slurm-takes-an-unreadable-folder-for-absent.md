# The Slurm script took a folder that gave errors for absent

**Found by.** A model that listed [what each deletion rests on](../kept-copies.md#in-toolsslurmsh).

**How it showed.** With a link to itself in place of a folder, as a stand-in for an I/O error:

- A copy of `FOLDER` whose original gave that error took the original's saves, and removed them from the nodes.
- A `pack.partial` that gave it was removed. It may hold a finished pack, which is the only copy once the nodes are wiped.

**Cause.** `test -e` and a pattern both say "nothing" on any error.

**Fix.** Only "no such file", or a listing that succeeds, lets the script go on. Otherwise it ends with status 1 and keeps everything.

**Test.** `test_a_folder_that_gives_errors_is_not_taken_for_absent`.

**Cost.** Whoever copies a folder with `saves-on-nodes`, and may not look at the original, must remove that file. The message says so.
