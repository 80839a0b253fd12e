// The few cells of a plane in which a local term acts.
#pragma once

#include <array>
#include <cmath>

#include "grid/grid.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline cases::terms {

struct Reach {
  // Along one axis of the grid.
  struct Side {
    // Of all that lies within `half` of `centre`, which counts from the grid's first face.
    static Side around(double centre, double half, double spacing, Index count) {
      const double lowest = std::floor((centre - half) / spacing);
      const Index begin = wrap(static_cast<Index>(lowest), count);
      return {{begin, begin + static_cast<Index>((centre + half) / spacing - lowest) + 1},
              lowest * spacing - centre};
    }

    // Calls body(part, first) with each part of `window` that a periodic image of the cells covers,
    // and the first cell of that image.
    void for_each_image(Range window, Index count, const auto& body) const {
      Index first = cells.begin;
      while (first - count + cells.size() > window.begin) first -= count;
      for (; first < window.end; first += count)
        if (const Range part = window.intersect({first, first + cells.size()}); !part.empty())
          body(part, first);
    }

    Range cells;        // they begin within the grid, and may go on beyond its end
    double offset = 0;  // of the first one's lower face, from the centre
  };

  Side x, z;
};

template <class Plane>
inline constexpr bool kIsLocal = requires(const Plane& plane) {
  plane.reach;
};

// As for_each_force, within one image of the reach, whose first cell is (first_k, first_i).
template <class Plane>
void for_each_force_in(const Plane& plane, const Grid& grid, int field, Range rows, Range columns,
                       Index first_k, Index first_i, const auto& body) {
  constexpr Index kRun = 16;
  const double dx = grid.dx(), dz = grid.dz(), weight = plane.weight(field);
  const double first_x = plane.reach.x.offset + (field == kU ? 0 : dx / 2);
  const double first_z = plane.reach.z.offset + (field == kW ? 0 : dz / 2);
  for (Index i = columns.begin; i < columns.end; i += kRun) {
    const Index count = std::min(kRun, columns.end - i);
    std::array<double, kRun> along;
    bool is_known = false;  // whether `along` serves the next row
    for (Index k = rows.begin; k < rows.end; ++k) {
      const double z = first_z + static_cast<double>(k - first_k) * dz;
      const double strength = weight * plane.across(z);
      if (strength == 0) continue;
      for (Index n = 0; n < count && !is_known; ++n)
        along[n] =
            plane.along(first_x + static_cast<double>(i + n - first_i) * dx + plane.shear * z);
      is_known = plane.shear == 0;
      for (Index n = 0; n < count; ++n) body(k, i + n, strength * along[n]);
    }
  }
}

// Calls body(k, i, force) with a local part's force on one field, for each cell that it reaches
// among those rows and columns of the grid. They may include ghosts.
template <class Plane>
void for_each_force(const Plane& plane, const Grid& grid, int field, Range rows, Range columns,
                    const auto& body) {
  if (plane.weight(field) == 0) return;
  plane.reach.z.for_each_image(rows, grid.nz, [&](Range some_rows, Index first_k) {
    plane.reach.x.for_each_image(columns, grid.nx, [&](Range cells, Index first_i) {
      for_each_force_in(plane, grid, field, some_rows, cells, first_k, first_i, body);
    });
  });
}

// A *gauge* is a weighted sum of the velocity in the walls' frame over a small volume, on which a
// force depends. It is read after each step.
struct Reading {
  double at(double later) const { return value + slope * (later - time); }

  double time = 0;
  double value = 0;
  double slope = 0;  // over the last step
};

}  // namespace millrace::inline cases::terms
