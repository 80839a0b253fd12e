# A notice ends the Slurm script now and then

**Found by.** The project's tests of the script, on a busy machine, after a change had added command substitutions.

**How it showed.** The script ended with status 2 and "trap: unexpected EOF while looking for matching `)'". It made no last pack and did not requeue.

**Cause.** Bash 5.2.15 fails to parse a trap that falls due while it parses a command substitution. The loop that waits for the notice has always had one.

**Fix.** Only the outer shell has traps, and it has no substitutions. It passes each notice on through a pipe.

**Test.** `test_a_notice_at_any_moment_ends_nothing`.

**Cost.** None.
