// Deciding when a job should move, so as to make the best of machines of unequal speed.
#pragma once

#include "cluster/leader/jobs/attempts.hpp"

namespace millrace::leader {

struct Move {
  Crew crew;
  std::string cause;  // with the evidence, and the gain expected
};

// Other machines, ranks or cuts that would surely pay for a restart, or the way back if the last
// move made the job slower. It takes at most `most` machines, from the job's own and `spares`. A
// pinned layout is kept. The caller must carry it out.
std::optional<Move> plan_move(Cluster& cluster, Job& job, std::span<Worker* const> spares,
                              Index most);

// Wall-clock seconds from `row` to the job's end, if its speed is known.
std::optional<double> seconds_left(const Job& job, const TimeSettings& end, const Row& row);

}  // namespace millrace::leader
