// Moving the ranks of a running job, as rule.hpp says: off machines that are drained, told to stop
// or slow, and apart again where they share one.
#pragma once

#include "cluster/leader/data/room.hpp"
#include "cluster/leader/jobs/attempts.hpp"

namespace millrace::leader {

void sort_quickest_first(const Cluster& cluster, std::vector<Worker*>& workers);

// Begins whatever move is due, and has the best spares get ready for the next. The `idle` workers
// come quickest first, and `room` is what every job's ranks leave.
void place_ranks(Cluster& cluster, Job& job, std::span<Worker* const> idle, Room room);

// Whether a member has been drained, or told to stop.
bool must_move(const Job& job);

// Whether more workers, which would save `share` of a step, are the best in sight. A job that has
// twice left slow machines within the hour stays as it is, since it would only shrink again.
bool may_grow(const Cluster& cluster, const Job& job, double share);

}  // namespace millrace::leader
