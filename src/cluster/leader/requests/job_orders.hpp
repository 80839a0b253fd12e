// A user's orders to a job that exists: pause, resume, amend and the like.
#pragma once

#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

bool is_job_order(const std::string& action);

// Once, however many tries of the request arrive.
void carry_out(Cluster& cluster, Job& job, const Request& request);

// Changes with any change to the job's case.
std::string edition_of(const JobSpec& spec);

}  // namespace millrace::leader
