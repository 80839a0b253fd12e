#include "planning/kept_data.hpp"

#include <algorithm>
#include <cmath>

#include "case/expected_dt.hpp"
#include "case/snapshot_times.hpp"

namespace millrace::inline planning {
namespace {

constexpr double kValuesOfProbe = 4;  // u, v, w and p, besides any scalars
// Each save stores the records since the last one, in files of at least a header and a chunk.
constexpr double kLeastFileBytes = 20 << 10;
constexpr Index kMostCopies = 11;
constexpr double kShortestSecondsBetweenSaves = 10;

double probed_values_per_step(const Case& settings) {
  const OutputSettings& output = settings.output;
  return (kValuesOfProbe + static_cast<double>(settings.scalars.size())) *
         static_cast<double>(output.probes.size()) / static_cast<double>(output.probe_every_steps);
}

double values_per_step(const PlaneSettings& plane, const Box& cells, double dt) {
  const Range across = plane.normal == "x" ? cells.x : plane.normal == "y" ? cells.y : cells.z;
  const double records =
      plane.every_time ? dt / *plane.every_time : 1 / static_cast<double>(plane.every_steps);
  return records * static_cast<double>(cells.size() * plane.layers()) /
         static_cast<double>(across.size());
}

double count_saves(const Case& settings, double seconds_per_step) {
  const CheckpointSettings& checkpoint = settings.checkpoint;
  const double steps = expected_steps(settings);
  if (checkpoint.every_steps) return steps / static_cast<double>(*checkpoint.every_steps);
  return std::min(steps, steps * seconds_per_step /
                             checkpoint.every_seconds.value_or(kShortestSecondsBetweenSaves));
}

}  // namespace

double recorded_bytes_per_step(const Case& settings, const Box& cells, double time, double dt) {
  double values = probed_values_per_step(settings);
  for (const PlaneSettings& plane : settings.output.planes)
    if (time >= plane.start_time) values += values_per_step(plane, cells, dt);
  return sizeof(double) * values;
}

double recorded_bytes(const Case& settings, const Box& cells) {
  const double steps = expected_steps(settings);
  const double dt = expected_dt(settings);
  double values = steps * probed_values_per_step(settings);
  for (const PlaneSettings& plane : settings.output.planes)
    values += std::max(steps - plane.start_time / dt, 0.0) * values_per_step(plane, cells, dt);
  return sizeof(double) * values;
}

Index count_snapshots(const Case& settings) {
  constexpr double kBeyondAnyDisk = 1e6;  // and few enough that their bytes fit an Index
  const double steps = expected_steps(settings);
  const OutputSettings& output = settings.output;
  // Where the end is only an estimate, every listed time counts.
  const double last_listed = output.snapshot_times.empty() ? 0 : output.snapshot_times.back();
  const double end =
      settings.time.end_time.value_or(std::max(steps * expected_dt(settings), last_listed));
  return static_cast<Index>(
      std::min({count_snapshot_times(output, -1, end), std::ceil(steps), kBeyondAnyDisk}));
}

double copies_among(Index workers) {
  const auto count = static_cast<double>(std::min(workers, kMostCopies));
  return count <= 4 ? count : 1 + (count - 1) / (count - 3);
}

double kept_bytes_of_rank(const Case& settings, const Layout& layout, double state_bytes,
                          double seconds_per_step) {
  const double records = recorded_bytes(settings, layout.block(Rank(0), settings.grid));
  const double payload = static_cast<double>(count_snapshots(settings)) * state_bytes + records;
  const double files = records == 0
                           ? 0
                           : count_saves(settings, seconds_per_step) *
                                 static_cast<double>(std::min(layout.ranks(), kMostCopies));
  return copies_among(layout.ranks()) * payload + files * kLeastFileBytes;
}

}  // namespace millrace::inline planning
