// The cost model: prices the busiest rank's work with the machine's figures.
#include <algorithm>
#include <cmath>

#include "planning/kept_data.hpp"
#include "planning/planner.hpp"
#include "planning/save_spread.hpp"
#include "planning/step_work.hpp"

namespace millrace::inline planning {
namespace {

constexpr double kProcessBytes = 60e6;   // worker and solver, without their arrays
constexpr double kFragmentShare = 1.25;  // 8 + 2 fragments
constexpr double kMoreThanAnyDisk = 1e18;

double seconds_of(const Work& work, const MachineFigures& machine) {
  return work.arithmetic_seconds / machine.arithmetic_speed +
         work.bytes / machine.network_bytes_per_second + work.messages * machine.message_seconds;
}

}  // namespace

double slowest_machine_factor(Index workers) {
  constexpr double kPerDoubling = 0.112;  // fitted to jobs on 16 and on 48 shared machines
  constexpr double kMostUnaffected = 3;
  return 1 + kPerDoubling * std::max(std::log2(workers / kMostUnaffected), 0.0);
}

Estimate estimate(const Case& settings, const Layout& layout, const MachineFigures& machine) {
  const Index saved_arrays = layout.scheme == Scheme::rk3 ? 4 : 5;
  const std::vector<Work> all = StepModel(settings, layout).of(layout);
  Estimate most;
  const auto raise = [](auto& largest, double value) {
    largest = std::max<double>(largest, value);
  };
  for (Rank rank; rank.value < layout.ranks(); ++rank) {
    const Work& work = all[rank.value];
    raise(most.seconds_per_step,
          seconds_of(work, machine) + work.exchanges * machine.exchange_seconds);
    raise(most.bytes_per_step, work.bytes);
    raise(most.messages_per_step, work.messages);
    raise(most.memory_bytes, work.memory_bytes + kProcessBytes);
    raise(most.state_bytes,
          saved_arrays * Index{sizeof(double)} * layout.block(rank, settings.grid.nx).size());
  }
  const double sent = layout.ranks() > 1 ? kFragmentShare * most.state_bytes : 0;
  const double kept = kept_bytes_of_rank(settings, layout, most.state_bytes, most.seconds_per_step);
  const double two_saves = 2 * (1 + kFragmentShare) * most.state_bytes;
  most.disk_bytes = std::min(two_saves + kept / kKeptShareOfDisk, kMoreThanAnyDisk);
  most.seconds_per_last_save = std::max(sent / machine.network_bytes_per_second,
                                        (sent + most.state_bytes) / machine.disk_bytes_per_second);
  most.seconds_per_save =
      std::max(most.seconds_per_last_save,
               save_spread_seconds(most.state_bytes, sent, most.seconds_per_step));
  return most;
}

}  // namespace millrace::inline planning
