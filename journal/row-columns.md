# Rows with named columns

0.1.0 stored a row as the 96 bytes that it took in memory, in the log and in the API's binary answers. Scalars and each
wall's stress add a number of columns that depends on the case, and a job can gain one when a newer build takes it over.

| Option | Why, or why not |
| --- | --- |
| Names once for each job | The log would need the job's record to be read, and a job could never gain a column |
| Every row as a CBOR map | About 220 bytes a row for 96, and slow to read at 10 million steps |
| **Names once for each run of like rows** | A table's header is about 150 bytes. A step is positive, so a negative first word marks a table, and old and new can be joined in one file |

Rows with no further column are still written as before. So nothing is migrated, and coordinators of both builds can take
turns as leader while a cluster is upgraded, provided that the workers go last.

In memory the further columns are a `std::map`. That is slower than shared names beside an array, but a case without them
pays nothing, and equality, order and JSON need no code.

**What went wrong.** The fingerprint of a machine's arithmetic hashed a row's bytes, which now held the map's pointers.
Every worker then had a different fingerprint, and no job of two workers could start. The unit tests all passed, since
each has one process.
