// Where the cells of one grid lie on another, when a field is carried between them.
#pragma once

#include <vector>

#include "grid/grid.hpp"

namespace millrace::inline grid {

struct PeriodicAxis {
  Index cells;
  double length;
};

// How often `from` is repeated to fill `to`.
double copies_to_fill(PeriodicAxis from, PeriodicAxis to);
double copies_along_x(const Grid& from, const Grid& to);

// Whether the copies along each axis are alike. Otherwise each is stretched differently, since
// identical ones would stay so for a long time.
struct ExactRepeats {
  bool x = false, z = false;
};

// `position` and the result are in cells from the axis's start. The result runs on through the
// copies.
double position_in_source(PeriodicAxis from, PeriodicAxis to, double position, bool is_exact);

// The runs of a periodic axis's own cells that `cells` covers, in order.
std::vector<Range> periodic_images(Range cells, Index period);

// All the cells of `from` that interpolating onto `block` of `to` can read.
std::vector<Box> source_cells(const Grid& from, const Grid& to, const Box& block,
                              ExactRepeats exact = {});

}  // namespace millrace::inline grid
