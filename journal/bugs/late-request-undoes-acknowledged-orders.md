# A late request undid acknowledged orders

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** After 4 s of lost packets a command gave up its first try, succeeded with its second, and exited 0.
TCP then delivered the first, which undid a later `extend` or `resume`, or voided the token that had just been printed.

**Cause.** Only `submit` and `delete` had an id. Every other change was carried out as often as it arrived.

**Fix.** The client gives all tries of a request one `Idempotency-Key`. The leader stores its mark in the record that
the order changes, so both are durable together. Orders that change nothing, and refused ones, are remembered too: a
refused `delete` could otherwise succeed late. Changes of users are marked in the ledger before they are acknowledged,
and a token is derived from the key and the administrator's token, so every try gives the same one. A deleted job leaves
the mark of its submission in the ledger.

**Test.** The first three tests in `tests/system/test_late_requests.py`.

**Cost.** Nine bytes for each order in a job's record, up to 1,000 orders. An order that changes nothing now takes a
commit, and a change of users one more. A program of one's own is protected only if it sends the header.

**Tried and dropped.** One list in the ledger for all orders: it may be written in an earlier batch than the job, and a
crash between the two would lose an order whose repeat is then skipped.
