// What is deleted when a job lacks room on the disks, whoever it belongs to: first the copies that
// repairs have replaced, and then the fallbacks that are kept only for a further rack. After that,
// jobs wait.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// To be called for as long as the job waits. `fits` says whether it could go on, by the workers'
// free bytes. No fallback goes unless that would then be so.
void make_room(Cluster& cluster, const std::function<bool()>& fits);

}  // namespace millrace::leader
