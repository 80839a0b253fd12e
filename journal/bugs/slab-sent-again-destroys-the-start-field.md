# A slab that was sent again destroyed a start field

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** A second PUT with other values got 200 and replaced every copy, while the manifest kept the first
checksum. The job that waited for the field could never start.

**Cause.** A copy's name does not tell its contents, and the bytes were stored before the leader was asked.

**Fix.** The coordinator tells the leader the checksum before it stores or protects anything. The first checksum holds
for good, and another gets 400. The same mistake let a client's right to store, which lasts ten minutes, replace the
owner's copy of a save that others' jobs start from. A worker now lets no client replace other contents.

**Test.** `test_a_slab_keeps_the_values_that_it_was_first_sent_with` in `tests/system/test_uploaded_fields.py`, and
`ARightToStoreReplacesNoOtherContents` in `tests/unit/saving/rights_test.cpp`.

**Cost.** One more question to the leader for each slab that passes through a coordinator.
