#include "stepping/totals.hpp"

#include <cmath>

#include "base/checksum_of.hpp"
#include "case/scales.hpp"
#include "stepping/profile_rates.hpp"

namespace millrace::inline stepping {
namespace {

// The message has these for each plane, then the job's sums, then its maxima.
enum PlaneSum { kSumU, kSumW, kDriftU, kDriftW, kLag, kSquaredLag, kPlaneSums };
// After those, for each scalar.
enum ScalarSum { kSum, kSquares, kMade, kMadeOfOne, kBend, kSquaredBend, kInPlane, kScalarSums };
enum JobValue {
  kDeparture,
  kSquaredDeparture,
  kSquaredGradient,
  kSquaredV,
  kWorkOfForces,
  kWorkOfWalls,
  kPullX,
  kPullZ,
  kUpperPullX,
  kUpperPullZ,
  kSquaredSeepage,
  kFourthOfSeepage,
  kBendOfVelocity,
  kBendOfPressure,
  kShearedBendOfPressure,
  kSquaredDivergence,
  kSignal,
  kCornerPressure,
  kDivergenceOfFirst,
  kDivergenceOfLast,
  kLargestSpeed,
  kLargestLag,
  kLargestSquaredGradient,
  kJobValues
};
constexpr Index kJobSums = kDivergenceOfFirst;

// A squared bend is round-off, or the far edge of a cloud, below these parts of the greatest
// variance and squared mean of any plane, and of its own squared mean.
constexpr double kFaintOfVariance = 1e-9;
constexpr double kFaintOfMean = 1e-25;
constexpr double kFaintOfBend = 1e-6;
// So it is below this part of the square of what the fluctuations of the velocity would make, if
// they all carried the mean profile across its steepest cell. Their rounding does so.
constexpr double kFaintOfStirring = 1e-8;
// A bend must be far above round-off before it may set the step, or that would differ between
// layouts. So a step may always change this part of a plane's variance.
constexpr double kExcusedOfVariance = 1e-7;
// And a plane counts less if its variance is under this many times what such stirring would make
// there in a step. That holds for a scalar that has just begun to fluctuate, and in a wall's cells.
constexpr double kStirringsOfVariance = 10;
// The fluctuations' speed includes the rounding of the mean flow's. These are parts of that flow.
constexpr double kStirringOfRounding = 1e-6;
constexpr double kStirringThatIsSure = 1e-3;
// Near this a float's square is flushed to zero.
constexpr double kFaintInFloat = 1e-34;

// Three stages take this part of the velocity's squared bend from the kinetic energy. Their guess
// of the pressure gives it up to this part of the pressure's (journal/stable-step.md).
constexpr double kLossOfBend = 1.0 / 24;
constexpr double kGainOfPressure = 1;

// Only between planes, so that none exceeds Peaks::shear.
double mean_shear_in(const Grid& grid, const MeanFlow& means, Index j) {
  const Index below = std::max<Index>(j - 1, 0), above = std::min(j + 1, grid.ny() - 1);
  if (above == below) return 0;
  return (means.at(above) - means.at(below)).magnitude() / (grid.y(above) - grid.y(below));
}

Index plane_sums_of(const Case& settings) {
  return kPlaneSums + kScalarSums * std::ssize(settings.scalars);
}

}  // namespace

Index totals_sent(const Case& settings) {
  return plane_sums_of(settings) * settings.grid.ny() + kJobValues;
}

Totals::Totals(const Block& block, const Case& settings)
    : block_(block),
      settings_(settings),
      flow_(settings.flow),
      pulls_wall_(terms::traits_of(settings).pulls_wall),
      takes_magnitude_(has_stress_without_sign(settings)),
      plane_sums_(plane_sums_of(settings)),
      values_(totals_sent(settings)),
      plane_values_(kJobValues * block.grid.ny()),
      reduction_(block.team, Reduction::Over::job, Reduction::To::all,
                 plane_sums_ * block.grid.ny() + kJobSums, kJobValues - kJobSums) {
  totals_.gathered.resize(block.grid.ny());
  totals_.drift.resize(block.grid.ny());
  totals_.scalars.assign(settings.scalars.size(), std::vector<ScalarPlane>(block.grid.ny()));
  finished_ = digest();
}

std::uint64_t Totals::digest() const {
  return checksum_of(totals_.gathered, totals_.drift, totals_.scalars);
}

void Totals::start(const SweepTables& tables, int signal, double corner_pressure) {
  const SweepPlan& sweep = tables.plan;
  const Profile::Phase phase(block_.team.profile, "totals");
  require_same_sum(digest(), finished_, "the totals of a step");
  const Index ny = block_.grid.ny();
  const bool drifts = !sweep.stages.empty() && sweep.stages.back().drifts();
  block_.team.threads.for_each(ny, [&](Index j, int) {
    const CellMeasures first = sweep.measures ? tables.measures.total(j) : CellMeasures{};
    const CellSurvey last = sweep.delivers ? tables.surveys.total(j) : CellSurvey{};
    const Horizontal drift = drifts ? tables.drift.total(j) : Horizontal{};
    std::ranges::copy(
        std::array{last.sum.u, last.sum.w, drift.u, drift.w, last.lag, last.squared_lag},
        &values_[plane_sums_ * j]);
    for (const ScalarTables& scalar : tables.scalars) {
      const ScalarSurvey survey = sweep.delivers ? scalar.surveys.total(j) : ScalarSurvey{};
      const ScalarDrift made = drifts ? scalar.drift.total(j) : ScalarDrift{};
      const ScalarBend bend = scalar.bends.total(j);
      std::ranges::copy(std::array{survey.sum, survey.squares, made.made, made.made_of_one,
                                   bend.sum, bend.squares, bend.squared_gradient},
                        &values_[plane_sums_ * j + kPlaneSums + kScalarSums * scalar.number]);
    }
    const CellBends bends = tables.measures_bends(j) ? tables.bends.total(j) : CellBends{};
    const double shear = mean_shear_in(block_.grid, tables.means[0], j);
    const CellWork work =
        sweep.measures && tables.measures_work() ? tables.work.total(j) : CellWork{};
    std::ranges::copy(std::array{first.departure,
                                 first.squared_departure,
                                 first.squared_gradient,
                                 first.squared_v,
                                 work.of_forces,
                                 work.of_walls,
                                 work.pulls[0].u,
                                 work.pulls[0].w,
                                 work.pulls[1].u,
                                 work.pulls[1].w,
                                 work.seepage.squares,
                                 work.seepage.fourths,
                                 bends.of_velocity,
                                 bends.of_pressure,
                                 shear * shear * bends.of_pressure,
                                 last.squared_divergence,
                                 0.0,
                                 0.0,
                                 first.largest_divergence,
                                 last.largest_divergence,
                                 last.largest_speed,
                                 last.largest_lag,
                                 first.largest_squared_gradient},
                      &plane_values_[kJobValues * j]);
  });
  double* job = this->job();
  std::fill_n(job, kJobValues, 0.0);
  for (Index j = 0; j < ny; ++j) {
    const double* plane = &plane_values_[kJobValues * j];
    for (Index n = 0; n < kJobValues; ++n)
      job[n] = n < kJobSums ? job[n] + plane[n] : std::max(job[n], plane[n]);
  }
  own_divergence_ = job[kDivergenceOfFirst];
  if (block_.team.rank() == Rank(0)) {
    job[kSignal] = signal;
    job[kCornerPressure] = corner_pressure;
  }
  reduction_.start(values_);
}

const SweepTotals& Totals::finish(const SweepTables& tables) {
  const SweepPlan& sweep = tables.plan;
  const Profile::Phase phase(block_.team.profile, "totals");
  reduction_.finish(values_);
  const double* job = this->job();
  totals_.signal = static_cast<int>(job[kSignal]);
  totals_.corner_pressure = job[kCornerPressure];
  if (sweep.measures) finish_measures(tables);
  if (sweep.delivers) finish_planes(tables);
  if (!sweep.stages.empty() && sweep.stages.back().has_older()) {
    const Index counted =
        (block_.grid.nx - tables.unbent.x.cells) * (block_.grid.nz - tables.unbent.z.cells);
    totals_.peaks.scalar_error = worst_scalar_error(sweep.time, sweep.stages.back().dt, counted);
    const auto mean_of = [&](double bends) {
      return static_cast<double>(tables.bend_stride) * bends /
             (height_of(block_.grid) * static_cast<double>(counted));
    };
    // The loss and the gain have opposite signs, so the larger bounds what is left of the two.
    totals_.peaks.false_energy = mean_of(
        std::max(kLossOfBend * job[kBendOfVelocity], kGainOfPressure * job[kBendOfPressure]));
    totals_.peaks.sheared_false_energy = mean_of(kGainOfPressure * job[kShearedBendOfPressure]);
  }
  finished_ = digest();
  return totals_;
}

void Totals::finish_measures(const SweepTables& tables) {
  const MeanFlow& means = tables.means[0];
  const Grid& grid = block_.grid;
  const double* job = this->job();
  const double height = height_of(grid);
  const double share = 1 / (height * static_cast<double>(grid.nx * grid.nz));
  Measures measures{
      .bulk_velocity = share * job[kDeparture],
      .turbulent_energy = share * job[kSquaredDeparture] / 2,
      .dissipation = share * flow_.viscosity * job[kSquaredGradient],
      .max_divergence = job[kDivergenceOfFirst],
      .has_max_divergence = own_divergence_ == job[kDivergenceOfFirst],
      .energy_of_v = share * job[kSquaredV] / 2,
      .max_gradient = std::sqrt(job[kLargestSquaredGradient]),
      .work = {share * job[kWorkOfForces],
               share * job[kWorkOfWalls],
               {{{height * share * job[kPullX], height * share * job[kPullZ]},
                 {height * share * job[kUpperPullX], height * share * job[kUpperPullZ]}}},
               {job[kSquaredSeepage], job[kFourthOfSeepage]}}};
  measures.kinetic_energy = measures.turbulent_energy;
  for (Index j = 0; j < grid.ny(); ++j) {
    const double u = means[kU][j] + flow_.frame_velocity;
    measures.bulk_velocity += grid.dy(j) / height * u;
    const long double along = static_cast<long double>(means[kU][j]) + flow_.frame_velocity,
                      across = means[kW][j];
    measures.kinetic_energy += grid.dy(j) / height * (along * along + across * across) / 2;
  }
  double of_eddies = share * job[kSquaredGradient];
  for (Index j = 0; j <= grid.ny(); ++j) {
    const double rise = (means.at(j) - means.at(j - 1)).magnitude();
    of_eddies -= (j == 0 || j == grid.ny() ? 0.5 : 1) * rise * rise / (grid.gap(j) * height);
  }
  measures.eddy_gradient = std::sqrt(std::max(of_eddies, 0.0));
  for (std::size_t n = 0; n < settings_.scalars.size(); ++n)
    for (Index j = 0; j < grid.ny(); ++j)
      measures.scalars[n].mean +=
          grid.dy(j) / height * (tables.origins[kComponents + n][j] + means[kComponents + n][j]);
  measure_walls(tables, measures);
  totals_.measures = measures;
}

void Totals::measure_walls(const SweepTables& tables, Measures& measures) {
  const Grid& grid = block_.grid;
  const MeanFlow& means = tables.means[0];
  for (std::size_t side = 0; side < 2; ++side) {
    const Wall& wall = tables.equations.walls[side];
    const auto flux_in = [&](Index field, double diffusivity) {
      return diffusivity * rise_of(tables.origins[field], means[field], wall.inside, wall.beyond) /
             grid.dy(wall.inside);
    };
    for (const ScalarTables& scalar : tables.scalars)
      measures.scalars[scalar.number].fluxes[side] = flux_in(scalar.field, scalar.band.viscosity());
    if (!wall.has_stress()) continue;
    Horizontal stress{-flux_in(kU, flow_.viscosity), -flux_in(kW, flow_.viscosity)};
    if (pulls_wall_) stress.add(measures.work.pulls.at(side));
    measures.stresses[side] = stress;
    measures.wall_stress +=
        (takes_magnitude_ ? stress.magnitude() : stress.u) / (settings_.walls.open ? 1 : 2);
  }
}

void Totals::finish_planes(const SweepTables& tables) {
  const MeanFlow& means = tables.last_means();
  const Grid& grid = block_.grid;
  const double* job = this->job();
  const double share = 1 / static_cast<double>(grid.nx * grid.nz);
  Peaks peaks{
      .speed = job[kLargestSpeed], .lag = job[kLargestLag], .divergence = job[kDivergenceOfLast]};
  peaks.rms_divergence =
      tables.plan.is_whole_step()
          ? std::sqrt(job[kSquaredDivergence] / static_cast<double>(grid.points()))
          : peaks.divergence;
  double all_speeds = 0;
  stirring_ = 0;
  for (Index j = 0; j < grid.ny(); ++j) {
    const double* sums = &values_[plane_sums_ * j];
    totals_.gathered[j] = {share * sums[kSumU], share * sums[kSumW]};
    Horizontal stream = means.at(j);
    stream.add(totals_.gathered[j]);
    totals_.drift[j] = {share * sums[kDriftU], share * sums[kDriftW]};
    const Spacing spacing(grid, j);
    peaks.mean_speed = std::max(peaks.mean_speed, speed_of(stream, spacing));
    const double surplus = share * sums[kLag];
    const double deviation =
        std::sqrt(std::max(share * sums[kSquaredLag] - surplus * surplus, 0.0));
    const double above_mean = surplus + 2 * deviation;
    const double broad_speed = std::min(speed_of(means.at(j), spacing) + above_mean, peaks.speed);
    peaks.broad_lag =
        std::max(peaks.broad_lag, speed_of(tables.mean_of_lag(j), spacing) + above_mean);
    stirring_ = std::max(stirring_, above_mean);
    all_speeds += speed_of(means.at(j), spacing) + surplus;
    terms::Survey survey{j, stream, 4 * deviation * std::max(grid.dx(), grid.dz()),
                         tables.plan.time};
    for (std::size_t n = 0; n < totals_.scalars.size(); ++n) {
      const double* own = sums + kPlaneSums + kScalarSums * n;
      const double level = share * own[kSum];
      const MeanProfile& origin = tables.origins[kComponents + n];
      const double from_origin = means[kComponents + n][j] + level;
      const double rise = j > 0 ? (from_origin - totals_.scalars[n][j - 1].from_origin) +
                                      (origin[j] - origin[j - 1])
                                : 0;
      totals_.scalars[n][j] = {level,
                               origin[j] + from_origin,
                               std::max(share * own[kSquares] - level * level, 0.0),
                               {share * own[kMade], share * own[kMadeOfOne]},
                               from_origin,
                               rise};
      all_speeds += 0 * level;  // NaN if the scalar is not finite
      const std::vector<ScalarPlane>& planes = totals_.scalars[n];
      survey.scalars[n] = {rise, planes[j].variance};
    }
    const terms::PlaneRates rates = tables.equations.terms.rates(survey);
    const double damping = tables.diffusion[j] + rates.damping + rates.drag;
    peaks.drag = std::max(peaks.drag, rates.drag);
    peaks.frequency = std::max(peaks.frequency, rates.frequency);
    peaks.damping = std::max(peaks.damping, damping);
    peaks.swept_damping = std::max(peaks.swept_damping,
                                   damping + kShareOfSweep * std::abs(stream.u) * spacing.per_dx);
    peaks.broad_speed_and_damping = std::max(peaks.broad_speed_and_damping, broad_speed + damping);
  }
  // A maximum may lose a NaN, and a sum cannot.
  if (!std::isfinite(all_speeds)) peaks.speed = all_speeds;
  peaks.broad_lag = std::min(peaks.broad_lag, peaks.lag);
  totals_.peaks = peaks;
}

// Three stages take a twelfth of the squared bend from a plane's variance. A bend that is the same
// over a plane makes no gradients, and does not count. In a stable fluid, the stages' guess of the
// pressure also feeds the waves, by up to (N dt)^2 (omega dt)^2 of their variance. Both are set
// against what diffusion takes in x and z, and the error of a faint bend is always allowed.
double Totals::worst_scalar_error(double time, double dt, Index counted) const {
  const Grid& grid = block_.grid;
  const double share = 1 / static_cast<double>(counted);
  const bool mixed = settings_.solver.precision == Precision::mixed;
  const double stream = totals_.peaks.mean_speed;
  const double stirring = std::max(stirring_, mixed ? kStirringOfRounding * stream : 0);
  const double sure = stirring > 0 ? stirring / (stirring + kStirringThatIsSure * stream) : 0;
  double worst = 0;
  for (std::size_t n = 0; n < totals_.scalars.size(); ++n) {
    const std::vector<ScalarPlane>& planes = totals_.scalars[n];
    const ScalarSettings& scalar = settings_.scalars[n];
    const auto squared_stirring = [&](Index face) {
      if (face == grid.ny()) return 0.0;
      const double stirred = dt * stirring * planes[face].rise;
      return stirred * stirred;
    };
    const double of_rise = kFaintOfRise * dt * free_rise(settings_, scalar, {time, dt});
    double faint = std::max(mixed ? kFaintInFloat : 0, of_rise * of_rise);
    for (Index j = 0; j < grid.ny(); ++j) {
      const ScalarPlane& plane = planes[j];
      faint = std::max(faint, kFaintOfVariance * plane.variance +
                                  kFaintOfMean * plane.mean * plane.mean +
                                  kFaintOfStirring * squared_stirring(j));
    }
    for (Index j = 0; j < grid.ny(); ++j) {
      const double* sums = &values_[plane_sums_ * j + kPlaneSums + kScalarSums * n];
      const double mean = share * sums[kBend];
      const double squared_bend = share * sums[kSquaredBend] - mean * mean;
      const double variance = planes[j].variance;
      if (!(squared_bend > 0 && variance > 0)) continue;
      const double stability = scalar.buoyancy * planes[j].rise / grid.gap(j);
      const auto error_of = [&](double bend) {
        return bend / 12 + dt * dt * std::max(stability, 0.0) * std::sqrt(bend * variance);
      };
      const double loss = 2 * dt * scalar.diffusivity(flow_) * share * sums[kInPlane];
      const double excused =
          error_of(faint + kFaintOfBend * mean * mean) + kExcusedOfVariance * variance;
      const double stirred = sure * sure * std::max(squared_stirring(j), squared_stirring(j + 1));
      const double weight = variance / (variance + kStirringsOfVariance * stirred);
      worst = std::max(
          worst, weight * error_of(squared_bend) / (loss + excused / most_scalar_error(settings_)));
    }
  }
  return worst / (dt * dt * dt);
}

}  // namespace millrace::inline stepping
