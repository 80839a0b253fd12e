// Whether a job is still the flow that a client once read.
#pragma once

#include "base/json_fwd.hpp"
#include "base/numbers.hpp"

namespace millrace::inline protocol {

// Whether `history`, as in a job's status, has the attempt of that date, and no later one went back
// before `step`. A restored job may use an attempt's number again, but not its date.
bool has_gone_on_from(const Json& history, const Json& attempt_date, Step step);

}  // namespace millrace::inline protocol
