# A sitting leader that became heir confirmed changes on one disk

**Found by.** A model that tested the latest fixes to the coordinators.

**How it showed.** Three coordinators moved while one was off. The follower failed, and the absent one started. In about half of the tries the leader,
now the heir, confirmed changes before the other had begun to join. If that one died after its vote, one coordinator of three accepted and saved jobs without end.

**Cause.** Only a claim counted etcd's members. A term that had begun earlier ended only if a commit ran out of its 7 s of patience. 7d411a63 elects an
heir sooner, so the heir's etcd could take the commit that was still being retried.

**Fix.** `Term::commit` lists the voters before and after each transaction. If they are fewer than a majority of the coordinators, the term ends.
If they have changed, the transaction is repeated, which changes nothing but shows that the present members have it.
Ending the term as the heir goes on alone was the other option. It would have missed members that are removed, and a claim that rests on a stale greeting.

**Test.** `Elections.ASittingLeaderConfirmsNothingAsTheOnlyMember`.

**Cost.** With several coordinators, each commit makes two more calls to the local etcd, which answers them from memory.
