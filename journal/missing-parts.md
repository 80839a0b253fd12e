# A part that cannot be opened

## The problem

A field that is exported by parts opens through an index, whose variables are HDF5 virtual datasets.
[Links through every part](direct-transfers.md#a-missing-part) prove that the parts exist as a variable is opened. But
the library opens them again as it reads, keeps them open, and gives the fill value for any that it cannot open. A model
read 20 snapshots of 64 parts in one process, under the usual limit of 1,024 open files. 22% of u was NaN, with no error,
and xarray's means skip NaN. A part that is removed between opening and reading did the same.

## The options

| Option | Outcome |
| --- | --- |
| Say in the manual to raise the limit | No fix |
| External storage in place of a virtual dataset | It fails loudly and holds no file open. But its paths start from the working folder, and a short file reads as zeros. Not built |
| A further source with external storage in `/dev/null`, so that every read needs one free descriptor | It opens a file for each run of values, cannot work on Windows, and misses a part that has gone. Not built |
| Unlimited mappings, so that a missing part shortens the dataset | As silent, and netCDF pads it again. Not built |
| Join the parts into one file | One machine would copy the whole field, which parts exist to avoid |
| Make the fill itself fail | Chosen |

## The choice

The library converts a source's values straight to the reader's type. It uses the virtual dataset's own type for one thing
only, which is to convert the fill value. It accepts a float whose leading bit is stored (`H5T_NORM_MSBSET`), but refuses
to convert a value of that type. So a dataset of that type fails exactly when a read needs a fill.

Readers should not see such a type, and `h5repack` should not copy it. So it is the inner of two datasets. The outer is in
plain doubles, and its one source is the inner, in the same file, which takes no descriptor to open. netCDF reads every
variable's fill value as it opens a file, so the inner one bears netCDF's mark of "not a variable". A type of 16 bytes
would have been passed over too, but not where a long double is a double.

It was tried with HDF5 1.10.8 and 2.2.0, h5py, and xarray with h5netcdf and with netCDF 4.10.1. All gave the right values
or an error. ParaView was not tried again; its route ends at the outer dataset, as before.

A field of 128^3 cells in 32 parts, read with h5py and HDF5 1.10.8, three times in turn on a busy machine:

| Milliseconds to open and read | Before | After |
| --- | --- | --- |
| All of u | 85, 23, 26 | 43, 28, 29 |
| A plane across x | 27, 21, 17 | 26, 18, 20 |
| A point | 6, 6, 8 | 6, 18, 8 |

## What it costs

The message is HDF5's, "normalization method not implemented yet". The manual explains it, and the Python package
replaces it. If a later HDF5 learns that conversion, the fill is the largest double, and
`test_a_part_that_cannot_be_opened_as_it_is_read_gives_an_error` fails.

A part that is missing, empty, cut short or of another step gives an error. So does one that was overwritten by another part of the
same field, since the links name the part too. Up to 0.4.0 they did not, and it gave that other part's values. A field whose index
such a release wrote keeps the old links, so that a missing part still fits. Only `millrace check` finds the fault there.

An index that 0.3.0 wrote is as it was, until any one part is exported again. The Python package refuses NaN from it.
