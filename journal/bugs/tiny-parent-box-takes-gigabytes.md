# A tiny parent box took gigabytes

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** A job of 16 x 16 x 16 cells whose parent's box was 100,000 times shorter took 1.7 GB. With a box 1e30
long it died of SIGFPE.

**Cause.** The interpolation read a line of all the repeats at once.

**Fix.** It works in tiles along x too, with the same bits. A start that would be repeated over a million times is
refused.

**Test.** `ReadsLittleOfABoxThatIsRepeatedVeryOften` in `tests/unit/analysis/regrid_test.cpp`, and the refusal in
`tests/system/test_uploaded_fields.py`.

**Cost.** None.
