#include "analysis/regrid.hpp"

#include <span>
#include <vector>

#include "analysis/cubic.hpp"
#include "analysis/variables.hpp"
#include "base/error.hpp"

namespace millrace::inline analysis {
namespace {

// The source cells that a tile of the target spans along y or z, about.
constexpr Index kTileNodes = 28;

// For each cell of the target along one axis.
using Stencils = std::vector<Cubic>;

Stencils identity(Index cells) {
  Stencils stencils;
  for (Index cell = 0; cell < cells; ++cell) stencils.push_back({cell, {1, 0, 0, 0}});
  return stencils;
}

struct PeriodicAxis {
  Index cells;
  double length;
};

Stencils periodic_stencils(PeriodicAxis from, PeriodicAxis to, double offset) {
  const double copies = std::max(1.0, std::round(to.length / from.length));
  if (copies == 1 && from.cells == to.cells) return identity(to.cells);
  // Identical copies would stay identical for a long time, so each is stretched differently.
  const double warp = copies > 1 ? 0.1 : 0;
  Stencils stencils;
  for (Index cell = 0; cell < to.cells; ++cell) {
    const double along = (static_cast<double>(cell) + offset) / static_cast<double>(to.cells);
    const double warped = along + warp * along * (1 - along);
    stencils.push_back(
        Cubic::evenly_spaced(warped * copies * static_cast<double>(from.cells) - offset));
  }
  return stencils;
}

// The walls are nodes too. Their velocity is zero, and they lie just outside the stored range, but
// for v's lower wall.
Stencils wall_normal_stencils(const Grid& from, const Grid& to, bool on_faces) {
  if (from.y_faces == to.y_faces) return identity(to.ny());
  const Range nodes{on_faces ? 0 : -1, from.ny() + 1};
  const Index count = std::min(Cubic::kNodes, nodes.size());
  const auto place = [&](Index node) {
    if (on_faces || node == from.ny()) return from.y_faces[node];
    return node < 0 ? -1 : from.y(node);
  };
  Stencils stencils;
  for (Index j = 0; j < to.ny(); ++j) {
    const double y = on_faces ? to.y_faces[j] : to.y(j);
    const Index cell = cell_at_height(from, y);
    const Index first = cell - (y < place(cell) ? 2 : 1);
    stencils.push_back(
        Cubic::through(std::clamp(first, nodes.begin, nodes.end - count), count, y, place));
  }
  return stencils;
}

// The nodes with any weight.
Range nodes_of(const Stencils& stencils, Range cells) {
  Range nodes{stencils[cells.begin].first + Cubic::kNodes, stencils[cells.begin].first};
  for (Index cell = cells.begin; cell < cells.end; ++cell)
    for (Index node = 0; node < Cubic::kNodes; ++node)
      if (const Cubic& cubic = stencils[cell]; cubic.weights[node] != 0)
        nodes = {std::min(nodes.begin, cubic.first + node),
                 std::max(nodes.end, cubic.first + node + 1)};
  return nodes;
}

std::vector<Range> tiles_of(const Stencils& stencils, Range cells) {
  std::vector<Range> tiles;
  for (Index cell = cells.begin; cell < cells.end; ++cell) {
    if (tiles.empty() || stencils[cell].first - stencils[tiles.back().begin].first >= kTileNodes)
      tiles.push_back({cell, cell});
    ++tiles.back().end;
  }
  return tiles;
}

class Regridded : public ArraySource {
 public:
  Regridded(const FieldInfo& from, ArraySource& arrays, const Case& settings)
      : from_(from),
        arrays_(arrays),
        to_(settings.grid),
        factor_(velocity_factor(from.bulk_velocity, settings)) {}

  void read(std::string_view name, const View& into) override {
    if (name != "u" && name != "v" && name != "w") fail("a start field has no array {}", name);
    const Variable variable = name == "u" ? Variable::u : name == "v" ? Variable::v : Variable::w;
    const Grid& from = from_.grid;
    const Stencils x =
        periodic_stencils({from.nx, from.lx}, {to_.nx, to_.lx}, offset_in_x(variable));
    const Stencils y = wall_normal_stencils(from, to_, variable == Variable::v);
    const Stencils z =
        periodic_stencils({from.nz, from.lz}, {to_.nz, to_.lz}, offset_in_z(variable));
    for (const Range heights : tiles_of(y, into.box.y))
      for (const Range span : tiles_of(z, into.box.z)) {
        const ConstView source = fetch(variable, nodes_of(y, heights), nodes_of(z, span));
        for (Index j = heights.begin; j < heights.end; ++j)
          for (Index k = span.begin; k < span.end; ++k) {
            blend_lines(source, y[j], z[k]);
            for (Index i = into.box.x.begin; i < into.box.x.end; ++i)
              into(j, k, i) = factor_ * x[i].of_periodic(line_.data(), from.nx);
          }
      }
  }

 private:
  // In the walls' frame. z continues periodically, and the walls are zero.
  ConstView fetch(Variable variable, Range y, Range z) {
    const Grid& grid = from_.grid;
    const Box box{y, z, {0, grid.nx}};
    tile_.assign(box.size(), 0);
    const View tile = View::packed(tile_.data(), box);
    const Range stored = y.intersect({0, grid.ny()});
    for (Index k = z.begin; k < z.end && !stored.empty();) {
      const Index image = wrap(k, grid.nz);
      const Index count = std::min(z.end - k, grid.nz - image);
      arrays_.read(name_of(variable), {tile.line(stored.begin, k),
                                       {stored, {image, image + count}, box.x},
                                       tile.stride_y,
                                       tile.stride_z});
      k += count;
    }
    if (variable == Variable::u && !stored.empty())
      for (double& u : std::span(tile.line(stored.begin, z.begin), stored.size() * tile.stride_y))
        u += from_.frame_velocity;
    return tile;
  }

  void blend_lines(const ConstView& source, const Cubic& y, const Cubic& z) {
    line_.assign(from_.grid.nx, 0);
    for (Index a = 0; a < Cubic::kNodes; ++a)
      for (Index b = 0; b < Cubic::kNodes; ++b) {
        const double weight = y.weights[a] * z.weights[b];
        if (weight == 0) continue;
        const double* from = source.line(y.first + a, z.first + b);
        for (Index i = 0; i < from_.grid.nx; ++i) line_[i] += weight * from[i];
      }
  }

  FieldInfo from_;
  ArraySource& arrays_;
  Grid to_;
  double factor_;
  std::vector<double> tile_, line_;
};

}  // namespace

double velocity_factor(double bulk_velocity, const Case& settings) {
  if (settings.initial.scale) return *settings.initial.scale;
  const FlowSettings& flow = settings.flow;
  const bool known = bulk_velocity != 0 && flow.expected_bulk_velocity != 0;
  return known ? flow.expected_bulk_velocity / bulk_velocity : 1;
}

std::unique_ptr<ArraySource> regridded(const FieldInfo& from, ArraySource& arrays,
                                       const Case& settings) {
  return std::make_unique<Regridded>(from, arrays, settings);
}

}  // namespace millrace::inline analysis
