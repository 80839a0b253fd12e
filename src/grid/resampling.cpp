#include "grid/resampling.hpp"

#include <cmath>

namespace millrace::inline grid {
namespace {

// A cubic reaches two cells, and staggering and rounding add one.
constexpr Index kReach = 3;

std::vector<Range> source_ranges(PeriodicAxis from, PeriodicAxis to, Range cells, bool is_exact) {
  if (from.cells == to.cells && copies_to_fill(from, to) == 1) return {cells};
  const auto source = [&](Index cell) {
    return static_cast<Index>(position_in_source(from, to, static_cast<double>(cell), is_exact));
  };
  const Range nodes{source(cells.begin) - kReach, source(cells.end) + kReach};
  if (nodes.size() >= from.cells) return {{0, from.cells}};
  return periodic_images(nodes, from.cells);
}

}  // namespace

double copies_to_fill(PeriodicAxis from, PeriodicAxis to) {
  return std::max(1.0, std::round(to.length / from.length));
}

double copies_along_x(const Grid& from, const Grid& to) {
  return copies_to_fill({from.nx, from.lx}, {to.nx, to.lx});
}

double position_in_source(PeriodicAxis from, PeriodicAxis to, double position, bool is_exact) {
  const double copies = copies_to_fill(from, to);
  if (is_exact)
    return position * (copies * static_cast<double>(from.cells) / static_cast<double>(to.cells));
  const double warp = copies > 1 ? 0.1 : 0;
  const double along = position / static_cast<double>(to.cells);
  return (along + warp * along * (1 - along)) * copies * static_cast<double>(from.cells);
}

std::vector<Range> periodic_images(Range cells, Index period) {
  std::vector<Range> images;
  for (Index cell = cells.begin; cell < cells.end; cell += images.back().size()) {
    const Index image = wrap(cell, period);
    images.push_back({image, std::min(image + cells.end - cell, period)});
  }
  return images;
}

std::vector<Box> source_cells(const Grid& from, const Grid& to, const Box& block,
                              ExactRepeats exact) {
  std::vector<Box> boxes;
  for (const Range z : source_ranges({from.nz, from.lz}, {to.nz, to.lz}, block.z, exact.z))
    for (const Range x : source_ranges({from.nx, from.lx}, {to.nx, to.lx}, block.x, exact.x))
      boxes.push_back({{0, from.ny()}, z, x});
  return boxes;
}

}  // namespace millrace::inline grid
