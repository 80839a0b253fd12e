// Tells a laminar flow that repeats with the case's cycle from a turbulent one.
#pragma once

#include "analysis/statistics/windows.hpp"

namespace millrace::inline analysis {

// With fewer, a laminar flow that follows its forcing could pass for a turbulent one.
Index windows_to_tell_repetition(const Case& settings);

// Whether a positive number with those means in the windows has come to do so. Each is over
// `area` of the walls, and lasts `turnovers`.
bool repeats_with_cycle(const Case& settings, std::span<const Window> windows,
                        std::span<const double> means, double area, double turnovers);
// Whether what does not repeat in it is too little to prove eddies, either early or late in the
// span. Without a cycle, only a slow trend counts as repeating.
bool may_repeat_with_cycle(const Case& settings, std::span<const Window> windows,
                           std::span<const double> means, double area, double turnovers);

}  // namespace millrace::inline analysis
