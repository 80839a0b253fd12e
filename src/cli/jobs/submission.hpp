// Handing a case, and its initial field, to a cluster.
#pragma once

#include "cli/jobs/case_input.hpp"
#include "cluster/client/client.hpp"

namespace millrace::inline cli {

std::string new_request_id();

// The body that `submit` and `amend` share.
Json case_request(const CaseInput& input);

// Throws BadInput if the case starts from a file that cannot be used.
void check_initial_file(const CaseInput& input);

// Gives the job's id. The same `request_id` gives the same job.
std::string submit_case(Client& client, const CaseInput& input, const std::string& request_id);

}  // namespace millrace::inline cli
