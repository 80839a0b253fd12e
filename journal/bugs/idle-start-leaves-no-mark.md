# A start that changed nothing left no mark on the witnesses

**Found by.** Me, in writing down the rule for witnesses. The simulation confirmed it.

**How it showed.** An idle lone coordinator was stopped for a backup and started again, and its running workers' notes stayed
as they were. Had they then failed, and the cluster gone on with others, they would later have vouched for the backup, which
awaits only them.

**Cause.** The rule assumes that whoever vouches for a start learns of it. But a term has a mark only once it commits.

**Fix.** A leader that needed witnesses commits as soon as it has them.

**Test.** `RollCall.EveryWitnessLearnsOfAStartThoughNothingElseHasChanged`.

**Cost.** One commit at each start of all coordinators.
