# A sole survivor's only records were rewritten with no copy

**Found by.** A model that read etcd's later fixes: `--force-new-cluster` can leave a member unable to start.

**How it showed.** No damage was reproduced. When both lost coordinators had moved, the survivor rewrote its write-ahead log
and ran etcd with that option, and `set-aside/` stayed empty.

**Fix.** It first copies its etcd folder, syncs the copy, and renames it into `set-aside/`, where it is a whole data folder. If the
disk lacks the room, it waits and says how much it needs. The other paths that replace a database already moved it aside.

**Test.** `test_a_sole_survivor_goes_on_though_both_lost_ones_have_new_addresses`, and `Disk.ACopyThatIsSetAside...`.

**Cost.** About 130 MB and the database, until the next folder is set aside.
