# Damage to etcd's own structures ends a lone coordinator (open)

**Found by.** A model that tested the first fixes of the coordinators' store from outside.

**How it showed.** One bit in the framing of an entry, outside its key and value. etcd stops at every start, and the
coordinator exits and names its log. Nothing is deleted.

**Cause.** The spares lie in the database that etcd cannot open. One of three coordinators joins afresh instead.

**Fix.** None. It needs a second log of all changes outside etcd, or a reader of etcd's file of our own, and there was
no time to make either safe. A backup is the remedy.

**Test.** `test_a_lone_coordinator_outlives_damage_to_the_framing_of_etcds_database` in
`tests/system/test_damaged_records.py` is expected to fail.

**Cost.** None.
