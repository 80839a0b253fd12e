// A job's records in a pack. They are as the leader stores them, so later releases can read them.
#pragma once

#include "cluster/leader/state/fields.hpp"

namespace millrace::leader {

// Throws BadInput if the job could not go on from them.
Json records_to_pack(const Job& job);

// The job as it was at the pack's step, with nothing that belonged to its old cluster, and without
// its data. A client sent the records, so this throws BadInput unless they are safe to act on.
JobRecord record_in_pack(const Cluster& cluster, const Request& request);

}  // namespace millrace::leader
