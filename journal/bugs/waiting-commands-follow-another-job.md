# A waiting `archive` or `watch` followed another job of the same id

**Found by.** A model that read the clients' code.

**How it showed.** A cluster was wiped, kept its keys, and got a new job 1. The commands went on with that.

**Cause.** The date of submission was read at most once.

**Fix.** Every status, hold and batch of rows is compared with it.

**Test.** `does_not_follow_another_job` in `test_only_copies.py`. `a_watch_ends_when_its_cluster_is_no_more` in
`test_meant_inputs.py`.
