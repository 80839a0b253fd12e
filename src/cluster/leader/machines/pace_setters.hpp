// Shared machines are often half again as slow for a minute or more, and the slowest sets the pace.
// They are not faulty, but a takeover changes no bit and costs only seconds, so spares relieve them
// whenever the job's recent steps say that it would pay.
#pragma once

#include "cluster/leader/machines/relief.hpp"

namespace millrace::leader {

// Adds to the job's recent busy times. Call it about once a second, while every rank has one.
void sample_pace(Cluster& cluster, Job& job);

// The job's crew with the best of `spares` in place of those that have lately set its pace. The
// caller must carry it out, and only by a takeover.
std::optional<Relief> relieve_pace_setters(Cluster& cluster, Job& job,
                                           std::span<Worker* const> spares);

}  // namespace millrace::leader
