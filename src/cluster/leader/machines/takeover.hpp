// Giving ranks of a running attempt to spares, while the other ranks keep their processes and
// links.
//
// 1. Planned: each successor sets its solver up and connects, while the job steps on. The plan can
//    still be dropped at no cost.
// 2. Ordered, once all are ready: at rank 0's word every rank saves, and each successor takes its
//    rank's state straight from the old solver. Losing a successor now ends the attempt.
// 3. Done, once the successors step: they become members, and finish that save in place of the old.
#pragma once

#include "cluster/leader/jobs/attempts.hpp"

namespace millrace::leader {

// Returns false, and changes nothing, if the job could reach `crew` only by starting again.
bool plan_takeover(Cluster& cluster, Job& job, const Crew& crew, const std::string& cause);

// Takes over the plan, if any, that an earlier leader left in the record of a live attempt.
void adopt_takeover(Cluster& cluster, Job& job);

// Takes in the report of a worker that is no member.
void take_successor_report(Cluster& cluster, const Worker& worker, const AttemptReport& report);

// Moves the takeover on, drops it, or ends the attempt.
void watch_takeover(Cluster& cluster, Job& job);

// The rank that `worker` is to take over in `record`'s attempt.
std::optional<Rank> rank_promised(const JobRecord& record, const Worker& worker);

// Whether `worker` is coming into an attempt, or leaving one, by a takeover that is not yet over.
bool is_in_takeover(const Cluster& cluster, const Worker& worker);

// Tells those that a takeover in the job's durable record, or in `before`, concerns.
void order_takeover(Cluster& cluster, const Job& job, const JobRecord& before);

}  // namespace millrace::leader
