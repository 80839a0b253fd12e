// A weaker save never costs a safer one. Until a job's last save is fully protected, an earlier
// one is kept as its *fallback*. If the weak save is lost meanwhile, the job
// computes it again from the fallback, as it does any steps that were shown but not saved.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// Whether a new save with the job's present placements would survive less than its last one does.
bool would_weaken(const Cluster& cluster, const Job& job);

// Makes a save that has just been added to the datasets the job's last.
void advance_save(Cluster& cluster, Job& job, const SavePoint& save);

// For a job whose save has found no room. It was admitted with room for two, and a fallback that
// only workers which are down make the safer must not stop all its saves.
void make_room_for_saves(Cluster& cluster, Job& job);

// Lets a fallback go once it is needless, or goes back to it. To be called every second or so.
void tend_fallback(Cluster& cluster, Job& job);

// Whether the dataset's job has an earlier save that the workers which are up can read.
bool has_fallback(const Cluster& cluster, const DatasetId& id);

// Throws Rejection while the job's latest save is being computed again, so that nobody is given an
// older one.
void require_latest_save(const Job& job);

// A sentence for a job that has a fallback, or has gone back to it.
std::optional<std::string> fallback_warning(const Job& job);

}  // namespace millrace::leader
