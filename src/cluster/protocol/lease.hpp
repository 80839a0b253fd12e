// A worker that has nothing new to state renews a *lease* in place of a heartbeat. That has only
// the figures that drift all the time.
#pragma once

#include <array>

#include "cluster/protocol/heartbeat.hpp"

namespace millrace::inline protocol {

// As in SolverStatus.
struct RankFigures {
  Rank rank;
  Step step;
  double busy_seconds_per_step = 0;
  double send_seconds_per_step = 0;
  std::vector<std::array<float, 2>> phases;  // working and waiting

  void apply_to(SolverStatus& status) const;
};

struct Lease {
  Index free_disk_bytes = 0;
  std::optional<Index> stored_disk_bytes;
  std::vector<RankFigures> ranks;
  Floor floor;
};

Lease lease_of(const Heartbeat& heartbeat);

// A checksum of all that its lease leaves out. Nothing if it has anything that the leader must hear
// again until it is settled.
std::optional<std::uint64_t> steady_state_of(const Heartbeat& heartbeat);

}  // namespace millrace::inline protocol
