// What a job notes of its attempts, so that any stretch between its saves can be computed again.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// For an `attempt` that is about to begin at the job's last save. It also lets go of the recipes
// that no fallback or kept copy leads to.
void add_recipe(AttemptRecord& attempt, const Job& job, ShownSizes sizes);

// The steps that follow a save, as far as one attempt can repeat them.
struct Stretch {
  const Recipe* recipe = nullptr;
  Step until;  // where the next recipe or break begins, or else the job's last save
};
// Nothing if the job has no recipe for them.
std::optional<Stretch> stretch_after(const Job& job, Step save);

}  // namespace millrace::leader
