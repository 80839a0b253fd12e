#include "case/relief.hpp"

#include <cmath>
#include <numbers>
#include <numeric>

#include "base/json.hpp"
#include "base/portable_math.hpp"

namespace millrace::inline cases {
namespace {

constexpr double kRounding = 1e-9;  // a point on a cube's side is inside it

// Along one axis, from the nearest side. It is negative between the cubes.
double depth_in_cube(double place, double spacing, double side) {
  return side / 2 - std::abs(std::remainder(place - side / 2, spacing));
}

// The values stand at the cells' centres.
double between_centres(const CellMap& map, double cells_in_x, double cells_in_z) {
  const double x = std::floor(cells_in_x - 0.5), z = std::floor(cells_in_z - 0.5);
  const auto in_row = [&](Index ahead) {
    const Index k = static_cast<Index>(z) + ahead, i = static_cast<Index>(x);
    return std::lerp(double{map.at(0, k, i)}, double{map.at(0, k, i + 1)}, cells_in_x - 0.5 - x);
  };
  return std::lerp(in_row(0), in_row(1), cells_in_z - 0.5 - z);
}

// That of the highest block which has the place in it, or on a side.
double on_blocks(const CellMap& map, double cells_in_x, double cells_in_z) {
  const auto cell = [](double place) { return static_cast<Index>(std::floor(place)); };
  float highest = 0;
  for (const double z : {cells_in_z - kRounding, cells_in_z + kRounding})
    for (const double x : {cells_in_x - kRounding, cells_in_x + kRounding})
      highest = std::max(highest, map.at(0, cell(z), cell(x)));
  return highest;
}

}  // namespace

using Shape = Relief::Shape;
MILLRACE_JSON_ENUM(Shape, {Relief::Shape::sinusoid, "sinusoid"}, {Relief::Shape::cubes, "cubes"},
                   {Relief::Shape::riblets, "riblets"})
// Its two switches are settings of their own, which need a later version.
MILLRACE_JSON(Relief, map, shape, spacing, crest, mean_height, mean_deviation, mean_slope)

double Relief::height_at(const Grid& grid, double x, double z) const {
  if (map) return (has_blocks ? on_blocks : between_centres)(*map, x / grid.dx(), z / grid.dz());
  const auto share = [&](double place, double length) -> double {
    if (length == 0) return 1;
    if (shape == Shape::sinusoid) return portable::cos(2 * std::numbers::pi * place / length);
    if (shape == Shape::riblets) return 1 - 2 * std::abs(std::remainder(place, length)) / length;
    return depth_in_cube(place, length, crest) >= -kRounding ? 1 : 0;
  };
  const double product = share(x, spacing[0]) * share(z, spacing[1]);
  return crest * (shape == Shape::sinusoid ? (1 + product) / 2 : product);
}

double Relief::cover_of_cubes(const Grid& grid, double x, double z) const {
  const auto cover = [&](double place, double length, double cell) {
    return length == 0 ? 1 : std::clamp(0.5 + depth_in_cube(place, length, crest) / cell, 0.0, 1.0);
  };
  return cover(x, spacing[0], grid.dx()) * cover(z, spacing[1], grid.dz());
}

Box Relief::period(const Grid& grid) const {
  if (map) return map->period();
  const auto cells_in = [](Index cells, double length, double each) {
    return Range{0, each == 0 ? 1 : cells / std::gcd(cells, Index{std::lround(length / each)})};
  };
  return {{0, 1}, cells_in(grid.nz, grid.lz, spacing[1]), cells_in(grid.nx, grid.lx, spacing[0])};
}

// Beyond a map's window the height is 0.
void Relief::survey(const Grid& grid) {
  const Box all = period(grid);
  Box part = map ? map->window() : all;
  part.x.end = std::min(part.x.end + 1, part.x.begin + all.x.size());
  const auto count = static_cast<double>(all.size());
  const auto at_centre = [&](Index k, Index i) {
    const double x = (static_cast<double>(i) + 0.5) * grid.dx(),
                 z = (static_cast<double>(k) + 0.5) * grid.dz();
    if (has_cubes()) return crest * cover_of_cubes(grid, x, z);
    return map ? map->at(0, k, i) : height_at(grid, x, z);
  };
  std::vector<double> heights;
  mean_height = mean_slope = 0;
  for (Index k = part.z.begin; k < part.z.end; ++k) {
    double before = at_centre(k, part.x.begin - 1);
    for (Index i = part.x.begin; i < part.x.end; ++i) {
      const double height = heights.emplace_back(at_centre(k, i));
      mean_height += height / count;
      mean_slope += std::abs(height - before) / (count * grid.dx());
      before = height;
    }
  }
  mean_deviation = 0;
  for (const double height : heights)
    mean_deviation += 2 * std::max(height - mean_height, 0.0) / count;
}

}  // namespace millrace::inline cases
