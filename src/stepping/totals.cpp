#include "stepping/totals.hpp"

#include <cmath>

namespace millrace::inline stepping {
namespace {

// The message has these for each plane, then the job's sums, then its maxima.
enum PlaneSum { kSumU, kSumW, kDriftU, kDriftW, kSpeed, kSquaredSpeed, kPlaneSums };
enum JobValue {
  kDeparture,
  kSquaredDeparture,
  kSquaredGradient,
  kSignal,
  kCornerPressure,
  kDivergenceOfFirst,
  kDivergenceOfLast,
  kLargestSpeed,
  kJobValues
};
constexpr Index kJobSums = kDivergenceOfFirst;

}  // namespace

Index totals_sent(Index ny) { return kPlaneSums * ny + kJobValues; }

Totals::Totals(const Block& block, const Case& settings)
    : block_(block),
      flow_(settings.flow),
      walls_(walls_of(settings)),
      values_(totals_sent(block.grid.ny())),
      plane_values_(kJobValues * block.grid.ny()),
      reduction_(block.team, Reduction::Over::job, Reduction::To::all,
                 kPlaneSums * block.grid.ny() + kJobSums, kJobValues - kJobSums) {
  totals_.means.resize(block.grid.ny());
  totals_.drift.resize(block.grid.ny());
}

void Totals::start(const Sweep& sweep, const SweepTables& tables, int signal,
                   double corner_pressure) {
  const Profile::Phase phase(block_.team.profile, "totals");
  const Index ny = block_.grid.ny();
  const bool drifts = !sweep.stages.empty() && sweep.stages.back().drifts();
  block_.team.threads.for_each(ny, [&](Index j, int) {
    const CellMeasures first = sweep.measures ? tables.measures.total(j) : CellMeasures{};
    const CellSurvey last = sweep.delivery ? tables.surveys.total(j) : CellSurvey{};
    const Horizontal drift = drifts ? tables.drift.total(j) : Horizontal{};
    std::ranges::copy(
        std::array{last.sum.u, last.sum.w, drift.u, drift.w, last.speed, last.squared_speed},
        &values_[kPlaneSums * j]);
    std::ranges::copy(
        std::array{first.departure, first.squared_departure, first.squared_gradient, 0.0, 0.0,
                   first.largest_divergence, last.largest_divergence, last.largest_speed},
        &plane_values_[kJobValues * j]);
  });
  double* job = &values_[kPlaneSums * ny];
  std::fill_n(job, kJobValues, 0.0);
  for (Index j = 0; j < ny; ++j) {
    const double* plane = &plane_values_[kJobValues * j];
    for (Index n = 0; n < kJobValues; ++n)
      job[n] = n < kJobSums ? job[n] + plane[n] : std::max(job[n], plane[n]);
  }
  if (block_.team.rank() == Rank(0)) {
    job[kSignal] = signal;
    job[kCornerPressure] = corner_pressure;
  }
  reduction_.start(values_);
}

const SweepTotals& Totals::finish(const Sweep& sweep) {
  const Profile::Phase phase(block_.team.profile, "totals");
  reduction_.finish(values_);
  const double* job = &values_[kPlaneSums * block_.grid.ny()];
  totals_.signal = static_cast<int>(job[kSignal]);
  totals_.corner_pressure = job[kCornerPressure];
  if (sweep.measures) finish_measures(sweep.means);
  if (sweep.delivery) finish_planes();
  return totals_;
}

void Totals::finish_measures(std::span<const Horizontal> means) {
  const Grid& grid = block_.grid;
  const double* job = &values_[kPlaneSums * grid.ny()];
  const double height = grid.y_faces.back() - grid.y_faces.front();
  const double share = 1 / (height * static_cast<double>(grid.nx * grid.nz));
  Measures measures{.bulk_velocity = share * job[kDeparture],
                    .turbulent_energy = share * job[kSquaredDeparture] / 2,
                    .dissipation = share * flow_.viscosity * job[kSquaredGradient],
                    .max_divergence = job[kDivergenceOfFirst]};
  measures.kinetic_energy = measures.turbulent_energy;
  for (Index j = 0; j < grid.ny(); ++j) {
    const double u = means[j].u + flow_.frame_velocity;
    measures.bulk_velocity += grid.dy(j) / height * u;
    measures.kinetic_energy += grid.dy(j) / height * (u * u + means[j].w * means[j].w) / 2;
  }
  for (const Wall& wall : walls_) {
    const double u = means[wall.inside].u;
    measures.wall_stress +=
        flow_.viscosity * (u - wall.ghosts[kU].of(u)) / grid.dy(wall.inside) / 2;
  }
  totals_.measures = measures;
}

void Totals::finish_planes() {
  const Grid& grid = block_.grid;
  const double* job = &values_[kPlaneSums * grid.ny()];
  const double share = 1 / static_cast<double>(grid.nx * grid.nz);
  Peaks peaks{.speed = job[kLargestSpeed], .divergence = job[kDivergenceOfLast]};
  double all_speeds = 0;
  for (Index j = 0; j < grid.ny(); ++j) {
    const double* sums = &values_[kPlaneSums * j];
    totals_.means[j] = {share * sums[kSumU], share * sums[kSumW]};
    totals_.drift[j] = {share * sums[kDriftU], share * sums[kDriftW]};
    const double mean = share * sums[kSpeed];
    const double variance = std::max(share * sums[kSquaredSpeed] - mean * mean, 0.0);
    peaks.broad_speed = std::max(peaks.broad_speed, mean + 2 * std::sqrt(variance));
    all_speeds += mean;
  }
  // A maximum may lose a NaN, and a sum cannot.
  if (!std::isfinite(all_speeds)) peaks.speed = all_speeds;
  peaks.broad_speed = std::min(peaks.broad_speed, peaks.speed);
  totals_.peaks = peaks;
}

}  // namespace millrace::inline stepping
