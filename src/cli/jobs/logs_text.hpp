// A job's events, and the breakdown of its step, for people.
#pragma once

#include "base/json_fwd.hpp"

namespace millrace::inline cli {

void print_logs(const Json& logs);

}  // namespace millrace::inline cli
