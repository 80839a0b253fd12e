#include "files/report/slices.hpp"

#include <cmath>

#include "analysis/variables.hpp"
#include "case/phases.hpp"
#include "case/relief.hpp"
#include "case/units.hpp"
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

// In the walls' frame: each cell of `box` gets the value on the moving grid's face that lies in it.
std::vector<double> read_u(const StoredDataset& save, const Case& settings, const Box& box) {
  const FieldInfo& field = save.header.field;
  const double moved = std::fmod(first_x_at(settings, field.time), field.grid.lx);
  const Index shift = wrap(static_cast<Index>(std::floor(moved / field.grid.dx())), field.grid.nx);
  std::vector<double> values(box.size());
  for (const Index first : {shift - field.grid.nx, shift}) {
    const Box part{box.y, box.z, box.x.intersect({first, first + field.grid.nx})};
    if (part.empty()) continue;
    View into = View::packed(values.data(), box).sub(part);
    into.box.x = {part.x.begin - first, part.x.end - first};
    save.arrays->read("u", into);
  }
  for (double& u : values) u += field.frame_velocity;
  return values;
}

// That of the cell (i, k) at height y, or NaN in the ground.
double pixel_of(double u, const Case& settings, Index i, double y, Index k) {
  return y < ground_under(settings, {k, k + 1}, {i, i + 1}) ? std::nan("") : u;
}

// `up` runs from the picture's bottom to its top.
Json figure_of(const std::string& title, const Picture& picture, double length, const Json& up,
               const Units& units) {
  Json slice = shaded(picture.values, picture.columns, fmt::format("u ({})", units.velocity));
  slice["aspect"] = picture.aspect;
  return {{"title", title}, {"x", spanning("x / h", 0, length)}, {"y", up}, {"slice", slice}};
}

}  // namespace

double ground_under(const Case& settings, Range z, Range x) {
  const Grid& grid = settings.grid;
  const Relief& relief = relief_of(settings);
  double lowest = relief.crest;
  for (Index k = z.begin; k < z.end && lowest > 0; ++k)
    for (Index i = x.begin; i < x.end; ++i)
      lowest = std::min(lowest, relief.height_at(grid, (static_cast<double>(i) + 0.5) * grid.dx(),
                                                 (static_cast<double>(k) + 0.5) * grid.dz()));
  return grid.y_faces.front() + lowest;
}

Json side_view(const StoredDataset& save, const Case& settings) {
  const Units units = units_of(settings);
  const Grid& grid = save.header.field.grid;
  const Box box{{0, grid.ny()}, {0, 1}, {0, std::min(grid.nx, kLongestLine)}};
  // Each line costs a whole chunk of every shard that it crosses.
  const bool has_few_lines = grid.ny() <= 2 * kSideRows;
  const std::vector<double> values =
      has_few_lines ? read_u(save, settings, box) : std::vector<double>();
  const Index stride = ceil_div(box.x.size(), kMostColumns);
  const double length = grid.dx() * static_cast<double>(box.x.size());
  const double bottom = grid.y_faces.front(), top = grid.y_faces.back();
  Picture picture{ceil_div(box.x.size(), stride), length / (top - bottom)};
  for (Index row = 0; row < kSideRows; ++row) {
    const double y = std::lerp(top, bottom, (static_cast<double>(row) + 0.5) / kSideRows);
    const Index cell = cell_at_height(grid, y);
    if (!has_few_lines) {
      const std::vector<double> line = read_u(save, settings, {{cell, cell + 1}, box.z, box.x});
      for (Index i = 0; i < box.x.end; i += stride)
        picture.values.push_back(pixel_of(line[i], settings, i, y, 0));
      continue;
    }
    const ConstView u = ConstView::packed(values.data(), box);
    const Index above = std::clamp<Index>(y < grid.y(cell) ? cell : cell + 1, 1, grid.ny() - 1);
    const double share = (y - grid.y(above - 1)) / grid.gap(above);
    for (Index i = 0; i < box.x.end; i += stride)
      picture.values.push_back(
          pixel_of(share * u(above, 0, i) + (1 - share) * u(above - 1, 0, i), settings, i, y, 0));
  }
  return figure_of(fmt::format("Streamwise velocity ({}) from the side, at t = {:.5g} {}",
                               units.velocity, save.header.field.time, units.time),
                   picture, length, spanning("y / h", bottom, top), units);
}

Json top_view(const StoredDataset& save, Index j, const Case& settings) {
  const Units units = units_of(settings);
  const Grid& grid = save.header.field.grid;
  const Box box = grid.cells().intersect({{j, j + 1}, {0, kMostRows}, {0, kMostColumns}});
  const double length = grid.dx() * static_cast<double>(box.x.size());
  const double width = grid.dz() * static_cast<double>(box.z.size());
  Picture picture{box.x.size(), length / width, read_u(save, settings, box)};
  for (Index n = 0; n < box.size(); ++n)
    picture.values[n] =
        pixel_of(picture.values[n], settings, n % picture.columns, grid.y(j), n / picture.columns);
  return figure_of(fmt::format("Streamwise velocity ({}) from above, at y = {:.3g} h",
                               units.velocity, grid.y(j)),
                   picture, length, spanning("z / h", width, 0), units);
}

}  // namespace millrace::inline files
