// Which of the saves that a job keeps it goes on from. If its last save or some output is lost, it
// goes back to a fallback and computes them again, as it does any steps that were shown but not
// saved. If they return, it goes forward. Neither deletes anything: the save that it leaves becomes
// a fallback.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// To be called every second or so.
void choose_save(Cluster& cluster, Job& job);

// Whether it has gone back, and has yet to compute steps that were shown as saved.
bool has_lost_steps(const Progress& progress);

// Or has given them up, and can still make a later save.
bool awaits_lost_save(const Progress& progress);

// After each change of the job's last save.
void note_catching_up(Job& job);

// Where its next attempt must save and stop, if that begins in a leg.
std::optional<Step> end_of_replay(const Cluster& cluster, const Job& job);
// The same for a trial, if earlier ones like it have given the rows up to `agreed`.
std::optional<Step> end_of_next_trial(const Cluster& cluster, const Job& job, Step agreed);

// How much may be kept of a trial that has given the rows up to `agreed`. A save with other bits
// ends the chance to repeat the later steps exactly. So it is all or nothing, until a user gives
// those up. Then it is as far as the last step of which something was saved and is lost.
std::optional<Step> last_step_to_keep(const Cluster& cluster, const Job& job, Step agreed);

// Throws Rejection while the job's latest save is being computed again, so that nobody is given an
// older one.
void require_latest_save(const Cluster& cluster, const Job& job);

// A sentence for a job that has a fallback, or has gone back to one.
std::optional<std::string> fallback_warning(const Cluster& cluster, const Job& job);

}  // namespace millrace::leader
