#include "files/report/slices.hpp"

#include <cmath>

#include "analysis/variables.hpp"
#include "files/report/figures.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kMostColumns = 640;
constexpr Index kMostRows = 256;
constexpr Index kSideRows = 128;
constexpr Index kLongestLine = 4 * kMostColumns;  // that the side view reads

struct Picture {
  Index columns;
  double aspect;
  std::vector<double> values;  // row by row, from the top
};

std::vector<double> read_u(const StoredDataset& save, const Box& box) {
  std::vector<double> values(box.size());
  save.arrays->read("u", View::packed(values.data(), box));
  for (double& u : values) u += save.header.field.frame_velocity;
  return values;
}

// `up` runs from the picture's bottom to its top.
Json figure_of(const std::string& title, const Picture& picture, double length, const Json& up,
               const Units& units) {
  Json slice = shaded(picture.values, picture.columns, fmt::format("u ({})", units.velocity));
  slice["aspect"] = picture.aspect;
  return {{"title", title}, {"x", spanning("x / h", 0, length)}, {"y", up}, {"slice", slice}};
}

}  // namespace

Json side_view(const StoredDataset& save, const Units& units) {
  const Grid& grid = save.header.field.grid;
  const Box box{{0, grid.ny()}, {0, 1}, {0, std::min(grid.nx, kLongestLine)}};
  // Each line costs a whole chunk of every shard that it crosses.
  const bool has_few_lines = grid.ny() <= 2 * kSideRows;
  const std::vector<double> values = has_few_lines ? read_u(save, box) : std::vector<double>();
  const Index stride = ceil_div(box.x.size(), kMostColumns);
  const double length = grid.dx() * static_cast<double>(box.x.size());
  const double bottom = grid.y_faces.front(), top = grid.y_faces.back();
  Picture picture{ceil_div(box.x.size(), stride), length / (top - bottom)};
  for (Index row = 0; row < kSideRows; ++row) {
    const double y = std::lerp(top, bottom, (static_cast<double>(row) + 0.5) / kSideRows);
    const Index cell = cell_at_height(grid, y);
    if (!has_few_lines) {
      const std::vector<double> line = read_u(save, {{cell, cell + 1}, box.z, box.x});
      for (Index i = 0; i < box.x.end; i += stride) picture.values.push_back(line[i]);
      continue;
    }
    const ConstView u = ConstView::packed(values.data(), box);
    const Index above = std::clamp<Index>(y < grid.y(cell) ? cell : cell + 1, 1, grid.ny() - 1);
    const double share = (y - grid.y(above - 1)) / grid.gap(above);
    for (Index i = 0; i < box.x.end; i += stride)
      picture.values.push_back(share * u(above, 0, i) + (1 - share) * u(above - 1, 0, i));
  }
  return figure_of(fmt::format("Streamwise velocity ({}) from the side, at t = {:.5g} {}",
                               units.velocity, save.header.field.time, units.time),
                   picture, length, spanning("y / h", bottom, top), units);
}

Json top_view(const StoredDataset& save, Index j, const Units& units) {
  const Grid& grid = save.header.field.grid;
  const Box box = grid.cells().intersect({{j, j + 1}, {0, kMostRows}, {0, kMostColumns}});
  const double length = grid.dx() * static_cast<double>(box.x.size());
  const double width = grid.dz() * static_cast<double>(box.z.size());
  return figure_of(fmt::format("Streamwise velocity ({}) from above, at y = {:.3g} h",
                               units.velocity, grid.y(j)),
                   {box.x.size(), length / width, read_u(save, box)}, length,
                   spanning("z / h", width, 0), units);
}

}  // namespace millrace::inline files
