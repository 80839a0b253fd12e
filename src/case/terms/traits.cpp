#include "case/terms/traits.hpp"

#include "base/each_kind.hpp"
#include "case/fringe.hpp"
#include "case/terms/terms.hpp"
#include "case/walls/conditions.hpp"

namespace millrace::inline cases::terms {
namespace {

void for_each_acting(const Case& settings, const auto& body) {
  const auto if_acts = [&]<class Kind>() {
    if (Kind::acts(settings)) body.template operator()<Kind>();
  };
  for_each_kind<Term>(if_acts);
  for_each_kind<WallCondition>(if_acts);
  if_acts.template operator()<Drives>();
  if_acts.template operator()<Fringe>();
}

}  // namespace

Traits traits_of(const Case& settings) {
  Traits all = Traits::of_nothing();
  for_each_acting(settings, [&]<class Kind>() {
    const Traits own = Kind::traits(settings);
    all.mirrors &= own.mirrors;
    all.no_cross_flow &= own.no_cross_flow;
    all.stress_along_x &= own.stress_along_x;
    all.steady_mean &= own.steady_mean;
    all.smooth &= own.smooth;
    for (Index n = 0; n < kMostScalars; ++n) all.odd_scalars[n] |= own.odd_scalars[n];
    all.pulls_wall |= own.pulls_wall;
    all.takes_momentum |= own.takes_momentum;
    all.is_local |= own.is_local;
    all.tied_in_x |= own.tied_in_x;
    all.tied_in_z |= own.tied_in_z;
  });
  return all;
}

Limits limits_of(const Case& settings) {
  Limits all;
  for_each_acting(settings, [&]<class Kind>() {
    if constexpr (requires { Kind::limits(settings); }) {
      const Limits own = Kind::limits(settings);
      all.frequency += own.frequency;
      all.expected_frequency += own.expected_frequency;
      all.drive_frequency = std::max(all.drive_frequency, own.drive_frequency);
      all.damping += own.damping;
      all.drag += own.drag;
    }
  });
  return all;
}

std::vector<std::string_view> budget_names(const Case& settings) {
  std::vector<std::string_view> names;
  for_each_kind<Term>([&]<class Kind>() {
    if constexpr (requires { Kind::kBudget; }) {
      if (!Kind::acts(settings)) return;
      names.resize(std::max(std::ssize(names), Kind::kBudget.place + 1));
      names[Kind::kBudget.place] = Kind::kBudget.name;
    }
  });
  return names;
}

}  // namespace millrace::inline cases::terms
