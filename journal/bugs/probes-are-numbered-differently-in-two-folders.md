# Probes with no records at first were numbered differently in two folders

**Found by.** A model that read the export.

**How it showed.** Set A took no record, B did, and then A did. A folder that was exported at each stage had B before A, and a
fresh one had A before B.

**Cause.** A fresh folder went by the first dataset that named a set.

**Fix.** It goes by the first record.

**What lost, and what remains.** The order of planes that changed places under 0.2.0 cannot be mended (`RecordFiles.KnownIssue`).
Its folders have the records' order, and those of 0.4.0 the list's, so a new one must differ from one of them.

**Test.** `probes_with_no_records_at_first_have_one_number_in_every_folder`.

**Cost.** None.
