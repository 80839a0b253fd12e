# Seen, and not explained

- The live page once showed no plots for 60 s, in the set-up of `test_the_plots_verdict_goes_at_once_when_the_jobs_end_changes` on a busy
  machine. It did not recur in 52 runs. Such a failure now gives the page's text and the browser's log.
- A check of the leader's heap for each dataset of probes passes or fails by chance. A first export allocates about 0.1 MB, which hides what
  `archive` frees. After such an export, 83ddbbc3 frees 182 bytes for each shard and 8c6f2072 frees 262, and both fail. The check also takes
  each dataset for one save, though joins leave 12 to 22 of over 100. Counted by saves it passes. A run of 800 saves timed out on a busy machine.
- In the `--study` campaign's seed 770202, `archive` began while all three coordinators were frozen, and exited 1, as guarantee 5 allows. The campaign does not
  repeat it as it does `export`, so `archives_hold_every_snapshot` reported a break. The check was left as it is.
- Under AddressSanitizer on an overloaded machine, `listens_on_loopback` failed once and `honour_no_right_of_a_removed_user` three times, with no report from
  the sanitizer. Both pass without it. A guess at the first is that `/proc/net/tcp` changed as it was read.
- An idle worker stayed `draining` for 30 to 75 s, and `nodes` gave no reason. `cluster rekey` once waited over 60 s while drained workers were removed and came back.

## A part of Slurm's last pack counted as failed

At a load of 100, `test_sigterm_gives_a_pack_of_every_step_by_parts` saw every part packed twice. Part 1 had printed that it was packed, and 4 ms later the script
marked it as failed, with no message and no crash in the kernel's log. The script then packed again, so nothing was lost. The cause is not known: bash's `wait` may have lost
the status. The script now prints the status of a part that fails in silence.

## A part of a pack on notice ended with status 143

`test_sigterm_gives_a_pack_of_every_step_by_parts[all, and no step can start]` failed once at 82695fff, in a whole run of CI. Nine seconds after the only SIGTERM, the script said
"part 1 of pack ended with status 143". It packed again, so nothing was lost, but the test asks for one round. `tools/slurm.sh` had not changed. The cause is not found.

I suspect that bash's `wait` in `until_a_part_fails` gave the remembered status of an earlier child with the same id: `await_notice`'s `sleep` does die of that SIGTERM, and the machine has only 32,768 ids.
The other guess is a signal that was still pending. To tell them apart, run the test with a small `pid_max`.
