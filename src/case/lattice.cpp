#include "case/lattice.hpp"

namespace millrace::inline cases {
namespace {

// A centre that is written as the end of a range is in it, however the two were rounded.
constexpr double kSlackInCells = 1e-6;

LatticeAxis axis_of(const PlaneSettings& plane, std::size_t axis, Index cells, const auto& face) {
  // The count of cells that pass the test, which come first.
  const auto count_leading = [&](const auto& passes) {
    Range open{0, cells};
    while (!open.empty()) {
      const Index middle = (open.begin + open.end) / 2;
      open = passes(face(middle), face(middle + 1)) ? Range{middle + 1, open.end}
                                                    : Range{open.begin, middle};
    }
    return open.begin;
  };
  if (plane.normal == std::string_view(&"xyz"[axis], 1)) {
    const Index below = count_leading([&](double, double high) { return high <= plane.position; });
    return {std::min(below, cells - 1), 1, 1, plane.position};
  }
  const auto centres_below = [&](double limit, double slack) {
    return count_leading(
        [&](double low, double high) { return (low + high) / 2 < limit + slack * (high - low); });
  };
  Range chosen{0, cells};
  if (const auto& range = plane.ranges[axis])
    chosen = {centres_below(range->front(), -kSlackInCells),
              centres_below(range->back(), kSlackInCells)};
  return {chosen.begin, plane.stride[axis], ceil_div(chosen.size(), plane.stride[axis])};
}

}  // namespace

Range LatticeAxis::points_in(Range cells) const {
  const auto before = [&](Index end) {
    return std::min(ceil_div(std::max<Index>(end - first, 0), stride), count);
  };
  return {before(cells.begin), before(cells.end)};
}

Lattice::Lattice(const PlaneSettings& plane, const Grid& grid)
    : x(axis_of(plane, 0, grid.nx, [&](Index i) { return static_cast<double>(i) * grid.dx(); })),
      y(axis_of(plane, 1, grid.ny(), [&](Index j) { return grid.y_faces[j]; })),
      z(axis_of(plane, 2, grid.nz, [&](Index k) { return static_cast<double>(k) * grid.dz(); })) {}

}  // namespace millrace::inline cases
