// The table [inflow]: a strip of the box, the *fringe*, in which the flow is blended into another.
// So what leaves the box does not come back. docs/accuracy/equations.md states the method, and
// journal/inflow.md the choices behind it. Other modules ask case/ambient.hpp.
#pragma once

#include <map>

#include "case/key.hpp"
#include "case/terms/traits.hpp"

namespace millrace::inline cases {

class Fringe {
 public:
  enum class Kind { none, precursor, mean };
  using Span = std::array<double, 2>;  // from and to, in the walls' frame

  struct Settings {
    Kind kind = Kind::none;
    std::optional<Span> x, z;
    std::optional<StartKind> profile;       // the start whose profile the kind `mean` takes
    std::map<std::string, double> scalars;  // the values of those that do not follow the inflow's
    bool operator==(const Settings&) const = default;
  };

  // The fastest plane of the inflow keeps e to minus this of a difference, as it crosses.
  static constexpr double kDampingAcross = 8;

  static const Settings& of(const Case& settings) { return settings.own.of<Settings>(); }
  static bool acts(const Case& settings) { return of(settings).kind != Kind::none; }
  static terms::Traits traits(const Case& settings);
  // Of the flow past the fringe, at its greatest.
  static double expected_speed(const Case& settings);

  // scalars_key, with its member `inflow`.
  static Key key_of_scalars();
  // It comes before [flow], whose speeds depend on it.
  static KeyTable keys();
  // It has no keys, and comes last: it refuses what cannot go with a fringe.
  static KeyTable checks();
};

MILLRACE_HAS_JSON(Fringe::Kind);

}  // namespace millrace::inline cases
