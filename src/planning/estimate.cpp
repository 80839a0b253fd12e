// The cost model: prices the busiest rank's work with the machine's figures.
#include <algorithm>
#include <cmath>

#include "analysis/statistics/local_shape.hpp"
#include "analysis/statistics/windows.hpp"
#include "case/ambient.hpp"
#include "case/expected_dt.hpp"
#include "planning/kept_data.hpp"
#include "planning/planner.hpp"
#include "planning/save_spread.hpp"
#include "stepping/step_work.hpp"

namespace millrace::inline planning {
namespace {

constexpr double kProcessBytes = 60e6;  // worker and solver, without their arrays

Index whole_bytes(double bytes) {
  constexpr double kMoreThanAnyDisk = 1e18;
  return static_cast<Index>(std::min(bytes, kMoreThanAnyDisk));
}

// The fragments on each disk, over the size of a shard. Those of a smaller job in a large cluster
// lie largely on other workers.
double fragment_share(const Layout& layout) {
  return copies_among(std::max<Index>(layout.ranks(), 11)) - 1;
}

double seconds_of(const StepWork& work, const MachineFigures& machine) {
  return work.arithmetic_seconds / machine.arithmetic_speed +
         work.bytes / machine.network_bytes_per_second + work.messages * machine.message_seconds +
         work.exchanges * machine.exchange_seconds;
}

// Once the windows are full. Ranks keep them by height.
double statistics_bytes(const Case& settings, const Layout& layout) {
  Index values = 0;
  const Ambient ambient(settings);
  for (const StatisticKind& kind : kStatisticKinds)
    for (const StatisticArray& array : arrays_of(kind, ambient.settings()))
      values += array.heights.size() * most_slots(kind) * kind.width(ambient.settings());
  double own = static_cast<double>(values) /
               static_cast<double>(std::min(layout.ranks(), settings.grid.ny()));
  for (Index number = 0; number < std::ssize(local_averages_of(settings)); ++number)
    own += static_cast<double>(LocalShape(settings, number).most_values_of_rank(layout));
  return sizeof(double) * own;
}

}  // namespace

double slowest_machine_factor(Index workers) {
  constexpr double kPower = 0.213;  // fitted to jobs on 16 and on 960 shared machines
  constexpr double kMostUnaffected = 4.3;
  return std::pow(std::max(workers / kMostUnaffected, 1.0), kPower);
}

double seconds_per_step(const Case& settings, const Layout& layout, const MachineFigures& machine) {
  return seconds_of(step_work(settings, layout), machine);
}

Estimate estimate(const Case& settings, const Layout& layout, const MachineFigures& machine) {
  const StepWork work = step_work(settings, layout);
  const double statistics = statistics_bytes(settings, layout);
  const Box block = layout.block(Rank(0), settings.grid);
  const RecordingWork recording = recording_work(settings, block);
  Estimate most{.memory_bytes = whole_bytes(work.memory_bytes + statistics +
                                            recording.memory_bytes + kProcessBytes),
                .state_bytes = whole_bytes(work.state_bytes + statistics),
                .bytes_per_step = static_cast<Index>(work.bytes),
                .messages_per_step = static_cast<Index>(work.messages),
                .seconds_per_step = seconds_of(work, machine)};
  const double sent = layout.ranks() > 1 ? fragment_share(layout) * most.state_bytes : 0;
  const double kept = kept_bytes_of_rank(settings, layout, most.state_bytes, most.seconds_per_step);
  most.save_disk_bytes = whole_bytes((1 + fragment_share(layout)) * most.state_bytes);
  most.disk_bytes = whole_bytes(2.0 * most.save_disk_bytes + kept / kKeptShareOfDisk);
  most.seconds_per_last_save = std::max(sent / machine.network_bytes_per_second,
                                        (sent + most.state_bytes) / machine.disk_bytes_per_second);
  most.seconds_per_save =
      std::max(most.seconds_per_last_save,
               save_spread_seconds(most.state_bytes, sent, most.seconds_per_step));
  return most;
}

}  // namespace millrace::inline planning
