// Which millrace this is.
#pragma once

#include <string>

namespace millrace::inline base {

std::string version();

// The version and a hash of the binary. Results are repeatable to the bit within one build.
const std::string& build_id();

}  // namespace millrace::inline base
