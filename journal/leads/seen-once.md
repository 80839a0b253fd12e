# Seen, and not explained

- The live page once showed no plots for 60 s, in the set-up of `test_the_plots_verdict_goes_at_once_when_the_jobs_end_changes` on a busy
  machine. It did not recur in 52 runs. Such a failure now gives the page's text and the browser's log.
- A check of the leader's heap for each dataset of probes passes or fails by chance. A first export allocates about 0.1 MB, which hides what
  `archive` frees. After such an export, 83ddbbc3 frees 182 bytes for each shard and 8c6f2072 frees 262, and both fail. The check also takes
  each dataset for one save, though joins leave 12 to 22 of over 100. Counted by saves it passes. A run of 800 saves timed out on a busy machine.
