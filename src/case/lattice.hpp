// The points of a box, or of a plane. They stand still in the walls' frame.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// Along one axis: the centres of evenly spaced cells, or a plane's position across it.
struct LatticeAxis {
  Index first = 0;  // the cell that holds the first point
  Index stride = 1;
  Index count = 0;
  std::optional<double> position;

  Index cell(Index point) const { return first + point * stride; }
  Range points() const { return {0, count}; }
  Range points_in(Range cells) const;
};

struct Lattice {
  Lattice(const PlaneSettings& plane, const Grid& grid);

  Index size() const { return x.count * y.count * z.count; }

  LatticeAxis x, y, z;
};

}  // namespace millrace::inline cases
