// Whether the workers' disks can take data that a client is about to send.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Of the plan's shards that have yet to arrive.
double bytes_to_come(const Cluster& cluster, const Manifest& plan);

// Throws Refused unless that many bytes fit with their fragments, beside the next save of each
// running job and whatever others are sending. The uploads of `owner` are a part of the `bytes`.
void require_room_for(const Cluster& cluster, double bytes, std::string_view what,
                      const JobId& owner = {});

}  // namespace millrace::leader
