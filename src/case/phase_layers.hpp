// The parts of a flow that follow the phase of oscillating walls or of a pulsation. A branch begins
// at phase 0, so its parent's are exchanged for its own.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// The laminar w over walls on which w = amplitude sin(phase - wavenumber x). Or else, for a
// pulsation, the laminar u whose bulk velocity is amplitude sin(phase).
struct StokesLayer {
  double amplitude = 0;
  double phase = 0;
  double frequency_over_viscosity = 0;
  double wavenumber = 0;
  double drift = 0;  // what each unit of the stored mean u takes from that ratio
  bool is_pulsation = false;
  bool operator==(const StokesLayer&) const = default;
};

// Under a pulsating gradient, friction decides the swing, and no case foretells that well. So a
// field comes with what takes its planes' means back to those of its latest step at phase 0.
struct WayBack {
  double time = 0;               // of that step
  std::vector<InPlane> changes;  // empty if there is none
};

MILLRACE_HAS_JSON(WayBack);

// Each has the sign and the units of its own case's flow.
StokesLayer layer_of_walls(const Case& settings, double time);
StokesLayer layer_of_pulsation(const Case& settings, double time);

// The same sine, on the same kind of drive.
bool share_pulsation(const Case& parent, const Case& child);

}  // namespace millrace::inline cases
