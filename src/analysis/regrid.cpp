#include "analysis/regrid.hpp"

#include <span>
#include <vector>

#include "analysis/cubic.hpp"
#include "analysis/variables.hpp"
#include "base/error.hpp"
#include "case/conversion.hpp"
#include "case/terms/traits.hpp"
#include "case/walls/wall_facts.hpp"

namespace millrace::inline analysis {
namespace {

// A tile of the target spans about this many values of the source, and whole planes of it if it
// can, since a stored block's planes are contiguous.
constexpr Index kTileValues = Index{1} << 21;
constexpr Index kFewestTileNodes = 12;
constexpr Index kLongestTileLine = kTileValues / (kFewestTileNodes * kFewestTileNodes);

// For each cell of the target along one axis.
using Stencils = std::vector<Cubic>;

Stencils identity(Index cells) {
  Stencils stencils;
  for (Index cell = 0; cell < cells; ++cell) stencils.push_back({cell, {1, 0, 0, 0}});
  return stencils;
}

Stencils periodic_stencils(PeriodicAxis from, PeriodicAxis to, double offset, bool alike) {
  if (copies_to_fill(from, to) == 1 && from.cells == to.cells) return identity(to.cells);
  Stencils stencils;
  for (Index cell = 0; cell < to.cells; ++cell) {
    const double position = static_cast<double>(cell) + offset;
    stencils.push_back(
        Cubic::evenly_spaced(position_in_source(from, to, position, alike) - offset));
  }
  return stencils;
}

// A wall on which the variable is zero is a node too. Such nodes lie just outside the stored range,
// but for v's lower wall. Towards any other wall the cubic goes on from the cells alone.
Stencils wall_normal_stencils(const Grid& from, const Case& settings, Variable variable) {
  const Grid& to = settings.grid;
  if (from.y_faces == to.y_faces) return identity(to.ny());
  const bool on_faces = variable == Variable::v;
  const bool still =
      !is_scalar(variable) && !has_moving_walls(settings) && has_plain_walls(settings);
  const double top = from.y_faces.back();
  const bool open = top < 1;
  const Range nodes{
      still && !on_faces ? -1 : 0,
      from.ny() + ((on_faces ? !blows(settings, kUpperWall) : still && !open) ? 1 : 0)};
  const Index count = std::min(Cubic::kNodes, nodes.size());
  const auto place = [&](Index node) {
    if (on_faces || node == from.ny()) return from.y_faces[node];
    return node < 0 ? from.y_faces.front() : from.y(node);
  };
  Stencils stencils;
  for (Index j = 0; j < to.ny(); ++j) {
    // Above an open channel lies its mirror image.
    const double height = on_faces ? to.y_faces[j] : to.y(j);
    const double y = std::min(height, 2 * top - height);
    const Index cell = cell_at_height(from, y);
    const Index first = cell - (y < place(cell) ? 2 : 1);
    stencils.push_back(
        Cubic::through(std::clamp(first, nodes.begin, nodes.end - count), count, y, place));
    if (on_faces && height > top)
      for (double& weight : stencils.back().weights) weight = -weight;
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

std::vector<Range> tiles_of(const Stencils& stencils, Range cells, Index wanted_nodes) {
  const Index nodes = std::max(wanted_nodes, kFewestTileNodes);
  std::vector<Range> tiles;
  for (Index cell = cells.begin; cell < cells.end; ++cell) {
    if (tiles.empty() ||
        std::abs(stencils[cell].first - stencils[tiles.back().begin].first) >= nodes)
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
        settings_(settings),
        factor_(velocity_factor(from.bulk_velocity, settings)) {}

  void read(std::string_view name, const View& into) override {
    const Variable variable = variable_named(name);
    const double factor = is_scalar(variable) ? 1 : factor_;
    const Grid &from = from_.grid, &to = settings_.grid;
    const ExactRepeats exact = exact_repeats(from, settings_);
    const Stencils x =
        periodic_stencils({from.nx, from.lx}, {to.nx, to.lx}, offset_in_x(variable), exact.x);
    const Stencils y = wall_normal_stencils(from, settings_, variable);
    const Stencils z =
        periodic_stencils({from.nz, from.lz}, {to.nz, to.lz}, offset_in_z(variable), exact.z);
    for (const Range run : tiles_of(x, into.box.x, kLongestTileLine)) {
      const Range line = nodes_of(x, run);
      const Index lines = kTileValues / line.size();
      for (const Range span : tiles_of(z, into.box.z, lines / kFewestTileNodes))
        for (const Range heights : tiles_of(y, into.box.y, lines / nodes_of(z, span).size())) {
          const ConstView source = fetch(variable, {nodes_of(y, heights), nodes_of(z, span), line});
          for (Index j = heights.begin; j < heights.end; ++j)
            for (Index k = span.begin; k < span.end; ++k) {
              blend_lines(source, y[j], z[k]);
              for (Index i = run.begin; i < run.end; ++i)
                into(j, k, i) = factor * x[i].of_part(line_.data(), line);
            }
        }
    }
  }

 private:
  Variable variable_named(std::string_view array) const {
    for (const Variable variable : variables_of(settings_))
      if (variable != Variable::p && array_of(variable, settings_) == array) return variable;
    fail("a start field has no array {}", array);
  }

  // In the walls' frame. x and z continue periodically, and the walls are zero.
  ConstView fetch(Variable variable, const Box& box) {
    const Grid& grid = from_.grid;
    tile_.assign(box.size(), 0);
    const View tile = View::packed(tile_.data(), box);
    const Range stored = box.y.intersect({0, grid.ny()});
    if (stored.empty()) return tile;
    read_periodically(arrays_, array_of(variable, settings_), grid,
                      tile.sub({stored, box.z, box.x}));
    if (variable == Variable::u)
      for (double& u :
           std::span(tile.line(stored.begin, box.z.begin), stored.size() * tile.stride_y))
        u += from_.frame_velocity;
    return tile;
  }

  void blend_lines(const ConstView& source, const Cubic& y, const Cubic& z) {
    const Index size = source.box.x.size();
    line_.assign(size, 0);
    for (Index a = 0; a < Cubic::kNodes; ++a)
      for (Index b = 0; b < Cubic::kNodes; ++b) {
        const double weight = y.weights[a] * z.weights[b];
        if (weight == 0) continue;
        const double* from = source.line(y.first + a, z.first + b);
        for (Index i = 0; i < size; ++i) line_[i] += weight * from[i];
      }
  }

  FieldInfo from_;
  ArraySource& arrays_;
  Case settings_;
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

ExactRepeats exact_repeats(const Grid& from, const Case& settings) {
  const Grid& to = settings.grid;
  const terms::Traits traits = terms::traits_of(settings);
  return {(traits.tied_in_x || has_wall_wave(settings)) && copies_along_x(from, to) > 1,
          traits.tied_in_z && copies_to_fill({from.nz, from.lz}, {to.nz, to.lz}) > 1};
}

void read_periodically(ArraySource& arrays, std::string_view name, const Grid& grid,
                       const View& into) {
  const Box& box = into.box;
  Index k = box.z.begin;
  for (const Range z : periodic_images(box.z, grid.nz)) {
    Index i = box.x.begin;
    for (const Range x : periodic_images(box.x, grid.nx)) {
      arrays.read(name, {&into(box.y.begin, k, i), {box.y, z, x}, into.stride_y, into.stride_z});
      i += x.size();
    }
    k += z.size();
  }
}

std::unique_ptr<ArraySource> regridded(const FieldInfo& from, ArraySource& arrays,
                                       const Case& settings) {
  return std::make_unique<Regridded>(from, arrays, settings);
}

}  // namespace millrace::inline analysis
