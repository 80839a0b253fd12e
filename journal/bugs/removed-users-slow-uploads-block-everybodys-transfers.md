# A removed user's slow uploads blocked all transfers

**Found by.** A model that tested the operator's tools.

**How it showed.** Sixteen uploads of a byte every 4 s made the administrator's `unpack` fail, long after `user remove`.

**Cause.** One user could take every place, and a token was checked once.

**Fix.** No user holds more than three times the places that are left. The server closes the connections of a revoked token within
about two seconds.

**Test.** `test_slow_uploads_leave_places_for_others_and_end_with_their_token`,
`Budget.EachUserLeavesSomeForOthersAndTheTotalHolds`.

**Cost.** One user has 12 transfers through the leader at once, and had 16.
