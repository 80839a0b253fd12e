#include "stepping/diagnostics.hpp"

namespace millrace::inline stepping {
namespace {

enum Sum { kBulk, kWallShear, kFluctuation, kMeanFlow, kGradient, kSignal, kSums };
enum Maximum { kDivergence = kSums, kSpeed, kValues };
constexpr Index kMaxima = kValues - kDivergence;

// The part of the squared gradient between the last plane's line and the upper wall.
double squared_shear_at_top(const Velocity& velocity, Index j, Index k, Range x, double per_dy) {
  double sum = 0;
  for (const int c : {kU, kW}) {
    const double* inside = velocity[c].line(j, k);
    const double* ghost = velocity[c].line(j + 1, k);
    for (Index i = x.begin; i < x.end; ++i) sum += (ghost[i] - inside[i]) * (ghost[i] - inside[i]);
  }
  return sum * per_dy / 2;
}

}  // namespace

Diagnostics::Diagnostics(const Block& block, const FlowSettings& flow, const PlaneMeans& means)
    : block_(block),
      flow_(flow),
      means_(means),
      lines_(block.box),
      reduction_(block.team, Reduction::Over::job, Reduction::To::all, kSums, kMaxima) {}

void Diagnostics::measure(const Velocity& velocity, Strip strip) {
  const Spacing spacing = block_.spacing(strip.j);
  LineMeasures* lines = lines_.at(strip);
  measure_lines(velocity, means_.at(strip.j), spacing, strip, lines);
  if (strip.j != block_.grid.ny() - 1) return;
  for (Index k = strip.z.begin; k < strip.z.end; ++k, ++lines)
    lines->squared_gradient +=
        squared_shear_at_top(velocity, strip.j, k, strip.x.cells, spacing.per_dy);
}

void Diagnostics::start(int signal) {
  const Profile::Phase phase(block_.team.profile, "diagnostics");
  const Grid& grid = block_.grid;
  const auto cells = static_cast<double>(block_.box.z.size() * grid.nx);
  std::array<double, kValues> values{};
  for (Index j = block_.box.y.begin; j < block_.box.y.end; ++j) {
    const LineMeasures plane = lines_.take_total(j);
    const LineTotals mean = means_.at(j);
    const double mean_u = mean.u + flow_.frame_velocity;
    const double volume = cells * grid.dy(j);
    values[kBulk] += volume * mean_u + plane.departure;
    values[kFluctuation] += plane.squared_departure;
    values[kMeanFlow] += volume * (mean_u * mean_u + mean.w * mean.w);
    values[kGradient] += plane.squared_gradient;
    if (j == 0 || j == grid.ny() - 1) values[kWallShear] += cells * mean_u / (grid.dy(j) / 2);
    values[kDivergence] = std::max(values[kDivergence], plane.largest_divergence);
    values[kSpeed] = std::max(values[kSpeed], plane.largest_speed);
  }
  if (block_.team.rank() == Rank(0)) values[kSignal] = signal;
  reduction_.start(values);
}

Measures Diagnostics::finish() {
  const Profile::Phase phase(block_.team.profile, "diagnostics");
  std::array<double, kValues> values{};
  reduction_.finish(values);
  // The channel is 2 high, and has 2 walls.
  const double share = 1 / static_cast<double>(2 * block_.grid.nx * block_.grid.nz);
  return {share * values[kBulk],
          share * flow_.viscosity * values[kWallShear],
          share * values[kFluctuation] / 2,
          share * (values[kFluctuation] + values[kMeanFlow]) / 2,
          share * flow_.viscosity * values[kGradient],
          values[kDivergence],
          values[kSpeed],
          static_cast<int>(values[kSignal])};
}

}  // namespace millrace::inline stepping
