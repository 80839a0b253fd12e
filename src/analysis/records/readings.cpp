#include "analysis/records/readings.hpp"

#include "case/phases.hpp"
#include "grid/shift.hpp"

namespace millrace::inline analysis {

Cubic across_y(const Grid& grid, Variable variable, double y) {
  const Index ny = grid.ny(), cell = cell_at_height(grid, y);
  const auto among = [y](Index nodes, Index below, const auto& place) {
    const Index count = std::min(nodes, Cubic::kNodes);
    return Cubic::through(std::clamp<Index>(below - 1, 0, nodes - count), count, y, place);
  };
  if (variable == Variable::v) return among(ny + 1, cell, [&](Index j) { return grid.y_faces[j]; });
  const auto centre = [&](Index j) {
    return j < 0 ? grid.y(0) - grid.dy(0) : j < ny ? grid.y(j) : grid.y(ny - 1) + grid.dy(ny - 1);
  };
  const Index below = y < grid.y(cell) ? cell - 1 : cell;
  if (below >= 0 && below + 1 < ny) return among(ny, below, centre);
  return variable == Variable::p ? Cubic{cell, {1}} : Cubic::through(below, 2, y, centre);
}

Cubic across_z(const Grid& grid, Variable variable, Index cell, double z) {
  return Cubic::through(cell - 1, 3, z / grid.dz() - offset_in_z(variable),
                        [](Index node) { return static_cast<double>(node); });
}

namespace {

// The nodes of a cubic along x that lie in a block.
class OwnNodes {
 public:
  OwnNodes(const Cubic& x, Range cells, Index period)
      : has_first(cells.contains(wrap(x.first, period))) {
    for (Index node = 0; node < Cubic::kNodes; ++node) {
      const Index image = wrap(x.first + node, period);
      if (!cells.contains(image)) continue;
      places_[count_] = image - cells.begin;
      weights_[count_++] = x.weights[node];
    }
  }

  double part_of(const auto* line) const {
    double part = 0;
    for (Index n = 0; n < count_; ++n) part += weights_[n] * line[places_[n]];
    return part;
  }
  // GCC drops a call that only fetches, unless it has been told to inline it.
  [[gnu::always_inline]] void fetch(const auto* line) const {
    __builtin_prefetch(line + places_[0], 0, 2);
    __builtin_prefetch(line + places_[std::max<Index>(count_ - 1, 0)], 0, 2);
  }

  const bool has_first;  // and so adds the profile

 private:
  Index count_ = 0;
  std::array<Index, Cubic::kNodes> places_{};
  std::array<double, Cubic::kNodes> weights_{};
};

// Of one variable, at the velocity's time.
template <class Real>
class Reading {
 public:
  struct Line {
    // From the block's first cell.
    double operator[](Index i) const {
      const double stored = profile + cells[i] + added;
      return before == nullptr ? stored : with_lead(stored, profile_before + before[i]);
    }
    double part(const OwnNodes& x) const {
      const double stored = x.part_of(cells) + (x.has_first ? profile + added : 0);
      if (before == nullptr) return stored;
      return with_lead(stored, x.part_of(before) + (x.has_first ? profile_before : 0));
    }
    double with_lead(double stored, double earlier) const {
      return stored + weight * (stored - earlier);
    }

    const Real* cells;
    double profile, added;
    // Only p has these.
    const Real* before = nullptr;
    double profile_before = 0, weight = 0;
  };

  Reading(const Case& settings, const Flow& flow, Variable variable)
      : upper_x(variable == Variable::u ? 1 : 0),
        upper_y(variable == Variable::v ? 1 : 0),
        upper_z(variable == Variable::w ? 1 : 0),
        flow_(flow),
        field_(field_of(flow, variable)),
        cells_(std::get<BasicView<const Real>>(field_.fluctuation)),
        before_(variable == Variable::p
                    ? &std::get<BasicView<const Real>>(flow.p_before.fluctuation)
                    : nullptr),
        added_(variable == Variable::u ? settings.flow.frame_velocity : 0) {}

  Line line(Index j, Index k) const {
    if (before_ == nullptr) return {cells_.line(j, k), field_.profile_at(j), added_};
    return {cells_.line(j, k),   field_.profile_at(j),         0,
            before_->line(j, k), flow_.p_before.profile_at(j), flow_.p_weight};
  }

  // For each of the rows `z`, at the variable's own places or else at the centres.
  void parts_at(Index j, Range z, const OwnNodes& x, bool centred, double* into) const {
    constexpr Index kRowsAhead = 24;
    const bool is_mean = centred && upper_y + upper_z > 0;
    Line near = line(j, z.begin), far = is_mean ? line(j + upper_y, z.begin + upper_z) : near;
    for (Index n = 0, stride = cells_.stride_z; n < z.size(); ++n) {
      x.fetch(far.cells + kRowsAhead * stride);
      into[n] = is_mean ? (near.part(x) + far.part(x)) / 2 : near.part(x);
      near.cells += stride;
      far.cells += stride;
      if (before_ == nullptr) continue;
      x.fetch(near.before + kRowsAhead * before_->stride_z);
      near.before += before_->stride_z;
    }
  }

  // Adds `weight` times the mean of a line, and of the one at this distance.
  void add_mean(Index j, Index k, Shift far, double weight, std::span<double> into) const {
    if (weight == 0) return;  // it may lie beyond the ghosts
    const Line one = line(j, k), other = line(j + far.y, k + far.z);
    const bool is_same = far.x + far.y + far.z == 0;
    for (Index i = 0; double& value : into) {
      value += weight * (is_same ? one[i] : (one[i] + other[i + far.x]) / 2);
      ++i;
    }
  }

  // How far the cell's other face is, if the variable sits on faces along that axis.
  const int upper_x, upper_y, upper_z;

 private:
  const Flow& flow_;
  const SplitView& field_;
  BasicView<const Real> cells_;
  const BasicView<const Real>* before_;
  double added_;
};

void with_reading(const Case& settings, const Flow& flow, Variable variable, const auto& use) {
  if (field_of(flow, variable).form().is_float)
    return use(Reading<float>(settings, flow, variable));
  use(Reading<double>(settings, flow, variable));
}

}  // namespace

Cubic Readings::cubic_at(Variable variable, double x) const {
  return Cubic::evenly_spaced((x - moved_) / settings_.grid.dx() - offset_in_x(variable));
}

Readings::Readings(const Case& settings, double time)
    : settings_(settings), moved_(std::fmod(first_x_at(settings, time), settings.grid.lx)) {}

bool Readings::has_part(Range cells, double x) const {
  for (const Variable variable : kVariables) {
    const Index first = cubic_at(variable, x).first;
    for (Index node = first; node < first + Cubic::kNodes; ++node)
      if (cells.contains(wrap(node, settings_.grid.nx))) return true;
  }
  return false;
}

void Readings::of_plane(const Flow& flow, const PlaneSettings& plane,
                        std::span<const Variable> variables, ThreadPool& threads,
                        std::span<double> into) const {
  const Grid& grid = settings_.grid;
  const std::array<Range, 2> axes = axes_of(plane, flow.u.box());
  const auto fill = [&](const auto& read) {
    threads.for_each(axes[0].size(), [&](Index n, int) {
      const std::span line = into.subspan(n * axes[1].size(), axes[1].size());
      std::ranges::fill(line, 0);
      read(axes[0].begin + n, line);
    });
    into = into.subspan(axes[0].size() * axes[1].size());
  };
  for (const Variable variable : variables)
    with_reading(settings_, flow, variable, [&](const auto& value) {
      const int along = plane.aligned ? 1 : 0;  // whether it is centred within the plane too
      if (plane.normal == "x") {
        const OwnNodes x(cubic_at(variable, plane.position), flow.u.box().x, grid.nx);
        fill([&](Index j, std::span<double> line) {
          value.parts_at(j, axes[1], x, plane.aligned, line.data());
        });
      } else if (plane.normal == "y") {
        const Cubic y = plane.aligned ? across_y(grid, variable, plane.position)
                                      : Cubic{cell_at_height(grid, plane.position), {1}};
        const Shift far{.x = along * value.upper_x,
                        .y = (1 - along) * value.upper_y,
                        .z = along * value.upper_z};
        fill([&](Index k, std::span<double> line) {
          for (Index n = 0; n < Cubic::kNodes; ++n)
            value.add_mean(y.first + n, k, far, y.weights[n], line);
        });
      } else {
        const Index cell = cell_in_z(grid, plane.position);
        const Cubic z =
            plane.aligned ? across_z(grid, variable, cell, plane.position) : Cubic{cell, {1}};
        const Shift far{.x = along * value.upper_x,
                        .y = along * value.upper_y,
                        .z = (1 - along) * value.upper_z};
        fill([&](Index j, std::span<double> line) {
          for (Index n = 0; n < Cubic::kNodes; ++n)
            value.add_mean(j, z.first + n, far, z.weights[n], line);
        });
      }
    });
}

void Readings::of_probes(const Flow& flow, std::span<const RecordedProbe> probes,
                         std::span<const Variable> variables, std::span<double> into) const {
  const Grid& grid = settings_.grid;
  double* next = into.data();
  for (const Variable variable : variables)
    with_reading(settings_, flow, variable, [&](const auto& value) {
      for (const RecordedProbe& probe : probes) {
        const Index k = cell_in_z(grid, probe.z);
        value.parts_at(cell_at_height(grid, probe.y), {k, k + 1},
                       {cubic_at(variable, probe.x), flow.u.box().x, grid.nx}, true, next++);
      }
    });
}

}  // namespace millrace::inline analysis
