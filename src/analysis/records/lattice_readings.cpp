#include "analysis/records/lattice_readings.hpp"

#include <atomic>
#include <numeric>

#include "analysis/records/readings.hpp"
#include "analysis/statistics/force_sums.hpp"
#include "base/checksum_of.hpp"
#include "case/phases.hpp"

namespace millrace::inline analysis {
namespace {

// The cubics of u and of the centres begin at the same node, or a node apart.
constexpr Index kNodes = Cubic::kNodes + 1;

Cubic centred(Index cell, bool is_on_faces) {
  return is_on_faces ? Cubic{cell, {0.5, 0.5}} : Cubic{cell, {1}};
}

// One line of a field, from the block's first cell.
template <class T>
struct Line {
  Line(const SplitView& field, Index j, Index k)
      : values(std::get<BasicView<const T>>(field.fluctuation).line(j, k)),
        profile(field.profile_at(j)) {}

  double operator[](Index i) const { return profile + values[i]; }

  const T* values;
  double profile;
};

// A cell's centre or one of its faces, along y or z. A value there is the mean of two cells' or of
// two faces', which may be the same one.
struct Level {
  static Level centre(Index cell) { return {{cell, cell}, {cell, cell + 1}}; }
  static Level face(Index face) { return {{face - 1, face}, {face, face}}; }
  bool is_face() const { return faces[0] == faces[1]; }

  std::array<Index, 2> cells, faces;
};

// Of the velocity's gradient: ux is du/dx.
enum Slope { ux, uy, uz, vx, vy, vz, wx, wy, wz };

// Adds `weight` times one derivative of the velocity at these levels, of which at most one is a
// face, and at the centres of `cells` in x. It is the mean of the differences that surround the
// place, so it reads one layer of ghosts. The one across a face follows from continuity.
template <class T>
void add_slope(const Flow& flow, const Grid& grid, Slope slope, Level y, Level z, double weight,
               Range cells, double* into) {
  if ((slope == vy && y.is_face()) || (slope == wz && z.is_face())) {
    add_slope<T>(flow, grid, ux, y, z, -weight, cells, into);
    return add_slope<T>(flow, grid, slope == vy ? wz : vy, y, z, -weight, cells, into);
  }
  const int component = slope / 3, axis = slope % 3;
  const SplitView& field = field_of(flow, kVariables[component]);
  // Along each axis, the two places whose differences to the place before are averaged.
  const auto places = [&](int own, const Level& level) {
    if (own == component && own == axis) return std::array{level.faces[1], level.faces[1]};
    return own == component || own == axis ? level.faces : level.cells;
  };
  const auto is = places(0, Level::centre(0)), js = places(1, y), ks = places(2, z);
  const Index back = axis == 0 ? 1 : 0, offset = cells.begin - field.box().x.begin;
  const auto lines = static_cast<double>((js[1] - js[0] + 1) * (ks[1] - ks[0] + 1));
  for (Index j = js[0]; j <= js[1]; ++j)
    for (Index k = ks[0]; k <= ks[1]; ++k) {
      const Line<T> here(field, j, k), before(field, axis == 1 ? j - 1 : j, axis == 2 ? k - 1 : k);
      const double distance = axis == 0     ? grid.dx()
                              : axis == 2   ? grid.dz()
                              : slope == vy ? grid.dy(j - 1)
                                            : grid.gap(j);
      const double factor = weight / (2 * lines * distance);
      for (Index n = 0, a = offset + is[0], b = offset + is[1]; n < cells.size(); ++n)
        into[n] +=
            factor * ((here[n + a] - before[n + a - back]) + (here[n + b] - before[n + b - back]));
    }
}

// Where a line of points lies in its cell: `share` of the way from the centre to a face.
struct Place {
  Index j, k;
  Level y = Level::centre(j), z = Level::centre(k);
  double share = 0;
};

Place place_of(const Lattice& lattice, const Grid& grid, Index j, Index k) {
  Place place{j, k};
  if (const auto& y = lattice.y.position) {
    place.share = 2 * (*y - grid.y(j)) / grid.dy(j);
    place.y = Level::face(place.share < 0 ? j : j + 1);
  } else if (const auto& z = lattice.z.position) {
    place.share = 2 * (*z / grid.dz() - static_cast<double>(k)) - 1;
    place.z = Level::face(place.share < 0 ? k : k + 1);
  }
  place.share = std::abs(place.share);
  return place;
}

template <class T>
void add_slope(const Flow& flow, const Grid& grid, Slope slope, const Place& at, double weight,
               Range cells, double* into) {
  add_slope<T>(flow, grid, slope, Level::centre(at.j), Level::centre(at.k), weight * (1 - at.share),
               cells, into);
  if (at.share != 0) add_slope<T>(flow, grid, slope, at.y, at.z, weight * at.share, cells, into);
}

// Q is minus half the sum of du_i/dx_j du_j/dx_i.
template <class T>
void add_q(const Flow& flow, const Grid& grid, const Place& at, Range cells, double* into) {
  constexpr Index kRun = 256;
  constexpr std::array<std::array<Slope, 2>, 6> kPairs{
      {{ux, ux}, {vy, vy}, {wz, wz}, {uy, vx}, {uz, wx}, {vz, wy}}};
  for (Index first = cells.begin; first < cells.end; first += kRun, into += kRun) {
    const Range run{first, std::min(first + kRun, cells.end)};
    for (const auto& [slope, partner] : kPairs) {
      std::array<double, kRun> one{}, other{};
      add_slope<T>(flow, grid, slope, at, 1, run, one.data());
      if (partner != slope) add_slope<T>(flow, grid, partner, at, 1, run, other.data());
      for (Index n = 0; n < run.size(); ++n)
        into[n] -= one[n] * (partner == slope ? one[n] / 2 : other[n]);
    }
  }
}

// Adds at the centres of row k what `add` gives at the points of u or w.
void add_at_centres(int component, Index k, Range cells, double* into, const auto& add) {
  if (component == kU) return add({kU, k, cells}, into);
  thread_local std::vector<double> faces;
  faces.assign(cells.size(), 0);
  for (const Index face : {k, k + 1}) add({kW, face, cells}, faces.data());
  for (const double both : faces) *into++ += both / 2;
}

}  // namespace

LatticeReadings::LatticeReadings(const Case& settings, const PlaneSettings& plane)
    : settings_(settings),
      lattice_(plane, settings.grid),
      variables_(variables_of(plane, settings)) {
  for (const std::string& name : plane.derived)
    derived_.push_back(
        static_cast<Derived>(std::ranges::find(kDerivedNames, name) - kDerivedNames.begin()));
  if (!derived_.empty() && derived_.back() >= Derived::wall_stress_x &&
      terms::traits_of(settings).pulls_wall)
    held_.emplace(settings);
}

Box LatticeReadings::record_in(Range z) const {
  return {{0, std::ssize(variables_) + std::ssize(derived_)},
          lattice_.z.points_in(z),
          {0, lattice_.x.count * lattice_.y.count}};
}

double LatticeReadings::origin_at(double time) const {
  const Grid& grid = settings_.grid;
  const auto period = static_cast<double>(grid.nx);
  const double still = lattice_.x.position ? *lattice_.x.position / grid.dx() - 0.5
                                           : static_cast<double>(lattice_.x.first);
  const double origin = still - std::fmod(first_x_at(settings_, time), grid.lx) / grid.dx();
  return origin - period * std::floor((origin - 1) / period);
}

LatticeAxis LatticeReadings::first_nodes(double time) const {
  return {Cubic::evenly_spaced(origin_at(time)).first, lattice_.x.stride, lattice_.x.count};
}

RecordParts LatticeReadings::parts_of(const Box& block, double time) const {
  const LatticeAxis nodes = first_nodes(time);
  RecordParts parts;
  for (Index image = 0; Box & part : parts) {
    const Range points = nodes.points_in({image + block.x.begin - kNodes + 1, image + block.x.end});
    part = record_in(block.z);
    part.x = {points.begin * lattice_.y.count, points.end * lattice_.y.count};
    image += settings_.grid.nx;
  }
  return parts;
}

Index LatticeReadings::most_values_of(const Box& block) const {
  constexpr Index kParts = std::tuple_size_v<RecordParts>;
  const Index points = std::min(lattice_.x.count, ceil_div(block.x.size(), lattice_.x.stride));
  Box most = record_in(block.z);
  most.x.end = (points + kParts * std::min(points, kNodes)) * lattice_.y.count;
  return most.size();
}

terms::Holder LatticeReadings::nearer_wall(Index j) const {
  const bool is_top =
      !settings_.walls.open && lattice_.y.position.value_or(settings_.grid.y(j)) > 0;
  return is_top ? terms::kUpperWall : terms::kLowerWall;
}

// The grid is at rest unless the ground is uniform along x, so any time will do.
std::vector<double> LatticeReadings::response_to_pressure(Index quantity, Range z) const {
  const auto ground = ground_of(settings_);
  const Index derived = quantity - std::ssize(variables_);
  if (!ground || derived < 0 || derived_[derived] < Derived::wall_stress_x) return {};
  const bool along_x = derived_[derived] == Derived::wall_stress_x;
  const Cubic x = Cubic::evenly_spaced(origin_at(0) + (along_x ? 0.5 : 0));
  const Range cells{x.first, x.first + (lattice_.x.count - 1) * lattice_.x.stride + Cubic::kNodes};
  std::vector<double> response;
  for (Index row = z.begin; row < z.end; ++row) {
    std::vector<double> slopes(cells.size());
    add_at_centres(along_x ? kU : kW, lattice_.z.cell(row), cells, slopes.data(),
                   [&](const Columns& columns, double* into) {
                     add_slope_of_ground(*ground, settings_.grid, columns, into);
                   });
    for (Index n = 0; n < lattice_.x.count; ++n) {
      const double slope = std::inner_product(x.weights.begin(), x.weights.end(),
                                              &slopes[n * lattice_.x.stride], 0.0);
      for (Index y = 0; y < lattice_.y.count; ++y)
        response.push_back(nearer_wall(lattice_.y.cell(y)) == terms::kLowerWall ? slope : 0);
    }
  }
  return response;
}

// `into` has zeros.
template <class T>
void LatticeReadings::read_line(const Flow& flow, double time, Index quantity, Index j, Index k,
                                Range cells, double* into) const {
  const Grid& grid = settings_.grid;
  const auto add = [&](const SplitView& field, Index own_j, Index own_k, double weight) {
    if (weight == 0) return;  // it may lie beyond the ghosts
    const Line<T> line(field, own_j, own_k);
    for (Index n = 0, offset = cells.begin - field.box().x.begin; n < cells.size(); ++n)
      into[n] += weight * line[offset + n];
  };
  const auto add_heights = [&](Variable variable, const Cubic& y) {
    const auto& at_z = lattice_.z.position;
    const Cubic z = at_z ? across_z(grid, variable, k, *at_z) : centred(k, variable == Variable::w);
    for (Index a = 0; a < Cubic::kNodes; ++a)
      for (Index b = 0; b < Cubic::kNodes; ++b) {
        const double weight = y.weights[a] * z.weights[b];
        const double lead = variable == Variable::p ? weight * flow.p_weight : 0;
        add(field_of(flow, variable), y.first + a, z.first + b, weight + lead);
        add(flow.p_before, y.first + a, z.first + b, -lead);
      }
  };
  if (quantity < std::ssize(variables_)) {
    const Variable own = variables_[quantity];
    const auto& at_y = lattice_.y.position;
    if (own == Variable::u) std::fill_n(into, cells.size(), settings_.flow.frame_velocity);
    return add_heights(own, at_y ? across_y(grid, own, *at_y) : centred(j, own == Variable::v));
  }
  const Place at = place_of(lattice_, grid, j, k);
  const auto curl = [&](Slope plus, Slope minus) {
    add_slope<T>(flow, grid, plus, at, 1, cells, into);
    add_slope<T>(flow, grid, minus, at, -1, cells, into);
  };
  const auto stress = [&](Variable variable) {
    const terms::Holder wall = nearer_wall(j);
    const bool is_top = wall == terms::kUpperWall;
    const Index inside = is_top ? grid.ny() - 1 : 0;
    const double weight = settings_.flow.viscosity / grid.dy(inside);
    add_heights(variable, is_top ? Cubic{inside, {weight, -weight}} : Cubic{-1, {-weight, weight}});
    if (!held_) return;
    add_at_centres(variable == Variable::u ? kU : kW, k, cells, into,
                   [&](const Columns& columns, double* sums) {
                     add_drag_of_columns(flow, settings_, *held_, wall, time, columns, sums);
                   });
  };
  switch (derived_[quantity - std::ssize(variables_)]) {
    case Derived::vorticity_x:
      return curl(wy, vz);
    case Derived::vorticity_y:
      return curl(uz, wx);
    case Derived::vorticity_z:
      return curl(vx, uy);
    case Derived::q:
      return add_q<T>(flow, grid, at, cells, into);
    case Derived::wall_stress_x:
      return stress(Variable::u);
    case Derived::wall_stress_z:
      return stress(Variable::w);
  }
}

BitSum<double> LatticeReadings::read(const Flow& flow, double time, ThreadPool& threads,
                                     std::span<double> into) const {
  const Box& block = flow.u.box();
  const LatticeAxis nodes = first_nodes(time);
  const std::array cubics{Cubic::evenly_spaced(origin_at(time)),
                          Cubic::evenly_spaced(origin_at(time) + 0.5)};
  const auto read_nodes = flow.u.form().is_float ? &LatticeReadings::read_line<float>
                                                 : &LatticeReadings::read_line<double>;
  const Index heights = lattice_.y.count;
  std::atomic<BitSum<double>> bits = 0;
  Index image = -settings_.grid.nx;
  for (const Box& part : parts_of(block, time)) {
    image += settings_.grid.nx;
    if (part.empty()) continue;
    const View values = View::packed(into.data(), part);
    into = into.subspan(part.size());
    const Range points{part.x.begin / heights, part.x.end / heights};
    const Range reach{nodes.cell(points.begin) - image,
                      nodes.cell(points.end - 1) + kNodes - image};
    const Range own = reach.intersect(block.x);
    threads.for_each(part.z.size(), [&](Index row, int) {
      thread_local std::vector<double> line;
      line.resize(block.x.size() + 2 * kNodes);
      const Index z = part.z.begin + row;
      BitSum<double> of_row = 0;
      for (Index y = 0; y < heights; ++y)
        for (Index quantity = 0; quantity < part.y.end; ++quantity) {
          std::fill_n(line.begin(), reach.size(), 0);
          (this->*read_nodes)(flow, time, quantity, lattice_.y.cell(y), lattice_.z.cell(z), own,
                              &line[own.begin - reach.begin]);
          const Index derived = quantity - std::ssize(variables_);
          const bool is_on_faces = derived < 0 ? variables_[quantity] == Variable::u
                                               : derived_[derived] == Derived::wall_stress_x;
          const auto& [first, weights] = cubics[is_on_faces ? 1 : 0];
          const double* node = &line[first - nodes.first];
          double* const value = values.line(quantity, z) + y;
          for (Index n = 0; n < points.size(); ++n) {
            value[n * heights] =
                std::inner_product(weights.begin(), weights.end(), node + n * nodes.stride, 0.0);
            of_row += bits_of(value[n * heights]);
          }
        }
      bits += of_row;
    });
  }
  return bits;
}

std::uint64_t LatticeReadings::checksum() const {
  const auto of = [](const LatticeAxis& axis) {
    return checksum_of(axis.first, axis.stride, axis.count, axis.position);
  };
  return checksum_of(of(lattice_.x), of(lattice_.y), of(lattice_.z), variables_, derived_);
}

}  // namespace millrace::inline analysis
