// A named result, and the coordinates along which it runs.
#pragma once

#include <cmath>
#include <string>
#include <vector>

#include "case/case.hpp"

namespace millrace::inline analysis {

// A wall unit, in powers of the friction velocity and of the viscous length, and of one scalar's
// flux through the walls over the friction velocity.
struct Dimension {
  int velocity = 0;
  int length = 0;
  int scalar = 0;
  Index which_scalar = 0;
};

enum class Abscissa {
  y,        // the cells' centres
  lower_y,  // those up to the channel's middle
  spectra_y,
  wall_y,      // the walls that have friction
  boundary_y,  // the bottom and the top
  kx,
  kz,
  kx_band,  // each band's mean wavenumber
  kz_band,
  rx,  // separations
  rz,
  deviation,  // from the mean, in standard deviations
  stress,
};

struct Coordinate {
  std::string name;
  Dimension dimension;
  std::vector<double> values;
  bool is_height = false;  // in wall units it counts from level_of_ground
};

Coordinate coordinate_of(Abscissa abscissa, const Case& settings);

struct Quantity {
  std::string name;  // as in "uu" or "budgets/uu/production"
  Dimension dimension;
  std::vector<double> values;  // the last abscissa runs fastest
  std::vector<Abscissa> abscissae{Abscissa::y};
  // One standard error. It is NaN while unknown, and empty for a quantity that never has one.
  std::vector<double> errors;
  // The sign that it takes in a mirror between the walls, or 0 if it is not to be folded.
  double mirror = 1;
  bool is_angle = false;  // in degrees
  // Those of its ratio to its wall unit, which is itself an average. Empty while unknown.
  std::vector<double> errors_in_wall_units;
  // Sentences for users. Each is empty unless those numbers are withheld, and so are NaN.
  std::string_view why_no_values, why_no_errors;
};

inline double within_half_turn(double degrees) { return std::remainder(degrees, 360); }

// Null if there is none.
const Quantity* find_quantity(const std::vector<Quantity>& quantities, std::string_view name);

// For a channel whose halves are alike. Adds "folded/NAME" for each quantity that runs over every
// height: the mean of the lower half and of the upper's mirror image.
void add_folded(const Case& settings, std::vector<Quantity>& quantities);

}  // namespace millrace::inline analysis
