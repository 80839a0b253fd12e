#include "cluster/protocol/lease.hpp"

#include <algorithm>

#include "cluster/protocol/flat.hpp"

namespace millrace::inline protocol {
namespace {

bool is_quiet(const AttemptReport& report) {
  return report.rank != Rank(0) && report.shards.empty() && report.status.save_error.empty() &&
         report.status.phase <= SolverPhase::stepping;
}

}  // namespace

void RankFigures::apply_to(SolverStatus& status) const {
  status.step = step;
  status.busy_seconds_per_step = busy_seconds_per_step;
  status.send_seconds_per_step = send_seconds_per_step;
  for (std::size_t place = 0; PhaseTime & phase : status.phases.all) {
    const auto [working, waiting] = place < phases.size() ? phases[place++] : std::array{0.F, 0.F};
    phase.working = working;
    phase.waiting = waiting;
  }
}

Lease lease_of(const Heartbeat& heartbeat) {
  Lease lease{heartbeat.free_disk_bytes, heartbeat.stored_disk_bytes, {}, heartbeat.floor};
  for (const AttemptReport& report : heartbeat.ranks) {
    const SolverStatus& status = report.status;
    RankFigures& figures = lease.ranks.emplace_back(RankFigures{
        report.rank, status.step, status.busy_seconds_per_step, status.send_seconds_per_step});
    for (const auto& [name, working, waiting] : status.phases.all)
      figures.phases.push_back({static_cast<float>(working), static_cast<float>(waiting)});
  }
  return lease;
}

std::optional<std::uint64_t> steady_state_of(const Heartbeat& heartbeat) {
  if (heartbeat.leaving || heartbeat.pace || !heartbeat.repairs.empty() ||
      !heartbeat.listings.empty() || !heartbeat.losses.empty() ||
      !std::ranges::all_of(heartbeat.ranks, is_quiet))
    return std::nullopt;
  Heartbeat steady = heartbeat;
  steady.free_disk_bytes = steady.floor.held = 0;
  steady.stored_disk_bytes.reset();
  steady.inventory.reset();
  steady.testimony.reset();  // within a term, it only repeats what the leader has said
  for (AttemptReport& report : steady.ranks) {
    report.seconds = report.status.seconds_per_step = 0;
    RankFigures{}.apply_to(report.status);
  }
  return checksum(flatten(steady));
}

}  // namespace millrace::inline protocol
