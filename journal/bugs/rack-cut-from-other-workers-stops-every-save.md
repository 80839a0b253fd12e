# A rack that only the coordinators reached stopped every save

**Found by.** A model that tested saves and repair from outside.

**How it showed.** A job outside that rack never saved again. After two minutes one of its own workers was blamed, and
replaced by one of the rack that was cut off.

**Cause.** A try named only the first holder that failed, and each was left out for 60 s, so the first was back before
the last had been named. The time for all this counted against the owner, and the choice of a spare ignored accusations.

**Fix.** Every holder that failed is named. A sender's holders return together, and not during a save. The owner's time
starts again with each new placement, and accused workers are the last spares. With one name to a try the save took 111
s; with all of them it takes 53 s.

**Test.** `FailedLinks.AJobSavesAroundARackThatOnlyTheLeaderReaches`.

**Cost.** While the cut lasts, a save tries those holders again about once a minute, and is 20 to 40 s late. Steps go on
meanwhile.
