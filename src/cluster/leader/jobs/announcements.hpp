// Ends, failures and pauses of jobs that the administrator's hook has yet to be told of.
#pragma once

#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// For a record that is about to replace `before`, so that the two commit together. The steady
// `date` numbers the event, so that no two of a job have the same number.
void note_event(JobRecord& record, const Progress& before, double date);

// For a job whose records are about to be erased. The ledger must commit with the erasure.
void keep_unannounced(Ledger& ledger, const Job& job, double date);

// The oldest durable one of a deleted job, or else of the job that has fewest, so that one
// with many holds up no other.
std::optional<Announcement> next_announcement(const Cluster& cluster);

void mark_announced(Cluster& cluster, const JobId& id, Index number);

}  // namespace millrace::leader
