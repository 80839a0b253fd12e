#include "stepping/ground_sweep.hpp"

#include "physics/seepage.hpp"

namespace millrace::inline stepping {

template <class Real>
GroundSweep<Real>::GroundSweep(const SweepTables& tables)
    : tables_(tables),
      planes_(tables.equations.ground ? tables.equations.ground->planes : 0),
      space_(planes_ > 0 ? kComponents * kSlotValues<Real> : 0) {}

template <class Real>
void GroundSweep<Real>::hold(int stage, Index j, const TermSheets<Real>& sheets, Sheet<Real> next,
                             Patch patch, Ledger<Real>& ledger) {
  const StageTask& task = tables_.plan.stages[stage];
  const Horizontal mean = tables_.means[stage + 1].at(j);
  Holding holding{.ground = tables_.equations.ground.get(),
                  .j = j,
                  .step = task.stage.rate * task.dt,
                  .mean = {mean.u + tables_.flow.frame_velocity, mean.w},
                  .guess = task.pressure};
  const Spacing& spacing = tables_.spacings[j];
  const std::array per_length{spacing.per_dx, spacing.per_gap, spacing.per_dz};
  for (int c = 0; c < kComponents && stage + 1 == std::ssize(tables_.plan.stages); ++c)
    holding.seepage[c] = seepage_time(tables_.band, task.stage, task.dt, c, j) * per_length[c];
  diagonals_.values = space_.data() - patch.whole_rows().begin;
  hold_to_ground(holding, sheets, next, diagonals_, patch, ledger);
}

template class GroundSweep<double>;
template class GroundSweep<float>;

}  // namespace millrace::inline stepping
