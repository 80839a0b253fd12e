// Sums and maxima over a tile's own cells. Each kernel fills one entry for each group of rows.
#pragma once

#include "grid/gap.hpp"
#include "kernels/flow/sheet.hpp"

namespace millrace::inline kernels {

// What a row of diagnostics is made of. Each cell counts by the height of its control volume.
struct CellMeasures {
  double departure = 0;          // of u from its mean
  double squared_departure = 0;  // of all three components from their plane means
  double squared_gradient = 0;   // all nine derivatives; in y, those on the cell's lower face
  double squared_v = 0;
  double largest_divergence = 0;  // in magnitude
  double largest_squared_gradient = 0;

  void add(const CellMeasures& more) {
    departure += more.departure;
    squared_departure += more.squared_departure;
    squared_gradient += more.squared_gradient;
    squared_v += more.squared_v;
    largest_divergence = std::max(largest_divergence, more.largest_divergence);
    largest_squared_gradient = std::max(largest_squared_gradient, more.largest_squared_gradient);
  }
};

// The mean velocity of a plane, and of its neighbours.
struct MeansAround {
  Horizontal below, here, above;
};

// Reads one cell each way. A face on a wall has only half its gap in the fluid, and the last plane
// also counts the shear on the wall above it.
template <class Real>
void measure_plane(const Stencil<Real>& velocity, const MeansAround& means, const Spacing& spacing,
                   bool on_lower_wall, bool on_upper_wall, Patch own, CellMeasures* groups);

// Sums of squares, over all three components. Each cell counts by the height of its control volume.
struct CellBends {
  double of_velocity = 0;
  double of_pressure = 0;  // the bend that the pressure's change alone would give the velocity

  void add(const CellBends& more) {
    of_velocity += more.of_velocity;
    of_pressure += more.of_pressure;
  }
};

// The pressures are read one cell back each way. Their bend is `scale` times the gradient of their
// difference. The gaps count from the patch's first cell.
template <class Real>
void sum_bends(const BendSheets<Real>& velocity, Horizontal of_mean,
               const PressurePlanes<Real>& pressures, double scale, const Spacing& spacing,
               Patch own, const Gaps& gaps, CellBends* groups);

// Sums the divergence times the velocity at the cells' centres: the momentum that advection makes
// out of nothing while the velocity has a divergence.
template <class Real>
void sum_drift(const Stencil<Real>& velocity, Horizontal mean, const Spacing& spacing, Patch own,
               Horizontal* groups);

}  // namespace millrace::inline kernels
