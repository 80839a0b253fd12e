// Closing the findings that did not repeat, and striking the machines that made them.
#pragma once

#include <functional>

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// A row lags its step, so one cause may show a little earlier or later from one attempt to the
// next.
inline constexpr Index kLagSteps = 2;

// As Finding::recipe, for the job's latest attempt.
std::uint64_t recipe_of(const Job& job);
// With those that have given their ranks away since the last save.
Suspects whole_crew(const Job& job);
void convict(Cluster& cluster, Job& job, const Suspects& suspects, Attempt attempt, Step step,
             const std::string& proof);
// Those that `are_over` did not repeat. With another recipe, they need not have.
void close_findings(Cluster& cluster, Job& job,
                    const std::function<bool(const Finding&)>& are_over);
// Closes the findings that the live attempt has got past, and strikes their suspects.
void close_passed_findings(Cluster& cluster, Job& job);
// The same for an attempt that is about to end. It also remembers who showed its steps.
void note_end_of_attempt(Cluster& cluster, Job& job);

}  // namespace millrace::leader
