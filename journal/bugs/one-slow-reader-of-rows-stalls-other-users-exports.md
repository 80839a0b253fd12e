# One slow reader of rows stalled other users' exports

**Found by.** A model that tested the fixes of keys and the API.

**How it showed.** While a `watch` of a wind farm came over a slow link, another user's `export` waited and blamed the quorum.

**Cause.** Each command asked for two million values of a budget of three million. The leader waited 30 s for a share, and
the client only 5 s for an answer.

**Fix.** It was [fixed later](slow-reader-of-rows-stalls-exports.md), and that page has the test. A first attempt had commands ask for 250,000 values at a time, and the leader postpone after 3 s. It was withdrawn:
`test_many_readers_of_rows_take_little_more_memory_than_a_few` failed with it, for a reason that is not known.

A test with a slow reader of 2,000 steps as JSON did not stall the export, even without the change.
