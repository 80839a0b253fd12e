// Walls that oscillate as a whole drive a Stokes layer, which has no mean over a period. Samples
// never cover the period quite evenly, and what is left of the layer in their mean can outweigh the
// steady flow's stress many times. The mean of their phases tells how much is left.
#pragma once

#include <complex>
#include <vector>

#include "case/case.hpp"

namespace millrace::inline analysis {

// exp(i phase), or a mean of those. The walls' w is their amplitude times its imaginary part.
using Phasor = std::complex<double>;

// A wave that travels along the walls has no mean over a plane, and does not count.
bool walls_swing(const Case& settings);
// A case's *cycle* is the swing of its walls, or else the pulsation of its drive. It may have none.
std::optional<double> period_of_cycle(const Case& settings);
Phasor phase_of_cycle(const Case& settings, double time);
// That of the cycle, or else of a wave on the walls; and then any other. Each is 0 if there is
// none.
std::array<double, 2> forcing_periods(const Case& settings);

// All its values are 0 unless the walls swing.
class Swing {
 public:
  explicit Swing(const Case& settings);

  // The oscillation's part in the mean of w, over samples with that mean phase.
  double on_walls(Phasor phase) const { return amplitude_ * phase.imag(); }
  double at_height(Index j, Phasor phase) const { return (phase * layer_[j]).imag(); }

  // For samples whose phases were not kept. Summed over the heights, this is a mean phase that
  // gives the walls the w to which the mean profile leads.
  Phasor part_of_lost_phase(Index j, double mean_w) const;

 private:
  double amplitude_ = 0;
  double steady_w_;            // of the lower wall
  double reach_ = 0;           // from the lowest centre to the wall, over that to the next centre
  std::vector<Phasor> layer_;  // the laminar flow on the grid, at the phase 0
};

}  // namespace millrace::inline analysis
