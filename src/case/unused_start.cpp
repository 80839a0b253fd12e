#include "case/unused_start.hpp"

#include <fmt/ranges.h>

#include "case/ambient.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"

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

std::vector<std::string> unmatched_precursor(bool is_stored, const Case& settings) {
  if (is_stored == (flows_stepped(settings) > 1)) return {};
  if (is_stored) return {"Its precursor is left out"};
  std::string text = "It holds no precursor, so that starts from it too, with any wakes in it";
  for (const ScalarSettings& scalar : settings.scalars)
    if (is_plume(scalar, settings)) text += fmt::format(", but without its {}", scalar.name);
  return {text};
}

bool is_plume(const ScalarSettings& scalar, const Case& settings) {
  return terms::mapped_sources(settings, scalar).greatest > 0 && scalar.source == 0 &&
         scalar.fluxes == decltype(scalar.fluxes){} && span_of_given_values(scalar) == 0;
}

}  // namespace millrace::inline cases
