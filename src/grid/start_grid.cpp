#include "grid/start_grid.hpp"

#include <array>
#include <cmath>
#include <map>

#include "base/error.hpp"
#include "grid/resampling.hpp"

namespace millrace::inline grid {

void settle_walls(Grid& grid, bool may_be_open) {
  if (!(grid.lx > 0 && grid.lz > 0 && std::isfinite(grid.lx + grid.lz)))
    fail<BadInput>("its coordinates in x and z must rise, so that lx and lz are positive");
  std::vector<double>& faces = grid.y_faces;
  const double top = may_be_open && faces.back() < 0.5 ? 0 : 1;
  if (!(std::abs(faces.front() + 1) < kPositionRounding &&
        std::abs(faces.back() - top) < kPositionRounding))
    fail<BadInput>("its faces run from y = {} to {}, but the walls are at -1 and {}", faces.front(),
                   faces.back(), may_be_open ? 0 : 1);
  faces.front() = -1;
  faces.back() = top;
  for (Index j = 0; j < grid.ny(); ++j)
    if (!(grid.dy(j) > 0))
      fail<BadInput>("its faces in y must rise, but {} is followed by {}", faces[j], faces[j + 1]);
}

// With more copies, a position in them is no longer known to a small part of a cell.
void require_fillable(const Grid& from, const Grid& to) {
  constexpr double kMostCopies = 1e6;
  if (!(copies_along_x(from, to) <= kMostCopies &&
        copies_to_fill({from.nz, from.lz}, {to.nz, to.lz}) <= kMostCopies))
    fail<BadInput>(
        "a start's box of {:g} by {:g} would be repeated over {:.0f} times to fill {:g} by {:g}",
        from.lx, from.lz, kMostCopies, to.lx, to.lz);
}

// The number of boxes over a cell is the sum of the signs of the corners that precede it. So it is
// the same for the boxes as for the whole only if all their corners cancel.
bool is_tiling(std::span<const Box> boxes, const Box& whole) {
  std::map<std::array<Index, 3>, Index> corners;
  const auto add = [&](const Box& box, Index sign) {
    for (const Index y : {box.y.begin, box.y.end})
      for (const Index z : {box.z.begin, box.z.end})
        for (const Index x : {box.x.begin, box.x.end}) {
          const bool is_odd = ((y == box.y.end) != (z == box.z.end)) != (x == box.x.end);
          corners[{y, z, x}] += is_odd ? -sign : sign;
        }
  };
  add(whole, -1);
  for (const Box& box : boxes) {
    if (box.empty()) return false;
    add(box, 1);
  }
  return std::ranges::all_of(corners, [](const auto& corner) { return corner.second == 0; });
}

}  // namespace millrace::inline grid
