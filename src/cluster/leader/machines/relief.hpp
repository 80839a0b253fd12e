// Deciding what to do about the machines that hold a job back.
#pragma once

#include "cluster/leader/jobs/attempts.hpp"

namespace millrace::leader {

struct Relief {
  Crew crew;
  std::string cause;  // with the evidence
};

// The job's crew with `spares` in the ranks of its worst stragglers. With no spare, a smaller crew
// without the machines that have stayed very slow, if that is clearly faster. The caller must carry
// it out.
std::optional<Relief> plan_relief(Cluster& cluster, Job& job, std::span<Worker* const> spares);

}  // namespace millrace::leader
