# `node remove` was refused for good with under 21 workers up

**Found by.** A model that tested the fixes of saves and rebuilds.

**How it showed.** None of 4 dead workers of 24 could be removed.

**Cause.** Since the 8 + 5 code came, removal waited for a protection that no repair was planned for.

**Fix.** [Repair reaches it](wide-save-stays-at-three-on-18-workers.md). Removal does not wait for a second rack.

**Test.** `WideCode.ASaveIsCodedAnewWhenTooFewAreLeftForItsOwnCode`.

**Cost.** None of its own.
