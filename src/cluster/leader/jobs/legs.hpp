// A job that goes back to a fallback computes its steps again leg by leg, each with the layout,
// build and [output] that it first had. So it gets the very same bits, snapshots and records.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// Makes a leg of the steps that have been shown since the last one. The job has had an attempt.
void close_leg(Job& job);

// Lets go of the rows and legs since a fallback that is too far behind. Going back to it is then a
// break.
void move_horizon(Cluster& cluster, Job& job);

// As a trial's first save commits: its steps no longer have the author that showed them.
void keep_trial(Job& job);

// The leg of the job's next step, if that is in one.
const Leg* leg_ahead(const Job& job);

// Of the steps that were shown after a save, in order. Nothing unless all are known.
std::optional<std::vector<Author>> authors_after(const Job& job, Step save);

// Whether a single attempt could record all that those steps did, as a trial must.
bool can_be_tried(const Job& job, Step save);

}  // namespace millrace::leader
