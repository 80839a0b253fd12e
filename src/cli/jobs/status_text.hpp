// The API's views of jobs, nodes and users, as tables and phrases.
#pragma once

#include "cli/text.hpp"

namespace millrace::inline cli {

std::string state_text(const Json& status);  // with the reason, if there is one
std::string percent_text(const Json& status);
std::string straggler_text(const Json& straggler);
// Lines about a finished job: what its averages are worth, and whether that ended it.
std::string verdict_text(const Json& status);

TextTable status_table(const Json& status);
TextTable queue_table(const Json& jobs);
TextTable nodes_table(const Json& nodes);
TextTable kept_table(const Json& jobs);
TextTable usage_table(const Json& users);

}  // namespace millrace::inline cli
