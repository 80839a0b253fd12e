// What the rest of the program may ask about a case's body forces, sources and conditions on
// the walls, without naming any.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "case/case.hpp"

namespace millrace::inline cases::terms {

// Each default is safe but for `pulls_wall` and `is_local`, which go with a term's formula. So a
// trait that is left out costs time or statistics, and never an answer.
struct Traits {
  static Traits of_nothing() { return of_uniform({true, true, true, true, true}); }
  // Of what is alike all along the walls, and takes no momentum that their stress does not count.
  static Traits of_uniform(Traits others) {
    others.takes_momentum = others.tied_in_x = others.tied_in_z = false;
    return others;
  }

  // It is its own image in the plane midway between the walls, if the `odd_scalars` are odd there.
  bool mirrors = false;
  bool no_cross_flow = false;   // it drives no mean flow along z
  bool stress_along_x = false;  // it does not turn the walls' mean stress
  bool steady_mean = false;     // it does not keep the planes' means moving
  bool smooth = false;          // it makes no strong small eddies, which need finely rounded ghosts
  std::array<bool, kMostScalars> odd_scalars{};
  bool pulls_wall = false;     // a wall takes its reaction, which counts in that wall's stress
  bool takes_momentum = true;  // it pushes or drags the fluid, and no wall's stress counts that
  bool is_local = false;       // its mean force has sums of its own in the saved statistics
  // It varies along that axis in the walls' frame, and so ties the flow to its place.
  bool tied_in_x = true;
  bool tied_in_z = true;
};

// What a term asks of every step of a case.
struct Limits {
  double frequency = 0;           // the highest of its waves
  double expected_frequency = 0;  // a guess, for waves that each step measures in PlaneRates
  double drive_frequency = 0;     // with which it changes in time, as the computing frame sees it
  double damping = 0;             // the highest rate at which it damps
  double drag = 0;                // its highest force over the speed squared
};

// Of all that act in the case, together. Neither allocates.
Traits traits_of(const Case& settings);
Limits limits_of(const Case& settings);

// By the place of their sums in a saved row of statistics, the names of the case's forces in the
// budgets. A place whose force does not act has none, and the list ends with the last that does.
std::vector<std::string_view> budget_names(const Case& settings);

// False if nothing acts but on the planes' means.
inline bool has_forces(const Case& settings) { return !budget_names(settings).empty(); }

}  // namespace millrace::inline cases::terms
