# Bodies that were refused took gigabytes of the leader

**Found by.** A model that sent 60 bodies of 1 MB at once. The leader reached 1.9 GB.

**Cause.** The tree was built before its depth was looked at. A body with a case may have 3 MiB, which could also hold a million empty objects.

**Fix.** One pass without a tree counts the depth and the values first. The same bodies now take the leader to 42 MB.
The library's parser with a callback would need no second pass, but it searches an object's whole parent array each time that it ends one.

**Test.** `test_bodies_that_are_refused_take_little_memory`.

**Cost.** A body is read twice.
