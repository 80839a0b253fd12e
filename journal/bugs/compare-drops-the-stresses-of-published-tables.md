# `compare` dropped the stresses of published tables

**Found by.** A model that used 0.3.0 as a researcher would.

**How it showed.** From Hoyas and Jimenez's table it drew the mean velocity alone, and said nothing. It also refused
`0.25-103`, which is how Fortran writes a small number.

**Cause.** Thirteen spellings were known, none of an rms, and other columns were passed over in silence.

**Fix.** Patterns cover variances, rms values, signs, higher moments and the budget of k. Whatever is left out is named,
in a warning and on the page. The databases head the budgets of k, uu, vv, ww and uv alike, so headings alone would have
drawn the budget of uu as that of k; the file's name decides. Lee and Moser's dissipation is positive, and is negated.
An exponent without its letter needs a point and three digits, so that a range such as `100-200` is still refused.

**Test.** `test_reference_tables.py`.
