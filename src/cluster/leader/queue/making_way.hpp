// Stopping running jobs for one that has the better right to their workers.
#pragma once

#include <functional>

#include "cluster/leader/queue/round.hpp"

namespace millrace::leader {

// The crew that `job` would have from `workers`, and from those of `stopped` once they have gone.
// They free their memory, but not their disks.
std::optional<Crew> crew_without(Round& round, Job& job, Index least, Workers workers,
                                 std::span<Job* const> stopped);

// Stops as few as it can of the running jobs that `owe` it their workers, and none unless that lets
// `job` start. `open` are the workers that it could have now. Returns how many jobs it has stopped,
// or nothing if `job` will not soon have `least` workers.
std::optional<Index> make_way(Round& round, Job& job, Index least, Workers open,
                              const std::function<bool(const Job&)>& owe);

// Likewise, if the jobs that have grown while others waited also go back to their former size.
std::optional<Index> take_back_growth(Round& round, Job& job, Index least, Workers open,
                                      const std::function<bool(const Job&)>& owe);

// For a job that has just lost machines. Returns whether it should wait for spares that it has
// lent.
bool recall_spares(Round& round, Job& job, Index least, const Workers& open);
// Stops jobs that have borrowed from a running one, until its reserve will be whole again. One with
// more workers than it has spares is stopped only for a rank that needs one now.
void refill_reserve(Round& round, Job& job);

}  // namespace millrace::leader
