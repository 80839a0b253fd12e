# A thin fence on a footing is still accepted

**Found by.** A model that tested starts and statistics.

**How it showed.** A fence of one cell is accepted, and lets the wind through, if it stands on a footing and is 14 cells
long, or if the footing has 45% of its height.

**Cause.** Both are within the limits of `kOnAFooting`.

**Fix.** Open. Tighter limits need a check that they refuse no ridge or random roughness.

**Test.** `Ground.KnownIssueAFenceOnATallFootingIsRefused`.
