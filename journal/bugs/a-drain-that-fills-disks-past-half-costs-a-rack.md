# A drain that fills the disks past half costs the second rack

**Found by.** A model that tested the latest fixes to saves. 0.4.0 loses the rack too.

**How it showed.** Five racks of five, with disks 31% full, got twelve more workers in one rack. Two others were drained. All ten showed `drained`, and a finished job
survived one rack, not two, with no warning.

**Cause.** `asked_despite_drains` reckoned what the cluster gave before the drain with the room that is spare now. The drain's own fragments took the disks past half,
so the second rack was no longer asked for.

**Fix.** Room has no part in the goal. See [the goal and the planner](../goal-and-planner.md).

An earlier one was tried, in the simulation only: `asked_despite_drains` reckoned as if every disk had room to spare. On six racks of two, the job kept both racks
and two of four workers stayed `draining`, though the disks [still filled](a-drain-after-growth-fills-the-disks.md).

It was left out because this bug's test, with 37 workers, then did not end within 25 s, where it takes 0.6 s. The likely reason is that `plan_rebuilding` weighs every
way to leave, code and owner for a shard that cannot move, and does so every 30 s. That could stall a leader. Any drain that stays `draining` may pay some of that
already; this was not measured.

**Test.** `FillingDrains.TheSecondRackIsKept` and `AWorkerIsDrainedAtNoCostOrElseSaysWhyNotAndGoesOnceThereIsRoom`.
