// Keeps a job's next attempt from the machines whose numbers are in question.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Whether the job's next attempt should do without that worker, if it can.
bool is_suspect(const Job& job, const NodeName& name, bool was_in_last_attempt);
// Trades ranks within the next attempt's crew, so that no suspect has the same pencil again.
void move_suspect_pencils(const Job& job, std::vector<Worker*>& ranked);

}  // namespace millrace::leader
