// While a job computes a lost save again, it has two sets of snapshots and records for those steps.
// The old ones stay whole until it has caught up, in case their machines return. Its record then
// says which set is superseded, in the same write that chooses the other, and that is let go.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// The least that is shown for the output that counts, after a step.
Protection protection_of_output(const Cluster& cluster, const Job& job, Step after);
// The same for the output that goes with the lost save.
Protection protection_of_lost_output(const Cluster& cluster, const Job& job);

// Whether the records that go with the lost save can be read, and are as safe as any that have been
// made in their place.
bool can_spare_remade_records(const Cluster& cluster, const Job& job);

// The less of what is shown for a dataset and of what the workers that are up give it.
Protection present_protection(const Cluster& cluster, const Dataset& dataset);

// Lets go of what cannot be read of that output, since a break has given up its steps.
void give_up_lost_output(Cluster& cluster, const Job& job);

// To be called every second or so. It empties Progress::superseded once that has been done.
void let_superseded_output_go(Cluster& cluster, Job& job);

}  // namespace millrace::leader
