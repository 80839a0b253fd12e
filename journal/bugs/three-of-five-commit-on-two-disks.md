# Three coordinators of five confirmed changes that two disks had

**Found by.** A model that read `has_enough_members`, as a lead.

**How it showed.** Five coordinators moved, and three were started. With one of those killed, the other two still confirmed an order.

**Cause.** The absent two had been dropped, so etcd had three members, and a quorum of two.

**Fix.** While etcd's quorum is smaller than the coordinators' majority, a commit also waits until most coordinators say that they have read its head.
Demanding four members would have stopped three sound coordinators. Listing the absent as voters would have let an empty disk vote. Neither was built.

**Test.** `test_three_of_five_that_have_moved_confirm_nothing_on_two_disks`.

**Cost.** With over three coordinators, each commit asks the local etcd for its members. In that state it also waits for a greeting, up to about 0.3 s.
