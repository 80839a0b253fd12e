// Which of a job's datasets are lost, and the next attempt on the way to making them again.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// The last save and the output that cannot be read, and follow the job's earliest source or are
// in its kept copy, by step.
// Nothing while that is not known of them all.
std::optional<std::vector<const Dataset*>> lost_datasets_of(const Cluster& cluster, const Job& job);

inline constexpr Index kAnyFailures = std::numeric_limits<Index>::max();

// The latest of the job's saves before `step`, or its start, that can be read and is not older than
// its earliest source. It may be one that only the kept copy has, unless its fetches have failed
// more often than that.
std::optional<SavePoint> latest_source(const Cluster& cluster, const Job& job, Step step,
                                       Index most_failures = kAnyFailures);

struct Plan {
  SavePoint source;
  Case settings;  // with the step at which the attempt saves and ends
  RebuildTask task;
  bool awaits_fetch = false;  // of `source`, from the kept copy; no attempt can be made of it yet
};

// For the earliest of `lost` that the healthy workers could make again. Failing that, why not, as a
// clause. `checkpoint` is a rebuild's own latest save.
std::variant<Plan, std::string> plan_rebuild(const Cluster& cluster, const Job& job,
                                             std::span<const Dataset* const> lost,
                                             const std::optional<SavePoint>& checkpoint);

// What the job needs, and has a fallback or a kept copy for, whether or not it is lost.
std::vector<const Dataset*> recoverable_datasets_of(const Cluster& cluster, const Job& job);

}  // namespace millrace::leader
