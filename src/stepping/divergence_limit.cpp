#include "stepping/divergence_limit.hpp"

#include <limits>

#include "case/scales.hpp"

namespace millrace::inline stepping {
namespace {

// No sound step has left more than 11 roundings (journal/step-checks.md).
constexpr double kRoundingInDouble = 1024 * std::numeric_limits<double>::epsilon();
constexpr double kRoundingInFloat = 256 * std::numeric_limits<float>::epsilon();
constexpr double kLeast = 1e-30;  // a flow that decays further has values flushed to zero

}  // namespace

DivergenceLimit::DivergenceLimit(const Case& settings)
    : rounding_(settings.solver.precision == Precision::mixed ? kRoundingInFloat
                                                              : kRoundingInDouble) {
  const Grid& grid = settings.grid;
  const double narrowest = std::min(grid.dx(), grid.dz());
  usual_rate_ = usual_speed(settings) / narrowest;
  shortest_ = std::min(narrowest, thinnest_cell(grid));
  aspect_ = std::max(grid.dx(), grid.dz()) / shortest_;
  using terms::Forces;
  for (const Forces::Kind kind : {Forces::kAlongX, Forces::kAlongY, Forces::kAlongZ})
    forced_pressure_ += Forces::sizes(settings, kind).greatest * height_of(grid);
}

// The velocity is rounded, and so are the solution for its divergence and the pressure's ghosts.
// Those two are differenced twice across the shortest side.
double DivergenceLimit::after(double dt, const Peaks& peaks, const Measures& measures) const {
  const double of_velocity = peaks.speed + measures.max_gradient + usual_rate_;
  const double of_solution = peaks.divergence * aspect_ * aspect_;
  const double of_ghosts =
      dt * (measures.turbulent_energy + forced_pressure_) / (shortest_ * shortest_);
  return rounding_ * (of_velocity + of_solution + of_ghosts) + kLeast;
}

}  // namespace millrace::inline stepping
