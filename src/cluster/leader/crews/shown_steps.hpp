// The steps that users have been shown since a job's last save. Turbulence turns round-off into
// another flow within a few thousand steps, so they are sure to come out again only with the layout
// and arithmetic that made them. A job that has such steps, and must start again, in this order:
//
// 1. keeps its layout, with several ranks on some machines if need be, until it has caught up and
//    saved;
// 2. tries another build, or else another layout, and keeps nothing unless every row agrees with
//    the log;
// 3. waits for machines that can do the first, or for its user to allow a new realisation.
#pragma once

#include "cluster/leader/crews/staffing.hpp"
#include "cluster/leader/data/room.hpp"

namespace millrace::leader {

// Of its own size, by which a row from another layout or build may differ from the one shown.
inline constexpr double kRowTolerance = 1e-8;
inline constexpr double kMixedRowTolerance = 1e-4;

bool has_unsaved_steps(const Job& job);

// What computed those steps, or else what the last attempt used. For a rebuild, what is to.
Author author_of(const Job& job);

// Whether the last attempt had another layout or build than those steps, and none of its work has
// been kept yet.
bool is_on_trial(const Job& job);
// Whether it is on trial, and no attempt like it has yet given all the rows. It commits no save.
bool is_in_doubt(const Job& job);
// The last row that the trial, or an earlier one like it, has given. 0 unless it is on trial.
Step agreed_on_trial(const Job& job);
// Of the unsaved steps that were shown before the present lineage began.
ShownSizes sizes_to_repeat(const AttemptRecord& attempt, const Progress& progress, const Log& log);

// The crew to start with, given the one that the job would take if all its steps were saved.
// `candidates` are all the workers that it may use. Nothing if it has to wait for others.
std::optional<Crew> crew_for_shown_steps(Cluster& cluster, Job& job, Crew wanted,
                                         const std::vector<Worker*>& candidates, const Room& room);

// What a job whose trial has failed waits for. The `workers` that it could have are `how`, as "up".
std::string what_shown_steps_need(const Job& job, std::span<Worker* const> workers,
                                  std::string_view how);

// Why `job` could not go on even if it had every healthy machine, and what would cure that.
std::optional<std::string> why_stranded(Cluster& cluster, Job& job);

// Before [output] is changed: any steps that must be computed again still get the present one.
void keep_output_for_shown_steps(Job& job);

// Whether a recomputed row is the one in the log.
bool agrees_with_log(const Job& job, const Row& row);

// How far `record`'s attempt has logged or recomputed a log that ends at `end`.
Step computed(const JobRecord& record, Step end);

}  // namespace millrace::leader
