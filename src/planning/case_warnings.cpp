// What a case may do that its author did not mean.
#include "case/idle_keys.hpp"
#include "planning/planner.hpp"

namespace millrace::inline planning {

std::vector<std::string> case_warnings(const Case& settings) {
  std::vector<std::string> warnings = resolution_warnings(settings);
  std::ranges::move(late_table_warnings(settings), std::back_inserter(warnings));
  return warnings;
}

}  // namespace millrace::inline planning
