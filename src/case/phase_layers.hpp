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

// Each has the sign and the units of its own case's flow.
StokesLayer layer_of_walls(const Case& settings, double time);
StokesLayer layer_of_pulsation(const Case& settings, double time);

// The same sine, on the same kind of drive.
bool share_pulsation(const Case& parent, const Case& child);

}  // namespace millrace::inline cases
