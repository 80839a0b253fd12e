// What a job keeps besides its last save, and when that goes. There is one rule: a save stays, as a
// *fallback*, until a later save, and all the output on the way to that, are
// as safe as it has been.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// On each worker, for a job that has had an attempt.
Index disk_bytes_of_a_save(Cluster& cluster, const Job& job);

// Whether a new save with the job's present placements would survive less than its last one does.
bool would_weaken(const Cluster& cluster, const Job& job);

// Makes a save that has just been added to the datasets the job's last.
void advance_save(Cluster& cluster, Job& job, const DatasetId& save, const Row& row);

// For a job whose save has found no room. It was admitted with room for two. So a fallback is
// deleted from the disks that lack room, but only from those that the last save covers. One that is
// only the way to lost output, which there is no room to compute, goes after a long wait.
void make_room_for_saves(Cluster& cluster, Job& job);

// Whether the job's later data is as safe as the fallback in all but racks beyond the first.
bool is_only_for_further_racks(const Cluster& cluster, const Job& job, const SavePoint& fallback);
// The job's goal stays, and its events say what has gone.
void give_up_for_room(Cluster& cluster, Job& job, const SavePoint& fallback);

// Lets go of what has become needless. To be called every second or so.
void tend_fallbacks(Cluster& cluster, Job& job);

// Another job that may have to begin at a save of this one, for whose sake it keeps a fallback.
std::optional<JobId> relies_on_fallbacks_of(const Cluster& cluster, const Job& job);

// Whether some save has been safer than the other listed workers could make the next. It could give
// way to a weaker one if this worker left the list. `best` is the goal with it.
bool keeps_up_what_is_asked(const Cluster& cluster, const Worker& worker, const Protection& best);

// Whether the dataset's job has an earlier save or start that the workers which are up can read, or
// which has such a fallback itself.
bool has_fallback(const Cluster& cluster, const DatasetId& id);

}  // namespace millrace::leader
