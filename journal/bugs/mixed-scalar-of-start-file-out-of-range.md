# Mixed precision took a stored scalar of any size

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** A scalar of 1e20 or 1e-25 gave another sequence of steps, in silence.

**Cause.** The range was checked from the case's keys alone. The squares in the scalar's error overflowed or vanished.

**Fix.** The stored values' spread meets the same range. `submit` and `run` refuse a file, and the solver fails a job
that starts from another's field, with the same message.

**Test.** `AStoredScalarBeyondTheRangeOfFloatsIsRefused` in `tests/unit/stepping/rounding_test.cpp`, and
`tests/system/test_arithmetic.py`.

**Cost.** Such a start must be rescaled, or run in double.
