// What goes with each of the saves that a job keeps, and how safe that is.
//
// A job that has gone back has some output twice. Snapshots of one step are interchangeable.
// Records are cut at each save, so each save point has a whole set of its own, and those of the
// last save count.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// Null for a built-in start, or if the manifest is lost.
const Dataset* dataset_of(const Cluster& cluster, const Job& job, const SavePoint& point);

// A built-in start cannot be lost, so it counts as the safest that a save could be.
Protection protection_of(const Cluster& cluster, const Job& job, const SavePoint& point,
                         std::span<const StorageNode> nodes);
bool is_readable_on(const Cluster& cluster, const Job& job, const SavePoint& point,
                    std::span<const StorageNode> nodes);
// Whether it could be read if every listed worker were up, for all that is known.
bool may_return(const Cluster& cluster, const Job& job, const SavePoint& point);

// By what was last shown of it. A dataset that is new has only just been written.
bool is_unreadable(const Dataset& dataset);

// A job's snapshots and records, with those that are twice there and those not yet durable.
std::vector<const Dataset*> all_output(const Cluster& cluster, const Job& job, DatasetKind kind);
// The committed ones that users are given, by step.
std::vector<DatasetId> counted_output(const Cluster& cluster, const Job& job, DatasetKind kind);
// Whether it is a snapshot or records, and others count in its place.
bool is_spare_output(const Cluster& cluster, const Dataset& dataset);

// The job's saves that other jobs may have to begin at.
std::vector<const Dataset*> starts_of_others(const Cluster& cluster, const Job& job);
// A readable save of the same step that the job keeps, or null.
const Dataset* replacement_for(const Cluster& cluster, const Job& job, const Dataset& start);

// All that users would need if the job went on from that point, and that it could compute again:
// records, the safest snapshot of each step, and the starts of other jobs.
std::vector<const Dataset*> output_with(const Cluster& cluster, const Job& job,
                                        const SavePoint& point);

std::string name_of(const SavePoint& point);

}  // namespace millrace::leader
