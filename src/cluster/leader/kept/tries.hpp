// When to try a target again.
#pragma once

#include <algorithm>
#include <cmath>

#include "cluster/leader/state/cluster.hpp"
#include "cluster/leader/state/events.hpp"

namespace millrace::leader {

// Only the first failure of a series goes into the job's log.
inline void note_failure(Cluster& cluster, Job& job, Keeping::Tries& tries, std::string trouble) {
  constexpr double kLongestWaitSeconds = 120;
  if (tries.failures == 0) tell(cluster, job, "save", "trouble with its kept copy: " + trouble);
  tries.trouble = std::move(trouble);
  tries.next_at = cluster.now + std::min({std::exp2(static_cast<double>(tries.failures++)),
                                          kLongestWaitSeconds, cluster.ledger.keep->every});
}

}  // namespace millrace::leader
