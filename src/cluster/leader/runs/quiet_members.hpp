// Replacing a member that has vanished without a word, sooner than its links or its heartbeats
// alone would allow. journal/silent-losses.md has the reasoning.
//
// It takes two signs: a peer has not heard the member's solver, and the leader has not heard its
// worker. A leader that is busy or cut off gives only the second, and a bad link only the first.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// A freeze of 5 s must lose no step.
inline constexpr double kLostAfterQuietSeconds = 5.5;

// Takes in which peers one rank does not hear.
void take_quiet_peers(Job& job, const AttemptReport& report);

// Has spares fetch the shards of quiet members. Returns one that is to be given up, if any is.
Worker* watch_quiet_members(Cluster& cluster, const Job& job);

}  // namespace millrace::leader
