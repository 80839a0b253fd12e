// Which attempt a worker belongs to, or is entering or leaving by a takeover.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Adds `rank` to what `worker` holds in the attempt `id`.
void claim(Worker& worker, const AttemptId& id, Rank rank);
// The live job that `worker` has a rank in, or null.
Job* job_of(Cluster& cluster, const Worker& worker);

// Null unless the attempt is live.
const PlannedTakeover* plan_in(const JobRecord& record);
// Whether `member` is the present process of `worker`.
bool is_member(const Member& member, const Worker& worker);
// Takes over the plan, if any, that an earlier leader left in the record of a live attempt.
void adopt_takeover(Cluster& cluster, Job& job);
// Whether `worker` is coming into an attempt, or leaving one, by a takeover that is not yet over.
bool is_in_takeover(const Cluster& cluster, const Worker& worker);
// Tells those that a takeover in the job's durable record, or in `before`, concerns.
void order_takeover(Cluster& cluster, const Job& job, const JobRecord& before);

}  // namespace millrace::leader
