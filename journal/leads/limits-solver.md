# The solver's limits that admit a wrong answer

| Limit | Outcome |
| --- | --- |
| The same bits need the same build, pressure method and scheme | No fix is possible. Another method is other arithmetic, and a build that mends a wrong step must give other bits. Shown steps are still repeated at their shown sizes, or the job pauses and says so |
| There is no way back from an upgrade | An older build cannot read a newer stepping state, and says so. It would also bring back its unstable step. Nothing is lost |
| Two layouts agree for only 100 steps | No fix is possible while they round differently at all: turbulence doubles any difference in some tens of steps. A job that sets `layout` keeps its bits |
| The tolerance is 1e-4 in mixed precision | It is a float's rounding, so magnified. It did not hold, and now does in every scan: see [the energy's limit](../bugs/mixed-layouts-part-in-a-rotating-channel.md) and [the scalars'](../bugs/faint-scalars-let-round-off-set-the-step.md). That is measured and not proved. Of 3,800 harsh cases the worst was 5.1e-5 |
| On the validation grids the wall's skewness and flatness of v, some budgets and rms p are out | The error of second-order differences on that grid, which [falls as it is refined](../validation.md#the-low-pressure-and-the-skewness-of-v). The user chooses the grid, and no scheme is exact on every one. The shipped grids were not made finer |
| `stratified395` misses its Nusselt number by 5.3% | No bug. Half is the grid. [The rest](../flows.md) arises at the centre, and CaNS has it too |
| Oscillating walls, rotation and the canopy miss their references | The first is the grid, since the miss falls to 1.2% on a finer one. The second is the reference's grid, on which millrace is within 2%. The third is the drag model, and does not move with the grid |
| The open channel and the Ekman layer have no published check | No data were found. Both are held to exact solutions, and the open channel to CaNS |
| The default step biases gradients by more than 2% on fine grids, or in a dipole | Fixed: see [the leads](solver.md) and [the dipole](../bugs/mixed-dipole-has-wrong-gradients.md). The 2% itself is the price of a finite step |
| Above `stretch` 4 the residual reached 5% | No longer seen; see [the leads](solver.md) |
| Errors shorten a step at most sixteenfold | Without viscosity no step makes an error a small part of the loss, so a flow would never advance. At a sixteenth, the error in a given time is 1/4096 of the free step's |
| A fixed `dt` gets no retry | A retry would change the `dt` that was asked for. A flow or a scalar that blows up ends the job, [within a few times its size](../bugs/driven-scalar-blows-up-unseen.md) for a scalar |
| Mixed precision has a divergence at cuts, a floor under spectra, and loses what is under 1e-7 of the eddies | No fix is possible in a float's seven digits. Double is the default |
| An unresolved front of a scalar overshoots | No linear scheme of second order is monotone. A limiter would add a diffusion that spoils the variance and its budget. `plan` and `submit` warn of such a grid |
