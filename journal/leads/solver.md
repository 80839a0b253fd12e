# Leads about the solver's answers

| Lead | Outcome |
| --- | --- |
| Gradients 2.3% out at dx+ 6.5, and worse below | Fixed: the mean flow crosses at most 0.85 of a cell. The long ensemble was not run again. Its figure was scaled by the cube of the step, as it always was, and short pairs at dx+ 7.2, 6.5, 4.4 and 2.9 gave -0.28, -0.21, -0.07 and -0.03% in the core |
| A small vortex in a large box is barely seen (4.5%) | [Fixed](../bugs/mixed-dipole-has-wrong-gradients.md): the worst gradient of that dipole at one instant is 2.0% out. The limit is still a mean over the box |
| The test of an inviscid flow allowed 1/32 of the first step, and the manual says sixteenfold | The manual is right, and the test measured from the wrong step. The other limits fall as the eddies grow, and the step is a sixteenth of what they allow then. It reaches 1/24.1 of the first, where 78634f5, which had no limit on the eddies' turn, kept 1/20. The test holds it to a sixteenth of what is allowed and to 1/25 of the first, and `ErrorsShortenItAtMostSixteenfold` holds the rule exactly |
| Above `stretch` 4 the default start breeds noise | No longer seen. On three grids the residual stays under 0.8% after the first step. The dip in dt that remains is the rolls' breakdown: it is there at `stretch` 2, and at a fifth of the step, whose dissipation is within 1.5% |
| `plan` does not warn of an unresolved scalar | Fixed, with `AsksForSmallerCellsAtAHighPrandtlNumber` |
| The wall skewness of v has the wrong sign | The grid: [halving dz](../validation.md#the-low-pressure-and-the-skewness-of-v) turns it, and CaNS has the same sign on the same grid. Nothing new was run |
| `oscillating200`'s friction is 3.2% low | The grid: cells 2/3 the size leave 1.2%, and the walls at rest miss as much. Nothing new was run |
| `stratified395`'s Nusselt number is 5.3% high | Half is the grid. The rest is located but not explained: [it arises at the centre](../flows.md), and is not the step's or a definition's. Nor is the reference unsettled: its two walls' fluxes agree within 0.2%, and its total stress is straight within 0.6%. Finer cells in a larger box gave 7.7, and CaNS agrees with millrace on a coarse grid, so it is no bug |
| 1.1e-4 between mixed layouts with no jump in dt | Reproduced: the flow magnifies a float's rounding. [Fixed](../bugs/mixed-layouts-choose-different-steps.md) |
| A jump in dt would fail the repeat of shown steps | Fixed: they are repeated at the sizes that were shown |
| A divergence of 1e-8 in double at `stretch = 6` | Reproduced, at 7e-8, in cells 1.2e-6 high. No bug: times that height it is an error of 1e-14 in v, which is the rounding of the pressure. `check` passes the field |
| dt times the divergence is 1e-3 on very flat cells in mixed precision | Fixed with [the cells of extreme shapes](../bugs/mixed-check-calls-sound-field-damaged.md): at most 2e-5 on four flat grids |
| `flatness/u` differed by 5.5e-6 across layouts | No bug. On that grid I saw 6e-11 for u, and 1.5e-5 for v in the first cell, where v is 4e-11. The fields agree within 1e-11, and a ratio of moments of so small a value cannot |
| The scans' counts were short and old | Run again, and all 65 and 176 cases are sound |
| The fingerprint covers only some radices | No bug. Every radix is made of the same additions and products, which the fingerprint does cover, and it is no test of memory |
| Three steps took 150 s with 16,384 cells in y on two pencils | No wrong answer: it took 34 s here and finished. The modes of the pressure are a matrix of a gigabyte on each pencil, and nearly all the time was the system's, not arithmetic |
| A driven scalar that 9815563 saved counts as blown up at its first step in later builds | Not changed. That build was no release, and its format 5 held a scalar's first spread where today's holds its present bound. The save is unharmed, and a new job can start from its field. Saves of every release have neither, and go on |
| The test of a mixed scalar's conservation went from 3e-9 to 1e-8 | The test was at fault, for it held one random walk to about two of its standard deviations. With a fixed `dt`, this build and 78634f5 have the same error for each of 48 seeds, and three pass 3e-9. The root mean square of six walks is now held to 3e-9, and each step to 1.5e-9 |
| Going on over a sinusoid lowered the first step's drag by 6% | Fixed. It was 5.1% here. In the ground, each trial for the first pressure finds only a part of it, so there are now 30, which leave 0.65%: `AStartFromASteadyFlowHasItsDragAtOnce` |
| A pulsation of period 0.5 over ground left the drag 4 to 5% of its peak out | It was 3.8% here, against a quarter of the step. [The limit for sudden changes](../bugs/gust-blows-through-the-ground.md) leaves 1.2% |
| Dissipation over random ground was 2.3% low | Not reproduced. On 32 x 24 x 16 cells, over three time units of one flow, it was 0.21% below that at a sixth of the step. The limit on seepage halves that step, and leaves 0.08% |
| Flips in a plane's position, an average's period and a spectrum's weight got through | [Fixed](../bugs/flip-in-the-viscosity-gets-through.md) |
| In double, flatness differed between layouts by up to 3e-3 | Not reproduced. Over 100 steps on 32 x 96 x 32 cells, from both turbulent starts, one and two workers agreed within 3e-10 |
| A turbine's `ww` budget on the moving grid was 2 to 4% out | Reproduced, in a steady laminar wake on 40 x 16 x 18 cells at a viscosity of 0.002: the residual is 4.0% of the dissipation, 0.9% at half the step, 0.15% at a quarter, and nothing on a grid at rest. It is the step's own loss, as the disc crosses the cells. The terms are within 1.1% of a quarter step's, and the rms velocities within 0.04%, so the bounds hold. The manual was wrong to say that the residual measures only unsteadiness |
| The sinusoid's roughness function is 3.39, for 3.72 | Not the surface's treatment. In Stokes flow 12, 16, 24 and 32 cells put the equivalent wall at 2.270, 2.336, 2.338 and 2.344 wall units, for an exact 2.3335. With inertia they give 3.404, 3.429, 3.446 and 3.455. So 16 cells miss a tenth of the shortfall. At the validation's own stress the laminar flow gave 8.2, 7.0 and 8.8, probably because it is not steady, so the flow here is a third as fast. The grid's error in the turbulence above is not settled: the finer run's error bar is as large as the miss, and the reference's height is unknown |
| The tolerance between layouts lasts only 100 steps, and shown steps are accepted within a tolerance | No fix is possible short of the same bits on every layout, which the surface solve cannot give: its sums are cut where the pencils are. Turbulence then magnifies any difference. Nothing was run |
| Slightly wrong arithmetic, and flips in values that are in use, get through | Only computing every step twice would find them, at twice the cost. Not built |
| At the default step a scalar's rms was 1.9% out | Not reproduced, and the lead did not give its case. In four steady plumes on the moving grid, from sources about 1 and 3 cells in radius at viscosities of 0.01 and 0.001, the rms is within 0.05% of its peak at a fifth of the step |
| With a fixed `dt`, 8 of 240 runs under random tables ended 1 to 17% from the exact solution | No bug: the fixed step was too long for the table. I ran seven again. Each has white noise on a wall, with three points in every step, and its worst cell is within three of that wall. A quarter of the step leaves at most 0.14%, and a sixteenth 0.011%. The default step follows such tables |
| A pulse of `bulk_velocity` within one fixed step delivers no integral | By reading, true. That table is no source but the flow rate itself, which each step meets at its end, so no momentum is lost. The fluid does not travel the pulse's distance. The default step resolves the pulse |
