// What the leader notes when a target fails it.
#pragma once

#include <algorithm>
#include <cmath>

#include "cluster/leader/state/cluster.hpp"
#include "cluster/leader/state/events.hpp"

namespace millrace::leader {

// Only the first failure of a series goes into the job's log.
inline void note_failure(Cluster& cluster, Job& job, Keeping::Tries& tries, std::string trouble) {
  constexpr double kLongestWaitSeconds = 120;
  if (tries.failures == 0) tell(cluster, job, "data", "trouble with its kept copy: " + trouble);
  tries.trouble = std::move(trouble);
  tries.next_at = cluster.now + std::min({std::exp2(static_cast<double>(tries.failures++)),
                                          kLongestWaitSeconds, cluster.ledger.keep->every});
}

inline void note_damage(Cluster& cluster, Job& job, const std::string& place, const DatasetId& id,
                        const std::string& what) {
  job.keeping.unsound.emplace(place, id);
  job.keeping.unread.erase({place, id});
  job.keeping.damage_at = cluster.now;
  job.keeping.damage = fmt::format("in {}, {}", place, what);
  tell(cluster, job, "data", "its kept copy is damaged: " + job.keeping.damage);
}

inline void note_unread(Cluster& cluster, Job& job, const Keeping::Kept& kept,
                        const std::string& why) {
  if (job.keeping.unread.empty())
    tell(cluster, job, "data", "trouble with reading its kept copy back: " + why);
  job.keeping.unread[kept] = why;
}

}  // namespace millrace::leader
