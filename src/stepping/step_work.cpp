#include "stepping/step_work.hpp"

#include "case/ambient.hpp"
#include "case/averages.hpp"
#include "case/terms/traits.hpp"
#include "pressure/pressure_work.hpp"
#include "stepping/halo.hpp"
#include "stepping/totals.hpp"

namespace millrace::inline stepping {
namespace {

// Measured on the reference core: for each cell of a stage's sheets, more if its plane is joined,
// for each cell of a block in a projection, and at both ends for each ghost value.
constexpr double kStageSeconds = 4.3e-9;
constexpr double kJoinedSeconds = 5e-9;
constexpr double kProjectionSeconds = 7e-9;
constexpr double kGhostSeconds = 4e-9;
constexpr double kBlendSeconds = 1e-9;  // for each field of a cell
// Those times are in double.
template <class Real>
constexpr double kShareOfTime = std::is_same_v<Real, float> ? 0.47 : 1;
template <class Real>
constexpr double kGhostBytes = std::is_same_v<Real, float> ? 0.75 : 3.8;
// Of memory, at both ends: the message, and what the coder keeps of the last one.
template <class Real>
constexpr double kKeptGhostBytes =
    2 * (kGhostBytes<Real> + (GhostCoder<Real>::kCodesClosely ? PastMisses::kBytesOfMiss : 0));
// Of the stages' time.
constexpr double kShareOfScalar = 0.5;
constexpr double kShareOfForces = 0.12;
constexpr double kShareOfLocalForces = 0.08;
// A sample of a local average, in either precision, for each field: to read a cell, and to send and
// keep a place.
constexpr double kSampledCellSeconds = 4.3e-9;
constexpr double kSampledPlaceSeconds = 33e-9;
constexpr double kSampledPlaceBytes = 38;

Box largest_block(const Grid& grid, const Layout& layout) {
  return {
      {0, grid.ny()}, {0, ceil_div(grid.nz, layout.in_z())}, {0, ceil_div(grid.nx, layout.in_x())}};
}

struct Swept {
  double cells;  // in one plane of a stage, on average
  double largest_sheet;
};

Swept swept_in(const Box& block, Index stages, Index vector, Index scalars) {
  // A corner stands for a huge block, whose tiles would take seconds to list.
  constexpr Index kLongestSide = 1024;
  const Box corner = block.intersect({block.y, {0, kLongestSide}, {0, kLongestSide}});
  const Tiling tiling(corner, Layout::of_ranks(1, 1), 1, vector, scalars);
  Index cells = 0;
  for (const Tile& tile : tiling.tiles)
    cells += (tile.z.size() + stages) * pitch_with_ghosts(tile.x.size(), vector);
  return {static_cast<double>(cells) * block.size() / corner.size(),
          static_cast<double>(tiling.largest_sheet)};
}

// The planes that the band joins, or that are so thin that v often has an excess there.
struct JoinedPlanes {
  double count = 0;
  double tallest_system = 0;
};

JoinedPlanes joined_planes(const Case& settings) {
  constexpr double kCommonV = 3;  // in friction velocities
  const double longest = StepSize(settings).longest();
  const double crossed = kCommonV * settings.flow.expected_friction_velocity * longest;
  const Band band(settings, longest);
  JoinedPlanes joined;
  double system = 0;
  for (Index j = 0; j < settings.grid.ny(); ++j) {
    const bool joins = band.joins(j) || settings.grid.dy(j) < crossed;
    system = joins ? system + 1 : 0;
    joined.count += joins ? 1 : 0;
    joined.tallest_system = std::max(joined.tallest_system, system);
  }
  return joined;
}

double share_of_forces(const Case& settings) {
  const auto names = terms::budget_names(settings);
  const Index local = terms::Turbines::acts(settings) ? 1 : 0;
  const bool any_wide = std::ssize(names) - std::ranges::count(names, "") > local;
  return (any_wide ? kShareOfForces : 0) + (local > 0 ? kShareOfLocalForces : 0);
}

// By a case's local averages, in a step on average.
struct Sampled {
  double cells = 0;
  double places = 0;
  double shifted = 0;  // cells, into the walls' frame
};

Sampled sampled_in(const Box& block, const Case& settings) {
  Sampled sampled;
  for (const AverageSettings& average : local_averages_of(settings)) {
    const double planes =
        static_cast<double>(average.heights.size()) / settings.statistics.every_steps;
    sampled.cells += planes * block.z.size() * block.x.size();
    if (average.keeps_x && settings.flow.frame_velocity != 0)
      sampled.shifted += planes * block.z.size() * block.x.size();
    sampled.places += planes * (average.keeps_z ? block.z.size() : 1) *
                      (average.keeps_x || average.wavenumber != 0 ? block.x.size() : 1);
  }
  return sampled;
}

template <class Real>
StepWork work_in(const Case& settings, const Layout& layout) {
  const Box block = largest_block(settings.grid, layout);
  const bool one_solve = layout.scheme == Scheme::rk3_one_solve;
  const Index stages = std::ssize(kStages);
  const Index depth = one_solve ? stages : 1;
  const double solves = one_solve ? 1 : stages;
  const double points = block.size();
  const double ny = block.y.size();
  const JoinedPlanes joined = joined_planes(settings);

  const double scalars = settings.scalars.size();
  const double fields = kComponents + scalars;
  const double effort = 1 + scalars * kShareOfScalar + share_of_forces(settings);

  const Index in_x = layout.in_x() > 1 ? 1 : 0;
  const Index in_z = layout.in_z() > 1 ? 1 : 0;
  const double ghosts = (fields + 1) * ny *
                        ((block.x.size() + 2 * depth * in_x) * (block.z.size() + 2 * depth * in_z) -
                         block.x.size() * block.z.size());
  const double neighbours = (1 + 2 * in_x) * (1 + 2 * in_z) - 1;
  const double sums = layout.ranks() > 1 ? 2 : 0;  // messages

  const PressureWork solve = pressure_work<Real>(settings.grid, layout, settings.solver.exchange);
  const double arrays = (one_solve ? 2 : 4) * fields + 2;
  const double sheets = (4 + scalars) * (joined.tallest_system + 2 * stages);
  const Swept swept = swept_in(block, depth, kVectorValues<Real>, std::ssize(settings.scalars));
  const double sweep =
      effort * stages * swept.cells * (ny * kStageSeconds + joined.count * kJoinedSeconds);
  // The busiest rank may lie wholly where the ambient flow is blended in.
  const double blend = has_ambient(settings) ? fields * kBlendSeconds : 0;
  const double projection = points * (kProjectionSeconds + blend) + ghosts * kGhostSeconds;
  const Sampled sampled = sampled_in(block, settings);
  const double averages =
      fields * (sampled.cells * kSampledCellSeconds + sampled.places * kSampledPlaceSeconds);
  // Whole lines are gathered to be shifted, and then sent back.
  const double shifted =
      2 * (fields + 1) * sampled.shifted * sizeof(Real) * (layout.in_x() - 1) / layout.in_x();
  return {.arithmetic_seconds = kShareOfTime<Real> * (sweep + solves * projection) +
                                solves * solve.arithmetic_seconds + averages,
          .bytes = solves * (ghosts * kGhostBytes<Real> +
                             sums * totals_sent(settings) * sizeof(double) + solve.bytes) +
                   in_x * fields * sampled.places * kSampledPlaceBytes + shifted,
          .messages = solves * (2 * neighbours + sums + solve.messages),
          .exchanges = solves * (std::min(neighbours, 1.0) + solve.exchanges),
          .memory_bytes = sizeof(Real) * (arrays * Field<Real>::values_for(block) +
                                          sheets * kComponents * swept.largest_sheet) +
                          ghosts * kKeptGhostBytes<Real> + solve.memory_bytes +
                          bytes_of_ground(settings),
          .state_bytes = points * saved_bytes_per_point(settings)};
}

bool is_mixed(const Case& settings) { return settings.solver.precision == Precision::mixed; }

}  // namespace

Index saved_bytes_per_point(const Case& settings) {
  return flows_stepped(settings) * (kComponents + std::ssize(settings.scalars) + 2) *
         ArrayForm{is_mixed(settings)}.value_bytes();
}

StepWork step_work(const Case& settings, const Layout& layout) {
  const auto work_of = is_mixed(settings) ? work_in<float> : work_in<double>;
  StepWork work = work_of(settings, layout);
  if (flows_stepped(settings) == 1) return work;
  Case ambient = ambient_of(settings);
  ambient.own.edit<LocalAverageSettings>() = {};
  const StepWork more = work_of(ambient, layout);
  for (const auto part : {&StepWork::arithmetic_seconds, &StepWork::bytes, &StepWork::messages,
                          &StepWork::exchanges, &StepWork::memory_bytes})
    work.*part += more.*part;
  return work;
}

}  // namespace millrace::inline stepping
