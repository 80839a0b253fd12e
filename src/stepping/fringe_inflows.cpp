#include "stepping/fringe_inflows.hpp"

#include "physics/scalar_starts.hpp"
#include "physics/starts.hpp"

namespace millrace::inline stepping {

template <class Real>
MeanInflow<Real>::MeanInflow(const Case& ambient, const Block& block)
    : line_(std::vector<Real>(block.box.x.size() + 4 * kVectorValues<Real>)),
      origins_(kComponents + std::ssize(ambient.scalars), ambient.grid.ny()),
      means_(origins_),
      force_(lasting_force(ambient)) {
  // Nothing writes through them.
  zeros_.fill({const_cast<Real*>(line_.data()) + kVectorValues<Real>, block.box});
  const Index ny = ambient.grid.ny();
  for (Index j = 0; const auto [u, w] : lasting_profile(ambient)) {
    means_[kU][j] = u - ambient.flow.frame_velocity;
    means_[kW][j++] = w;
  }
  for (Index field = kComponents; field < means_.fields(); ++field)
    fill_scalar(ambient, field - kComponents,
                View::packed(means_[field].inside().data(), {{0, ny}, {0, 1}, {0, 1}}));
  MeanEquations equations(ambient);
  equations.fill_ghosts(means_, 0);
  MeanProfile pressure(ny);
  equations.find_hydrostatic(means_, 0, pressure);
  pressure_ = tabulate(ny + 2, [&](Index n) { return pressure[n - 1]; });
  origins_.seal();
  means_.seal();
}

template <class Real>
Flow MeanInflow<Real>::flow_beside(const Flow& other) const {
  const BasicView<const Real> zero = zeros_.front();
  const auto whole = [&](Index field) { return SplitView{zero, means_[field].by_plane()}; };
  Flow flow{.u = whole(kU),
            .v = whole(kV),
            .w = whole(kW),
            .p = {zero, &pressure_[1]},
            .step = other.step,
            .time = other.time,
            .dt = other.dt,
            .p_before = {zero, &pressure_[1]},
            .next_dt = other.next_dt};
  for (Index field = kComponents; field < means_.fields(); ++field)
    flow.scalars[field - kComponents] = whole(field);
  return flow;
}

template <class Real>
void MeanInflow<Real>::verify() const {
  origins_.verify();
  means_.verify();
}

template class MeanInflow<double>;
template class MeanInflow<float>;

}  // namespace millrace::inline stepping
