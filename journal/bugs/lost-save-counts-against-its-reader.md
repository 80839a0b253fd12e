# Vain tries to read a lost save counted against a sound worker

**Found by.** A model.

**Cause.** Any failure to read was laid at the reader's door, in case its links were at fault.

**Fix.** It is not, if the leader knows that too few sound copies are up.

**Test.** `TriesToReadASaveDoNotCountAsCrashes`.
