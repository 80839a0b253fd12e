# One extreme case stalled the leader

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** A `submit` for 100,000 workers with `min_workers = 1`, on a long thin grid, held the leader's lock
for many seconds, and it was deposed.

**Cause.** `stepping_workers` asks for the shapes of every count down to the least, and `shapes_of` tried every number
of pencils in x for each.

**Fix.** `shapes_of` searches only for the shorter side of a shape, between the bounds that the grid sets. The search
still runs under the lock, but another user's `status` now takes 0.3 s at most beside it.

**Test.** `ShapesAreSoughtAlongTheShorterSideOfTheGrid` in `tests/unit/grid/layout_test.cpp`, for which the old search
would need 10^12 divisions.

**Cost.** None.
