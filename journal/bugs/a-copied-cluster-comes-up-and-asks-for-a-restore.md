# A copied cluster comes up, and asks for a restore all the same

**Found by.** `test_a_local_cluster_that_is_put_back_whole_needs_no_command`, in one of two runs on an overloaded machine.

**How it showed.** `cluster up` on a copy of a whole local cluster said that there was no quorum, and advised `cluster restore`. The coordinators' logs show
that they were restoring already, and one led a few seconds later.

**Likely cause.** `Restores::ask` takes whether all are copies from a fresh view, but whether a restore is awaited from what the member last noted.
Once the source has ceased to be a copy, and until the member notes that, the request is declined with the old advice. That code is as in 0.5.0.

**Open.** Asking `decide` about the same view should cure it. No test holds the member between the two, so that has not been tried.
