// The saves and the output that a job keeps, and how safe they are.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Null for a built-in start, or if the manifest is lost.
const Dataset* dataset_of(const Cluster& cluster, const Job& job, const SavePoint& point);

// A built-in start cannot be lost, so it counts as the safest that a save could be.
Protection protection_of(const Cluster& cluster, const Job& job, const SavePoint& point,
                         std::span<const StorageNode> nodes);

// By what was last shown of it. A dataset that is new has only just been written.
bool is_unreadable(const Dataset& dataset);

// The job's snapshots and records, with those not yet durable, and its saves that other jobs may
// have to begin at. By step, and the records of a step before its save.
std::vector<const Dataset*> output_of(const Cluster& cluster, const Job& job);

std::string name_of(const SavePoint& point);

}  // namespace millrace::leader
