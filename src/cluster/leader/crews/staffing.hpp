// Choosing a layout for a job, and a worker for each of its ranks.
#pragma once

#include "cluster/leader/data/room.hpp"
#include "cluster/leader/machines/rule.hpp"

namespace millrace::leader {

struct Crew {
  Layout layout;
  std::vector<Worker*> workers;  // by rank
  bool only_catches_up = false;  // it stops as soon as every step shown is saved
};

// For the job's next attempt: sound workers before others, and of those its former members first.
void sort_best_first(const Cluster& cluster, const Job& job, std::vector<Worker*>& candidates);
// A newcomer gets the rank whose shard it has fetched. The others get the first that are left.
std::map<Rank, Worker*> pair_with_newcomers(const Job& job, std::span<const Rank> vacant,
                                            std::span<Worker* const> newcomers);
// The first `count` candidates that have room, or fewer.
std::vector<Worker*> take_with_room(std::span<Worker* const> candidates, Index count,
                                    const Estimate& need, Room& room);

// The planner's layout for `count` workers, or the job's last one if that has as many.
const Layout* layout_for(const Cluster& cluster, Job& job, Index count);

// The best crew of `least` to `full_count` workers from `candidates`, which share one arithmetic
// and have the memory. Former members keep their ranks. With `as_if_alone`, other jobs' memory and
// stored data do not count.
std::optional<Crew> choose_crew(Cluster& cluster, Job& job, std::vector<Worker*> candidates,
                                Index least, bool as_if_alone = false);

std::optional<Crew> choose_crew(Cluster& cluster, Job& job, std::vector<Worker*> candidates,
                                Index least, const Room& room);

struct Offer {
  Worker* worker = nullptr;
  Opening opening;
};

// The best `most` places on `hosts` for further ranks, beside those in `table`, the quickest first.
// Each takes its `room`.
std::vector<Offer> offers_of(const Cluster& cluster, std::span<Worker* const> table,
                             std::span<Worker* const> hosts, Room& room, const Estimate& need,
                             Index most);

// A crew for `layout` on as many of `candidates` as it can use, and no fewer than the job allows.
// If they are fewer than its ranks, the quickest that have the room take several.
std::optional<Crew> crew_sharing(const Cluster& cluster, const Job& job, const Layout& layout,
                                 std::vector<Worker*> candidates, Room room);

// The workers that `job` has when it lacks none: those that it wants, less any that it is faster
// without.
Index full_count(const Job& job);

CrewPlan plan_of(const Crew& crew);
// Nothing unless all its machines are among `candidates`.
std::optional<Crew> crew_as_planned(const Job& job, const CrewPlan& plan,
                                    std::span<Worker* const> candidates);

// Keeps other jobs off its workers, while the job stops at a save.
void reserve(const Cluster& cluster, const Job& job, const Crew& crew);

// Whether it keeps a solver ready for the job.
bool stands_by(const Cluster& cluster, const Worker& worker, const Job& job);

// How many idle workers a job on `ranks` should have at hand.
Index spares_wanted(Index ranks);

// How many of its wanted workers a new job does not step on: so that the cluster has spares for it,
// and because a count with more factors is faster.
Index left_over_by(const Cluster& cluster, const JobSpec& spec);

// How many workers `job` would get if it had the cluster to itself; 0 if it could not run.
Index capacity_for(Cluster& cluster, Job& job);

// What a job with no capacity needs, and what there is.
std::string shortfall(Cluster& cluster, Job& job);

// Why `least` of the `free` workers make no crew for it.
std::string what_it_waits_for(const Cluster& cluster, const Job& job, std::vector<Worker*> free,
                              Index least);

}  // namespace millrace::leader
