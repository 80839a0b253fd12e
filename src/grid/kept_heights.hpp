// What belongs to a whole plane of the channel, such as its time averages, is kept by one rank. The
// heights are shared out along x, and each share again along z.
#pragma once

#include "grid/layout.hpp"

namespace millrace::inline grid {

// Those of all the ranks at this place in x.
inline Range heights_at_x_place(const Layout& layout, Index x_place, Index ny) {
  return Range{0, ny}.part(x_place, layout.in_x());
}

// It may be empty.
inline Range kept_heights(const Layout& layout, Rank rank, Index ny) {
  return heights_at_x_place(layout, layout.x_place(rank), ny)
      .part(layout.z_place(rank), layout.in_z());
}

inline Rank keeper_of_height(const Layout& layout, Index j, Index ny) {
  const auto part_that_holds = [j](Range whole, Index parts) {
    return ((j - whole.begin + 1) * parts - 1) / whole.size();
  };
  const Index x_place = part_that_holds({0, ny}, layout.in_x());
  return layout.rank(x_place,
                     part_that_holds(heights_at_x_place(layout, x_place, ny), layout.in_z()));
}

}  // namespace millrace::inline grid
