// Handing a case, and its initial field, to a cluster.
#pragma once

#include "cli/jobs/case_input.hpp"
#include "cluster/client/client.hpp"
#include "files/import/start_field.hpp"

namespace millrace::inline cli {

std::string new_request_id();

// The body that `submit` and `amend` share.
Json case_request(const CaseInput& input);

// The case's initial file, if it starts from one. Throws BadInput.
std::optional<StartField> open_initial_file(const CaseInput& input);

// Gives the job's id. The same `request_id` gives the same job. `field` is from open_initial_file.
std::string submit_case(Client& client, const CaseInput& input,
                        const std::optional<StartField>& field, const std::string& request_id);

}  // namespace millrace::inline cli
