# Protection that costs room

This is the design of 0.5.0. [The goal no longer depends on room](goal-and-planner.md).

## The problem

0.4.0 promised a second rack only where racks are of about equal size, but also that no drain and no later save costs protection. It kept the
second promise only up to one rack. The fixes for that came one at a time, and none knew how full a disk was. Small racks
[filled](bugs/small-racks-fill-and-stop-a-job-that-fits.md), so did [small disks](bugs/rack-off-fills-the-smaller-disks.md), and a drain or
[a 24th worker](bugs/the-24th-worker-costs-the-second-rack.md) still cost the rack.

## The options

| Option | Outcome |
| --- | --- |
| Keep only one rack, as 0.4.0 did | `status` shows two, and a drain silently takes one. Not built again |
| Always place for the most racks (88bcd0aa) | With racks of 7, 7, 2, 2, 2 and 2, some workers held 20 fragments where the mean was 9, and a job that fitted stopped |
| The same, while disks have room | Every cluster of four racks would change to 8 + 5, and send 22% more. An upgrade would move data that nobody asked to move. Not built |
| Keep a fallback for as long as a rack is missing | After a lasting change it would stay for good, on the very disks that lack room. Not built |
| **Even shares, and more only to keep what a job has had, in spare room** | Chosen |

## The rule

`data/spare_room.hpp` has it. What a job has had was already recorded with its saves, so no format changed. Placement, retention, repairs, joins, drains
and the clearing of leftovers ask the same function what the workers could give to that job. So none waits for what another will not make.

Room is spare while the disk stays under half full, since data that is coded anew keeps its old fragments for a while. A save is stretched
for all its shards or for none, against each worker's spare bytes, and that is decided again after each commit.

Nothing is stretched while even shares on the listed workers would do. A worker that is only down therefore costs a fallback, and no new code.

## What it costs

A job that has been through such a change mostly stores up to 2.63 times its save, and the workers of small racks receive more of it. Once they are half
full, its saves go back to even shares, and the further rack is given up with no fallback. `status` shows that.

It may take fewer than eight data fragments, where the racks are too few for more. That stores 3 times the save with 5 + 5 fragments, and at worst 4.5 times.
