# Followers answered unlike the manual

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** A follower gave `/metrics` to anybody, and its 503 to a read named no leader.

**Cause.** Both answers were made before the usual checks.

**Fix.** A follower asks the leader about a user's token, and knows the administrator's itself. The early 503 is the
usual one.

**Test.** `test_a_follower_wants_a_token_for_its_metrics_and_names_the_leader` in
`tests/system/test_hostile_requests.py`.

**Cost.** Without a leader, only the administrator's token gets the metric `quorum`.
