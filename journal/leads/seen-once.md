# Seen, and not explained

- The live page once showed no plots for 60 s, in the set-up of `test_the_plots_verdict_goes_at_once_when_the_jobs_end_changes` on a busy
  machine. It did not recur in 52 runs. Such a failure now gives the page's text and the browser's log.
- When 20 datasets of probes of 12 ranks are archived, the leader's heap shrinks by 0.1 MB, which is 400 to 470 bytes for each rank of each.
  With 83ddbbc3 and b4a9b796 it grows by 0.09 MB instead. All end at the same size, so 56e73078 holds 0.17 MB more beforehand. Whether that grows with the datasets is not known.
