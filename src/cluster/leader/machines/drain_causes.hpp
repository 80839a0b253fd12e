// Why a worker is drained.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// It stays drained until each cause has ended.
void begin_drain(Cluster& cluster, Worker& worker, DrainCause cause);
void end_drain(Cluster& cluster, Worker& worker, DrainCause cause);
// Takes in whether it has been told to end. For an ephemeral worker that is a drain.
void take_notice(Cluster& cluster, Worker& worker, bool is_leaving);

}  // namespace millrace::leader
