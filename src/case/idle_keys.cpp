#include "case/idle_keys.hpp"

#include <algorithm>
#include <limits>

#include "base/error.hpp"
#include "case/expected_dt.hpp"
#include "case/ground_steps.hpp"
#include "case/map_doubts.hpp"
#include "case/scales.hpp"
#include "case/terms/canopy.hpp"
#include "case/terms/forces.hpp"
#include "case/terms/turbines.hpp"
#include "case/terms/wall_drags.hpp"
#include "case/timetables.hpp"

namespace millrace::inline cases {
namespace {

// Infinite if the steps' size is not known.
double end_of(const TimeSettings& time) {
  if (time.steps && time.dt) return static_cast<double>(time.steps->value) * *time.dt;
  return time.end_time.value_or(std::numeric_limits<double>::infinity());
}

std::optional<double> first_regular_snapshot(const OutputSettings& output) {
  return output.snapshot_start ? output.snapshot_start : output.snapshot_interval;
}

// `earliest` is the key's value, as --set takes it, that records from the start.
void require_before_end(std::string_view what, std::string_view key, std::optional<double> time,
                        const Case& settings, std::string_view earliest = "0") {
  if (const double end = end_of(settings.time); time > with_rounding(end))
    fail<BadInput>(
        "{0} would begin at time {1:g}, but the job ends at time {2:g}; end later, or begin "
        "earlier: set {3} = {4} in the case, or give amend, run or submit --set '{3}={4}'",
        what, *time, end, key, earliest);
}

double expected_end(const Case& settings) {
  const double end = end_of(settings.time);
  return std::isfinite(end) ? end : expected_steps(settings) * expected_dt(settings);
}

// A sentence for each timetable that keeps its first value until `time`.
std::vector<std::string> tables_idle_until(double time, double end, const Case& settings) {
  std::vector<std::string> sentences;
  for_each_table(settings, [&](std::string_view key, const Polyline& table) {
    const auto last_level = std::ranges::adjacent_find(
        table.points(), std::not_equal_to(), [](Polyline::Point point) { return point[1]; });
    if (table.varies() && (*last_level)[0] >= time)
      sentences.push_back(fmt::format(
          "{} would begin to change at time {:g}, but the job ends at about time {:.4g}", key,
          (*last_level)[0], end));
  });
  sentences.erase(std::unique(sentences.begin(), sentences.end()), sentences.end());
  return sentences;
}

// No trial or spin-up is so much shorter than its case, so such times are by another clock.
void require_tables_in_job_time(const Case& settings) {
  constexpr double kMostEnds = 1000, kLongRun = 1e5;
  const double end = expected_end(settings);
  const auto idle = tables_idle_until(std::max(kMostEnds * end, kLongRun), end, settings);
  if (!idle.empty())
    fail<BadInput>("{}; count its times from the job's start, in the case's units, or end later",
                   idle.front());
}

// A canopy always counts in the lower wall's stress, so it must be one that would do so as a map.
void require_canopy_on_lower_wall(Case settings) {
  if (!terms::Canopy::acts(settings)) return;
  const Index ny = settings.grid.ny();
  std::vector<float> drags(ny);
  for (Index j = 0; j < ny; ++j) drags[j] = static_cast<float>(terms::Canopy(settings).drag(kU, j));
  if (drags.front() == 0) return;
  settings.own.edit<terms::Forces::Settings>().all.clear();
  const CellMap column({{0, ny}, {0, 1}, {0, 1}}, drags);
  if (terms::holders_of(column, settings).front() != terms::kLowerWall)
    fail<BadInput>(
        "canopy.height = {:g} all but fills the channel, so its drag is no wall's stress; lower "
        "it, or give a porous filling as the quadratic_drag of a map in [[forces]]",
        settings.canopy.height);
}

}  // namespace

std::vector<std::string> late_table_warnings(const Case& settings) {
  const double end = expected_end(settings);
  return tables_idle_until(end, end, settings);
}

void require_no_idle_keys(const Case& settings) {
  require_no_doubt_of_maps(settings);
  require_canopy_on_lower_wall(settings);
  if (const auto refusal = jolt_lost_in_rounding(settings)) fail<BadInput>("{}", *refusal);
  require_tables_in_job_time(settings);
  if (settings.own.of<terms::Turbines::Settings>().overrun_box)
    fail<BadInput>(
        "turbines.spacing makes a farm larger than the box of {:g} by {:g}; give it in the box's "
        "units, not in diameters, or enlarge grid.size",
        settings.grid.lx, settings.grid.lz);
  require_before_end("the statistics", "statistics.start_time", settings.statistics.start_time,
                     settings);
  require_no_idle_output(settings, {});
  if (settings.initial.is_stored()) return;
  for (const ScalarSettings& scalar : settings.scalars) require_working_buoyancy(settings, scalar);
}

void require_no_idle_output(const Case& settings, const OutputSettings& before) {
  const OutputSettings& output = settings.output;
  for (Index planes = 0, boxes = 0; const PlaneSettings& plane : output.planes) {
    const std::string key = plane.is_box() ? fmt::format("output.boxes[{}].start_time", boxes++)
                                           : fmt::format("output.planes[{}].start_time", planes++);
    if (std::ranges::count(before.planes, plane) == 0)
      require_before_end(plane.is_box() ? "a box" : "a plane", key, plane.start_time, settings);
  }
  if (!output.snapshot_times.empty() && output.snapshot_times != before.snapshot_times)
    require_before_end("the listed snapshots", "output.snapshot_times",
                       output.snapshot_times.front(), settings, "[0]");
  if (first_regular_snapshot(output) != first_regular_snapshot(before))
    require_before_end("the regular snapshots", "output.snapshot_start",
                       first_regular_snapshot(output), settings);
}

void require_working_buoyancy(const Case& settings, const ScalarSettings& scalar) {
  const auto& [bottom, top] = scalar.values;
  const bool varies = scalar.noise != 0 || scalar.fluxes != decltype(scalar.fluxes){} ||
                      span_of_given_values(scalar, value_drawn_to(settings, scalar)) > 0 ||
                      ((bottom || top) && scalar.source != 0) ||
                      terms::mapped_sources(settings, scalar).greatest > 0;
  if (scalar.buoyancy != 0 && !varies)
    fail<BadInput>(
        "the buoyancy of \"{}\" would have no effect, since that scalar would stay the same "
        "everywhere; give it different values on the walls, a flux, noise, an initial "
        "profile, or a start that holds it",
        scalar.name);
}

}  // namespace millrace::inline cases
