#include "planning/kept_data.hpp"

#include <algorithm>
#include <cmath>

#include "case/expected_dt.hpp"
#include "case/snapshot_times.hpp"

namespace millrace::inline planning {
namespace {

constexpr double kBytesOfRecordedCell = 4 * sizeof(double);  // u, v, w and p
// Each save stores the records since the last one, in files of at least a header and a chunk.
constexpr double kLeastFileBytes = 20 << 10;
constexpr Index kMostCopies = 11;
constexpr double kShortestSecondsBetweenSaves = 10;

double count_saves(const Case& settings, double seconds_per_step) {
  const CheckpointSettings& checkpoint = settings.checkpoint;
  const double steps = expected_steps(settings);
  if (checkpoint.every_steps) return steps / static_cast<double>(*checkpoint.every_steps);
  return std::min(steps, steps * seconds_per_step /
                             checkpoint.every_seconds.value_or(kShortestSecondsBetweenSaves));
}

}  // namespace

double recorded_bytes_per_step(const OutputSettings& output, const Box& cells) {
  double recorded =
      static_cast<double>(output.probes.size()) / static_cast<double>(output.probe_every_steps);
  for (const PlaneSettings& plane : output.planes) {
    const Range across = plane.normal == "x" ? cells.x : plane.normal == "y" ? cells.y : cells.z;
    recorded +=
        static_cast<double>(cells.size()) / static_cast<double>(across.size() * plane.every_steps);
  }
  return kBytesOfRecordedCell * recorded;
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
  const double per_step =
      recorded_bytes_per_step(settings.output, layout.block(Rank(0), settings.grid.nx));
  const double payload = static_cast<double>(count_snapshots(settings)) * state_bytes +
                         expected_steps(settings) * per_step;
  const double files = per_step == 0
                           ? 0
                           : count_saves(settings, seconds_per_step) *
                                 static_cast<double>(std::min(layout.ranks(), kMostCopies));
  return copies_among(layout.ranks()) * payload + files * kLeastFileBytes;
}

}  // namespace millrace::inline planning
