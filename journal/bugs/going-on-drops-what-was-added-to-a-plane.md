# Going on dropped what a user had added to a result file

**Found by.** A model that used 0.3.0 as a researcher would.

**How it showed.** A dataset that was added to a plane's file was gone after the run was extended. So it was for the
probes, the statistics, the fields and a table's columns.

**Cause.** Each file is written anew from the names that millrace knows.

**Fix.** Just before any result replaces another, the old one is kept in `earlier` if it has more, by a hard link where
there are any. Copying the additions across was rejected: one along `time` would then be too short, and xarray would
refuse the whole file. Comparing the old names with the new is not enough for HDF5, since a shorter span has fewer
statistics. So each file bears a checksum of its own names, and only those of 0.3.0 and before are compared.

The same loss was later found in an edited `.xdmf` file, in a part whose count had changed, and in `earlier/final.h5` when a second
field was set aside. An `.xdmf` file now ends with a checksum, and one of an earlier release is compared line by line without its numbers.

**Test.** `test_additions.py`.
