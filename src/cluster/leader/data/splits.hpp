// Restored records may name planes and probes that have since been joined, and deleted. The workers
// then *split* the joined dataset: they write each such part again, under its own id and only if it
// has its old checksums. So all else sees the datasets that it knows, and no step after the save.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// For the next few seconds, clients do better to wait than to read the job's records.
void note_splitting(Cluster& cluster, const JobId& job);

void tell_of_rejoining(Cluster& cluster, const DatasetId& joined);

void tend_splits(Cluster& cluster);

}  // namespace millrace::leader
