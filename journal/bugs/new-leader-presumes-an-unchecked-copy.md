# A new leader presumed an unchecked copy for too long

**Found by.** An earlier model, which left it as a known issue.

**How it showed.** `protection` was 0 for over 24 s, where it should have been -1.

**Cause.** Each leader began its 15 s wait anew.

**Fix.** After 5 s without a word from its worker, such a copy is not presumed.

**Test.** `UnconfirmedCopies.ALossIsShownInTimeThoughTheLeaderChanges`.

**Cost.** None.
