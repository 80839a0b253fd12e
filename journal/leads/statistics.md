# Leads about statistics and start fields

Models that tested the system from outside saw each of these once, or only read it. The tests named here without a file
are in `test_foreign_starts.py`, `test_scaled_starts.py` and `test_cans_starts.py`, in `tests/system`.

| Lead | Outcome |
| --- | --- |
| A scalar on its own descending y axis is read upside down | Reproduced. Any variable whose own coordinates fall, or are not the velocity's, is refused. `test_a_scalar_on_an_axis_of_its_own_that_falls_is_refused` |
| u and w on the upper faces, a repeated end point and guard cells are accepted | Reproduced. The values show each, and it is refused by name. `test_a_field_with_a_fault_in_its_values_is_refused`. A field that is its own mirror image at the ends shows no repeated point, and one with no divergence terms shows no staggering |
| CaNS's axes are mapped as a mirror image | True. It matters only to a flow with a hand, and the files do not say which hand their author meant. Such a folder [must state its hand](../bugs/cans-mirror-image-over-moving-walls.md). `test_a_cans_ekman_layer_turns_with_the_cases_rotation` |
| A CaNS folder with nx and nz exchanged is accepted | Reproduced. Without `geometry.out`, other counts of cells are tried on one plane. `test_a_cans_folder_of_other_cells_than_the_cases_is_refused` |
| `--set flow.viscosity` removes a `re_bulk` case's drive | Reproduced. The drive is kept. `test_setting_the_viscosity_keeps_the_drive` in `test_runs_side_by_side.py` |
| A sealed scalar with a sloped `initial` is folded, and `from_wall` falls | Both are fixed. `AScalarThatNothingFeedsFoldsOnlyAsItsStartDoes` and `AScalarGrowsFromASealedWallToo` in `invariance_test.cpp` |
| A snapshot time in the past is ignored on a second `run` | [Both `run` and `amend` now name it](../bugs/passed-snapshot-time-is-ignored.md) |
| `seed` moved a field by 1.5e-3 | Reproduced. The projection amplified the noise, and the walls' speed counted as the bulk velocity. The noise is halved, and follows the flow past the walls. `test_a_seed_moves_a_field_by_at_most_a_thousandth_of_the_bulk_velocity` |
| `dt = 0.1` to time 1 takes 11 steps | Fixed: [the last step's time](../bugs/snapshot-at-the-last-step-is-never-taken.md) |
| OpenFAST cannot use all of a `.bts` file, which has no row at the ground | No bug in the file: both follow from its format and from the cells' centres. The manual now says both. OpenFAST was not run |
| `until_converged` stops on low estimates | Fixed: [its errors have a floor](../bugs/until-converged-ends-on-low-errors.md) |
| The report cuts off a long axis label | Reproduced. It is moved or squeezed to fit. `test_a_long_label_stays_within_its_chart` in `test_live_page.py` |
| The live page cites "the save at step 0", and "SSLConnection" | Both are reworded. Only the second has a test, in `test_live_page.py` |
| An open channel's own `final.h5` is refused as its start | [Fixed](../bugs/open-channel-refuses-its-own-field.md) |
| `stress_balance_error` changes when a case is turned | [Fixed](../bugs/stress-balance-error-changes-when-turned.md) |
| An open channel's job can start a closed one, but its `final.h5` is refused | True, and the message names the cause. No wrong number follows |
| A closed channel's own lopsided field may be refused as half of a channel | Not seen in some 250 random cases that were started from their own `final.h5`. One with a canopy is exempt |
| A sound field far from its case's expected speed is refused | True: an early state of a start from rest, a very viscous flow under a wind, or a foreign field whose rotation drives a fast flow along z. Its values are those of a field in other units, and the message gives the remedy, `initial.scale = 1` |
| A sound CaNS field is shifted or mirrored on the evidence of its profile | [Fixed](../bugs/cans-field-changed-on-a-guess.md) |
| A start that exceeds its flow rate begins with backflow at the walls | Reproduced, and no bug. Only a blow of the pressure can change a flow rate at once, and it slows every height alike. The flow that follows is the exact solution, backflow included: `test_a_start_past_its_flow_rate_slows_as_the_exact_solution_does` in `test_changed_drives.py`. By that solution the wall's stress has its sign again after (excess / u_tau)^2 / pi viscous time units, which is 5 for a quarter at Re_tau 180. Another shape would change the bytes of starts that were uploaded, and would no longer take out a CaNS frame |
| Convection that lingers after a wall's ramp counts no turnovers | True, and no bug. The manual defines a turnover by the drive, and a drive that goes on is counted. What only lingers is dying away, so no length of it should converge: `test_convection_that_lingers_after_its_drive_has_not_converged` in `test_changed_drives.py`. Under a wall that cycles with pauses the count is low, which only makes batches longer |
| Error bars are unchecked for whole `until_converged` runs, and under a weak shear | The first [were surveyed](../slow-means.md#memory-between-batches). The second [failed, and are withheld](../bugs/weak-shear-gives-rolls-error-bars.md) |
| Steady rotating flows are often called "still changing" | Reproduced, in 10 of 56 spans of a slowly rotating channel, and in 33 of 48 of a heated one. A slow mean that wanders across a short span cannot be told from one that is settling. It only delays a verdict: all 40 heated runs with `until_converged` ended |
| Convection without shear has no error bars | One run cannot give them. Two seeds of steady rolls differ by 0.53 in a local mean, while each is steady, so nothing within either run shows that spread |
| `compare` runs out of memory on a table of headings, and refuses R's `write.table` | [Both are fixed](../bugs/compare-keeps-every-heading.md) |
| A job of 0.4.0 that begins again from step 0 gets another start | Tried with five jobs that 0.4.0 had queued. A plain one, two ramps and a tide had 0.4.0's very field after a tiny step, since their cases lack `flow.strongest_time`; so those three still begin without eddies. One that `force_z` drives got the eddies that it had lacked. No saved step changes, since a rebuild counts only with the original checksums |
| A laminar or rotating branch misses the pulsation's phase | Fixed: [it inherits the phase](../inherited-phases.md). Beside a flow rate, [a parent that is laminar by descent](../bugs/laminar-descendant-is-taken-for-turbulent.md) is told by its speed |
| A large, long pulsed run with obstacles may be called laminar | Not run. By the scatter in a small box, it would take one of 60 by 20 and some 400 turnovers. The limit now falls with the area and the windows' length. `TheSmallScatterOfManyEddiesIsNoLaminarFlow` in `repetition_test.cpp` |
| `until_converged` waits long for a local average's 1% | True, and as the manual says. Until then that average's errors are above its limit, and `end_time` still ends the job |
| A force on `x_face`, or beside a stray `xc` or `size`, is refused | True, and meant. Each could be a misplaced or misnamed map, and the message gives the remedy |
| A scalar whose wall flux has died away has values of 1e10 in wall units | No bug. Its unit is that flux, and the ratio grows smoothly as the flux fades, so no limit would part the true ones from the rest |
| With a pulsation and 34 windows, an average that keeps x and z has errors of 9 to 11 times the scatter of 22 seeds | Open; they err on the safe side. Its four slots less the fit leave one degree of freedom, and [Student's factor is then 7](../bugs/pulsed-map-loses-its-errors.md). Narrower errors need more slots, which changes the saves, or the scatter of neighbouring places, which needs a new survey of their cover |
| A laminar wake at Re_b 101 under a pulsation of 200% is "still changing" in 17 windows of 4.7 | Seen. It is rightly not converged, but the reason should be that it has too few windows. The harmonics, which stay in, may pass for a drift |
| A steady flow at Re_b 3 over a map of drag, on a moving grid, is "Converged." and not laminar | Open. With three samples in a turnover, the map's passage over the cells probably shakes `vv` by more than a frozen flow's limit. The figures are right. `Features/Laws...drag` has the case |
