// What follows when a step that was shown cannot be computed again.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Lets a trial go past the saves that it would wait for. It is then repeated once it has passed.
void watch_trial(Cluster& cluster, Job& job);
// Ends the attempt, whose `step` is not the one that was shown.
void depart_from_log(Cluster& cluster, Job& job, Step step);
// Gives up the unsaved steps as soon as they prove impossible to compute again.
void allow_new_realisation(Cluster& cluster, Job& job);

}  // namespace millrace::leader
