# Forces and wall conditions, written once

## The problem

In 0.3.0 a force's formula stood in the step's kernel, in the mean's equation, in the work and in the budgets, and
its traits were asked by name wherever they mattered. A force that was forgotten in `symmetry.cpp` would have given
folded statistics of an unsymmetric flow, in silence. No formula was told x, z or the time.

| Files in `src` that name it (`git grep -il`) | 0.3.0 | Now |
| --- | --- | --- |
| Sponge | 24 | 6: its own, the list, three of the reference, and a hint for misspelt keys |
| Canopy | 34 | 21 |
| Rotation, or Coriolis | 38 | 30 |
| Buoyancy | 47 | 35 |
| A new force | | 3: its own, the list and the reference |

What is left for the last three is not their formula. It is what makes them a kind of flow: expected friction, starts,
conversions, checks of start files, derived quantities such as the Obukhov length, and figures. A new force needs none.

## The design

`case/terms/term.hpp` and `case/walls/condition.hpp` state it. These were the choices.

**The files are in the `case` layer,** since keys and the step's limit are, and they hold no vector type. The loops
are in `stepping/term_kernels.cpp` and `analysis/statistics/force_sums.cpp`.

**A force is a weight times a value.** The sponge had been `fma(-step rate, u, next)`, and the canopy
`fma(-step, drag x, next)`. One value for the whole force would have changed the sponge's bits.

**A term gives any number of parts in a plane.** That is none above the canopy, and one for each buoyant scalar, whose
forces were added one at a time. Actuator discs can do the same.

**Traits are claims, and false by default.** So a forgotten one gives unfolded statistics, or finer ghosts.

**A term's settings need no member of `Case`.** The sponge's moved into `Case::own`. The canopy's stayed, since six
other files read them.

**The work sums the scalars' forces first, and a stage adds them last.** Nothing needs that but 0.3.0's bits.

## Formulas without Highway's types

A template that is defined outside Highway's per-target region is compiled for the plainest processor. Times are those
of the forces' kernels over the unchanged momentum kernel's, from `perf` on one core with 96 x 64 x 64 cells in double.

| | Canopy: stages, work | Rotation, buoyancy and sponge: stages, work |
| --- | --- | --- |
| 0.3.0 | 0.09, 0.04 | 0.35 to 0.40, 0.03 to 0.05 |
| A wrapper type, and `flatten` on the kernel | 0.29 or more | 0.49 or more |
| Also `always_inline` on formulas, and no `std::visit` | 0.10, 0.06 | 0.41, 0.13 |
| Also the work gathered a row at a time | 0.11, 0.04 | 0.42, 0.06 |

I had guessed that `flatten` would reach through the formula. GCC 12 left the wrapper's operators as calls: right, and
five times as slow. A formula's helper that lacks `MILLRACE_FORMULA` will do the same. Choosing each term inside the
loop over vectors cost 2.5% of a step.

Whole steps were timed with both builds on one core at once, three times, since the machine's load was over 100 and
runs in turn differed by 30%. Over 0.3.0's processor time, in either precision, a plain channel took 0.96 to 1.03, the
canopy 0.98 to 1.02, and the three other forces 0.99 to 1.02.

Including each term's file once for each target was the other way. It puts Highway's guards in every term, and was not
built.

## The same bits

Ten shipped cases on 50 x 40 x 36 cells, and one with every force and wall and four scalars, ran 24 steps with 0.3.0 and
with this. That was 31 runs, in both precisions, on 1 x 1 and 2 x 2 pencils with 1 to 3 threads, and three of them with
`rk3`. Every row and final field had the same bits.

The budgets of forces differ by rounding, as they now leave the mean's force out: by under 1e-13 of a profile in
double, and 2e-5 in mixed precision. Rotation's term in the budget of k, which should be 0, fell from 2e-11 to 1e-12
in mixed precision.

## A trial force

CONTRIBUTING.md's example, which depends on x, z and time, was added as it says, and then taken out. It found two things.

- **A vector can hold the end of one row and the start of the next.** Its lanes then have different z, and the step
  differed from the reference by up to 6e-4. `Place` now knows which lanes those are.
- **The reference must split a force as its term does.** It steps the means alone on one column, and takes the
  hydrostatic pressure from them. With rotation about z the two differed by 5e-4, until the column left the force out.

Then it agreed with the reference to 1e-12, on up to 2 x 2 pencils. In a run of 200 steps the energy's residual was
8e-9 beside a dissipation of 2e-3, so its work is counted, and `budgets/k/push` appeared.

## Not done

- The laminar start knows rotation and the canopy by name.
- No sum is kept of a scalar times its source, so only a linear damping is in the budget of its variance.
- A part covers its whole plane. Discs will want to name the cells that they reach.
- v is 0 on the walls in `stage_weights`, `wall_layers` and the budgets. Blowing needs more than a condition.
