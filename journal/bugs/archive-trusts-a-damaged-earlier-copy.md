# An archive deleted sound output, and kept a damaged copy

**Found by.** A model that tested the clients and connectors.

**How it showed.** A block of a snapshot and of a plane from `archive --keep` was zeroed. `archive` said that both were
in the folder, and the cluster deleted its own.

**Cause.** A snapshot counted as present by its dates and an attribute, and a record by the last step of its file.

**Fix.** An archive that moves writes each snapshot anew, and goes on with no other process's partial file. It compares
every record that both have, bit for bit, and the file's coordinates. A series that differs is written anew, and the old
one kept. One whose times are out of order is refused. The old comparison also took NaN for equal to anything.

**Test.** `a_damaged_earlier_copy_is_not_trusted`, and the seeded `no_mix_of_commands_and_faults`, in
`test_only_copies.py`.

**Cost.** Whatever an earlier command wrote and the cluster still has is fetched again. An archive that follows a job
pays only for checking the coordinates.
