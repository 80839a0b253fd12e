# The body of an `unpack` took 180 times its size

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** 8 MiB of empty maps took the leader to 1.4 GB.

**Cause.** CBOR's depth was limited, but not its count of items.

**Fix.** The first pass over the bytes now reckons the tree's memory, and over 256 MiB gets 413. Large trees are built
one at a time. The records and statistics inside the body are weighed too.

**Test.** `test_a_body_of_countless_items_is_refused_unread` in `tests/system/test_hostile_requests.py`.

**Cost.** None.
