# A coarser grid in the core: tried in a prototype, and left

**The problem.** The cells in x and z are sized for the wall, and are the same in every plane. The Kolmogorov length eta grows with height, so the core seemed
to waste most of its points. Doubling both widths from y+ = 300 would leave 2.9 times fewer at Re_tau 5200.

All figures are a model's, from a separate prototype in float: an open channel with millrace's long step, at a fixed dt. Most are of one to five twin runs, and none was
long enough to test 1% in converged statistics. The prototype was never part of this repository.

**The wrong guess.** The core is over-resolved in z, but hardly in x. At Re_tau 5200 and y+ = 300, dx is 2.8 eta and dz 1.4. The twins showed that a doubled cell may be 2.6 eta at most.

| Design | Fewer points at 5200 | Worst gradient at the seam, at Re_tau 2008 | Verdict |
| --- | --- | --- | --- |
| Twice as wide in x and z, from y+ 299 | 2.9 | +21%, and +11% in the dissipation | Fails |
| In x, higher up, where the cell is 4.2 eta | | +11% | Fails |
| In z alone, where the cell is 2.6 to 2.75 eta | 1.75 | 1.4 to 1.7%, with a step of 1.3 to 2.5% that shows in a plot | Within the bounds |
| In z a second time, at 4.2 eta | | +9% | Fails |
| No zones, and cells of 9.5 by 8.4 wall units in place of 9.5 by 4.7 (Re_tau 1000) | 1.78 | +24% at the wall, and +1.4% in u_tau | Fails |

x fails for a second reason. The mean flow crosses the grid, and two values of dx carry a wave at two speeds, which shears the seam. A wider stencil that matched the speeds only cut a spike of 37% to 12%.
The ghost planes need cubic interpolation: constant gave +29%, linear -5.3%, cubic -1.5%, and six points no better.

**The pressure.** Three ways were tried.

| Solve | Result |
| --- | --- |
| Refine the core, solve on the fine grid, and coarsen | It blows up with the extrapolated pressure |
| Coarse from wall to wall, and then the fine slab with a given pressure on top | Stable, but leaves 2e-4 of divergence in one plane |
| The same, with a given flux on top | Divergence at round-off. Stable to a coarse dz / dy of 5, and not at 7.7 |

A double step in the core alone cost up to 1.9% in the dissipation, which would use up the rest of the bound.

**Why it was left.** Only z alone is accurate, and the cost model gives it 1.25 times the speed at Re_tau 1000 and 1.5 at 5200. It would take an estimated 3,000 to 5,000 lines, since 114 files know one nx and nz.
It would refuse every flow but the plain channel. And it rewrites `TileSweep`, where a faster sweep promises as much for all flows. If it is taken up, keep a list of zones that are each a plain `Grid`, and write the reference and the solve first.
