// Reading a case file.
#pragma once

#include <string_view>

#include "case/case.hpp"

namespace millrace::inline cases {

inline constexpr Index kLargestCaseBytes = 1 << 20;
inline constexpr Index kMostWorkers = 100'000;

// Throws BadInput, with `file_name`, the line, the key and the remedy. Reads no other file.
Case parse_case(std::string_view text, std::string_view file_name);

// Sets the worker count as `--workers` does. Throws BadInput if it contradicts the layout.
void override_workers(Case& settings, Index workers);

// A job that has begun may change its end, [checkpoint], [output] and [resources]. Throws
// BadInput, naming the key, if `next` changes anything else.
void require_continuation(const Case& begun, const Case& next);

}  // namespace millrace::inline cases
