# Damage to etcd's own structures ended a lone coordinator

**Found by.** A model that tested the first fixes of the coordinators' store from outside.

**How it showed.** One bit in the framing of an entry, outside its key and value. etcd stopped at every start, and the
coordinator exited and named its log. Only a backup helped, and `run` makes none.

**Cause.** The spares lay in the database that etcd could not open. One of three coordinators joins afresh instead.

**Fix.** A lone coordinator adds each change to `spare-log`, a file of its own, before it gives it to etcd. After three
early exits of etcd, or if etcd's folder is gone, it sets the database aside and fills a new one from that file. The file
also mends an entry of which both copies in etcd are damaged.

- A crash while filling must not leave a part that passes for the whole, so a file `refilling` marks that time.
- The log may be one change ahead of etcd. So no file is tidied away until a term has begun the log again.
- `run` shares its disk with the saves, and only a deletion cures a full one. So a log that cannot be written is removed,
  and begun again later. Meanwhile the records are as safe as they were before.

A copy of etcd's database was turned down: etcd can use one only while its log reaches back to it, and damage to that log
would remain. So was a reader of etcd's file, which could not mend what is damaged.

**Test.** `test_a_lone_coordinator_outlives_damage_to_the_framing_of_etcds_database` in
`tests/system/test_damaged_records.py`. It used to ask that etcd never stop, and now asks for the same rows and field and a
job that goes on. In `damage_test.cpp`, `ALoneCoordinatorLosesNothingWithEtcdsOwnFiles`,
`WhatIsDamagedInBothOfEtcdsCopiesIsMendedFromTheSpareLog` and `SpareLog`.

**Cost.** One more `fsync` for each commit of a lone coordinator, and a third copy of what it has in etcd.
