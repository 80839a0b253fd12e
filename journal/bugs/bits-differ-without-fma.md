# A processor without FMA gave other bits

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** A flow that had decayed below 1e-276 was resumed on such a processor, and its last bits differed.

**Cause.** The library's `fma` needs subnormal intermediates, and the kernels flush those to zero.

**Fix.** For tiny operands, `software_fma` turns flushing off around the call, and flushes the operands and the result
as the instruction would.

**Test.** `tests/system/test_arithmetic.py`, and `tests/unit/kernels/software_fma_test.cpp`.

**Cost.** One more call for each product on such a processor.
