# `amend --set` failed for as long as a lost save was being computed again

**Found by.** A model that checked a record of clients' requests under random faults.

**How it showed.** On a healthy cluster the command exited 1 throughout a replay. With a case file it succeeded.

**Cause.** It read the job's case by taking a hold on its results, and those are refused until the latest save is back.

**Fix.** It asks for the case alone, which keeps no data and needs no save. An earlier leader ignores that, and makes a hold that
lapses in a minute.

**Test.** `WeakSaves.OneThatIsLostIsComputedAgainFromTheSafeOneAndNoOlderIsShown` has the leader's part. The command's was tried
with the finder's script.

**Cost.** One more optional key in the API.
