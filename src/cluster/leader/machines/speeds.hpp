// Measuring how long each machine of a job is busy, and remembering its speed for later jobs.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// Evidence is weighed over the latest samples: this many, twice as many, and so on.
inline constexpr Index kFewestSamples = 6;
inline constexpr Index kMostSamples = 192;

// Adds a sample to Run::samples if one is due. Every rank must have reported a busy time.
void take_sample(Cluster& cluster, Job& job);

// Those that have been slow for longer than a save or a repair usually fills a link. None for
// a while after acting on that has gained little.
std::vector<Rank> ranks_with_slow_links(const Cluster& cluster, const Job& job);

// Sets what is remembered of the members' speeds from their `costs`, by rank.
void remember_speeds(Cluster& cluster, const Job& job, std::span<const double> costs);

// Relative to a typical machine; nothing if it has not been measured, or is due another try.
std::optional<double> known_speed(const Cluster& cluster, const Worker& worker);

// The cost that a machine of speed 1 would have among members with these `costs`.
double cost_of_unit_speed(const Cluster& cluster, const Job& job, std::span<const double> costs);

bool is_on_one_host(std::span<Worker* const> workers);

// Each rank's seconds for a second of its work in the model.
std::vector<double> costs_of(const Run& run, std::vector<double> busy);

}  // namespace millrace::leader
