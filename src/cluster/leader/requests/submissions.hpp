// Admits new jobs.
#pragma once

#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Gives the body of the answer.
Json submit(Cluster& cluster, const Request& request);

// Throws Refused unless the healthy machines could hold `job` if it had them to itself.
void require_room(Cluster& cluster, Job& job);

// Throws Refused unless the user may have another job waiting or running, `behind` that many more.
void require_place_in_queue(const Cluster& cluster, const std::string& user, Index behind = 0);

// Sets the counts that follow from JobSpec::wanted.
void count_workers(const Cluster& cluster, JobSpec& spec);

}  // namespace millrace::leader
