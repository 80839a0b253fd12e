// How often a job saves, from what its saves cost and how often failures take its unsaved steps.
// journal/save-interval.md has the reasoning.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Counts the time for which jobs have been at risk.
void watch_for_failures(Cluster& cluster, double seconds);
// Call it before the attempt ends.
void count_failure(Cluster& cluster, Job& job);
// Call it at an attempt's first row.
void count_from_first_row(const Cluster& cluster, Job& job);
// Returns false if the job has that timing already.
bool take_timing(Job& job, const SaveTiming& timing);

// Of stepping, as a job that has had an attempt can expect them.
double seconds_between_failures(const Cluster& cluster, const Job& job);

// For pencils of so many points, whose last few saves took `timings`.
double save_interval(std::span<const SaveTiming> timings, Index points, double between_failures);
// Nothing if its case sets the schedule.
std::optional<double> save_interval(const Cluster& cluster, const Job& job);

// Decides which live jobs' saves go at full speed.
void choose_pace_of_saves(Cluster& cluster);

}  // namespace millrace::leader
