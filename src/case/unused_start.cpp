#include "case/unused_start.hpp"

#include <fmt/ranges.h>

#include "case/case.hpp"

namespace millrace::inline cases {

std::vector<std::string> unused_arrays(const std::vector<std::string>& names) {
  constexpr Index kMostNamed = 8;
  if (names.empty()) return {};
  const Index named = std::min(std::ssize(names), kMostNamed);
  return {fmt::format("The case has no scalar for its {:.40}{}, which {} left out",
                      fmt::join(names.begin(), names.begin() + named, ", "),
                      named < std::ssize(names) ? " and more" : "", named == 1 ? "is" : "are")};
}

std::vector<std::string> buried_flow(const Relief& own, const Case& settings) {
  if (!relief_of(settings).exists() || relief_of(settings) == own) return {};
  return {"Any flow within the case's solid ground is stopped"};
}

}  // namespace millrace::inline cases
