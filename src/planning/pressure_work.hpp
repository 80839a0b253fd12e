// The cost model's knowledge of the pressure methods.
#pragma once

#include "grid/layout.hpp"
#include "planning/work.hpp"

namespace millrace::inline planning {

// For any cuts with the shape and method of one layout. It refers to the grid.
class SolveModel {
 public:
  SolveModel(const Grid& grid, const Layout& layout, Routing routing);

  // One solve on a block. Its memory is what it needs beyond the field.
  Work of(Range heights, Index width) const;

 private:
  // These two count into `work`, and return the nanoseconds a point.
  double surface(double n, double m, double ends, Work& work) const;
  double transposes(double n, double m, double ends, Work& work) const;
  void add_round_trip(Work& work, Index members, double bytes, double chunks) const;
  double imbalance(Index members) const;
  double count_far_share() const;

  const Grid& grid_;
  Layout layout_;
  Routing routing_;
  Index bundles_;
  double line_bytes_;
  double x_nanoseconds_;
  double z_nanoseconds_;
  double far_share_;
};

}  // namespace millrace::inline planning
