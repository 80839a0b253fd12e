# Mixed precision accepted cells too thin for it

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** With a scalar at Pr 1000, a grid of `stretch` 5.5 passed, and its wall stress was 2% out.

**Cause.** The check used the expected step, which allows for the scalar. The real step was 30 times longer, and nothing
checked it.

**Fix.** The check leaves the scalar's allowance out. Since no case can tell the real step, the adaptive one also keeps
the bound by itself.

**Test.** `tests/unit/case/precision_test.cpp`, and `TheStepNeverOutgrowsTheThinnestCells` in
`tests/unit/stepping/rounding_test.cpp`.

**Cost.** Such a case is refused, also by `run` in a folder that holds it.
