// Where a job's periodic drives and its moving grid stand at time 0. A start from an earlier flow
// inherits these, so that its field need not be changed to suit them.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// In radians. Each is added to the 2 pi t / period of its drive.
struct Phases {
  std::optional<double> pulsation;
  std::optional<double> oscillation;
  bool operator==(const Phases&) const = default;
};

struct Inheritance {
  Phases phases;
  double first_x = 0;  // where the first cell begins, in the walls' frame; 0 on a grid at rest
  bool operator==(const Inheritance&) const = default;
};

MILLRACE_HAS_JSON(Phases);
MILLRACE_HAS_JSON(Inheritance);

// Case::own holds it.
struct Origins {
  Phases given;  // by the case's keys
  Inheritance inherited;
  bool operator==(const Origins&) const = default;
};

inline const Origins& origins_of(const Case& settings) { return settings.own.of<Origins>(); }

// The one that is given, or else the one inherited, or else 0.
double pulsation_phase(const Case& settings);
double oscillation_phase(const Case& settings);

// Where the grid's first cell begins at `time`, in the walls' frame.
double first_x_at(const Case& settings, double time);

// Throws BadInput if it cannot be that case's.
void inherit(const Inheritance& inheritance, Case& settings);

}  // namespace millrace::inline cases
