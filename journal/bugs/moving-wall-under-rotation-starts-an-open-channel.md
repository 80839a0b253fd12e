# A closed channel with a moving wall still started an open one, under rotation

**Found by.** A model that tested the fix for [the wider case](closed-channel-with-a-moving-wall-starts-an-open-one.md) from
outside.

**How it showed.** A field between oscillating walls was taken for an open channel with rotation about y.

**Cause.** The walls' swing came from the new case, which says nothing of the field's.

**Fix.** The rule that asked w at the lid was undone.

**Test.** The wider case's.

**Cost.** [A turned flow is refused](turned-flow-is-taken-for-a-wall.md) again.
