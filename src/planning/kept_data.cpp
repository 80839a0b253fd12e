#include "planning/kept_data.hpp"

#include <algorithm>
#include <cmath>

#include "case/expected_dt.hpp"
#include "case/lattice.hpp"
#include "case/snapshot_times.hpp"

namespace millrace::inline planning {
namespace {

constexpr double kValuesOfProbe = 4;  // u, v, w and p, besides any scalars
// Each save stores the records since the last one, in files of at least a header and a chunk.
constexpr double kLeastFileBytes = 20 << 10;
constexpr double kMostUnjoined = 100;
constexpr Index kMostCopies = 11;  // without the wide code
constexpr Index kFewestForWideCode = 24;
constexpr double kShortestSecondsBetweenSaves = 10;

double probed_values_per_step(const Case& settings) {
  const OutputSettings& output = settings.output;
  return (kValuesOfProbe + static_cast<double>(settings.scalars.size())) *
         static_cast<double>(output.probes.size()) / static_cast<double>(output.probe_every_steps);
}

double records_per_step(const PlaneSettings& plane, double dt) {
  return plane.every_time ? dt / *plane.every_time : 1 / static_cast<double>(plane.every_steps);
}

double count_records(const PlaneSettings& plane, double steps, double dt) {
  const double last = steps * dt;
  const double span =
      with_rounding(std::min(last, plane.end_time.value_or(last))) - plane.start_time;
  if (span < 0) return 0;
  const bool has_both_ends = plane.aligned || (plane.every_time && plane.start_time > 0);
  return std::floor(span / dt * records_per_step(plane, dt)) + (has_both_ends ? 1 : 0);
}

// The most of its points that a pencil of this size can hold at once.
double points_read(const Lattice& lattice, const Box& cells) {
  const auto along = [](const LatticeAxis& axis, Range own) {
    return std::min(axis.count, ceil_div(own.size(), axis.stride));
  };
  return static_cast<double>(along(lattice.x, cells.x) * lattice.y.count *
                             along(lattice.z, cells.z));
}

// The pencils in line along x share what they record.
double values_kept(const PlaneSettings& plane, const Grid& grid, const Box& cells) {
  return points_read(Lattice(plane, grid), {cells.y, cells.z, grid.cells().x}) *
         static_cast<double>(plane.layers() * cells.x.size()) / static_cast<double>(grid.nx);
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
    if (time >= plane.start_time && !plane.has_ended_by(time))
      values += records_per_step(plane, dt) * values_kept(plane, settings.grid, cells);
  return sizeof(double) * values;
}

double recorded_bytes(const Case& settings, const Box& cells) {
  const double steps = expected_steps(settings), dt = expected_dt(settings);
  double values = steps * probed_values_per_step(settings);
  for (const PlaneSettings& plane : settings.output.planes)
    values += count_records(plane, steps, dt) * values_kept(plane, settings.grid, cells);
  return sizeof(double) * values;
}

RecordingWork recording_work(const Case& settings, const Box& cells) {
  // On the machine that StepWork's arithmetic is of.
  constexpr double kSecondsOfVariable = 3e-9, kSecondsOfDerived = 25e-9, kSecondsToKeep = 6e-9;
  constexpr double kSecondsOfMeanPressure = 0.4e-9, kSecondsOfQ = 60e-9;
  const double bytes = recorded_bytes(settings, cells);
  RecordingWork work{.seconds = kSecondsToKeep * bytes / sizeof(double),
                     .memory_bytes = std::min(bytes, kRecordBufferBytes)};
  const double steps = expected_steps(settings), dt = expected_dt(settings);
  double instants = settings.output.probes.empty()
                        ? 0
                        : steps / static_cast<double>(settings.output.probe_every_steps);
  for (const PlaneSettings& plane : settings.output.planes) {
    const double points = points_read(Lattice(plane, settings.grid), cells);
    const double readings = count_records(plane, steps, dt) * (plane.every_time ? 2 : 1);
    instants += readings;
    double of_point = kSecondsOfVariable * static_cast<double>(plane.variables.size());
    for (const std::string& name : plane.derived)
      of_point += name == "q_criterion" ? kSecondsOfQ : kSecondsOfDerived;
    work.seconds += readings * points * of_point;
    // As it is read; and for each record of a step, as it is read ahead, sent and kept.
    const double copies = plane.every_time ? 1 + 3 * std::ceil(records_per_step(plane, dt)) : 3;
    work.memory_bytes += copies * sizeof(double) * points * static_cast<double>(plane.quantities());
  }
  work.seconds +=
      kSecondsOfMeanPressure * std::min(instants, steps) * static_cast<double>(cells.size());
  return work;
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
  if (workers >= kFewestForWideCode) return 1 + 20.0 / 15;
  const auto count = static_cast<double>(std::min(workers, kMostCopies));
  return count <= 4 ? count : 1 + (count - 1) / (count - 3);
}

double kept_bytes_of_rank(const Case& settings, const Layout& layout, double state_bytes,
                          double seconds_per_step) {
  const double records = recorded_bytes(settings, layout.block(Rank(0), settings.grid));
  const double payload = static_cast<double>(count_snapshots(settings)) * state_bytes + records;
  const double files = records == 0
                           ? 0
                           : std::min(count_saves(settings, seconds_per_step), kMostUnjoined) *
                                 static_cast<double>(std::min(layout.ranks(), kMostCopies));
  return copies_among(layout.ranks()) * payload + files * kLeastFileBytes;
}

}  // namespace millrace::inline planning
