#include "analysis/records/readings.hpp"
#include "case/phases.hpp"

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

// It does not read a node that has no weight.
double interpolated(const Cubic& cubic, const auto& node) {
  double value = 0;
  for (Index n = 0; n < Cubic::kNodes; ++n)
    if (cubic.weights[n] != 0) value += cubic.weights[n] * node(cubic.first + n);
  return value;
}

}  // namespace

Cubic Readings::cubic_at(Variable variable, double x) const {
  return Cubic::evenly_spaced((x - moved_) / settings_.grid.dx() - offset_in_x(variable));
}

// Of one variable.
class Readings::Reading {
 public:
  Reading(const Case& settings, const Flow& flow, Variable variable)
      : grid_(settings.grid),
        flow_(flow),
        variable_(variable),
        added_(variable == Variable::u ? settings.flow.frame_velocity : 0) {}

  double at(Index j, Index k, Index i) const {
    return at_velocitys_time([&](const SplitView& field) { return field(j, k, i) + added_; });
  }
  double part_at(Index j, Index k, const Cubic& x) const {
    const auto part = [&](const auto& view) {
      return x.of_periodic_part(view.line(j, k), view.box.x, grid_.nx);
    };
    return at_velocitys_time([&](const SplitView& field) {
      const bool has_first = field.box().x.contains(wrap(x.first, grid_.nx));
      return std::visit(part, field.fluctuation) + (has_first ? field.profile_at(j) + added_ : 0);
    });
  }
  double centred_part_at(Index j, Index k, const Cubic& x) const {
    return (part_at(j, k, x) + part_at(j + upper_y(), k + upper_z(), x)) / 2;
  }

  // How far the cell's other face is, if the variable sits on faces along that axis.
  Index upper_x() const { return variable_ == Variable::u ? 1 : 0; }
  Index upper_y() const { return variable_ == Variable::v ? 1 : 0; }
  Index upper_z() const { return variable_ == Variable::w ? 1 : 0; }

 private:
  double at_velocitys_time(const auto& value_in) const {
    const double stored = value_in(field_);
    if (variable_ != Variable::p) return stored;
    return stored + flow_.p_weight * (stored - value_in(flow_.p_before));
  }

  const Grid& grid_;
  const Flow& flow_;
  Variable variable_;
  const SplitView& field_ = field_of(flow_, variable_);
  double added_;
};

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
                        std::span<const Variable> variables, std::span<double> into) const {
  const std::array<Range, 2> axes = axes_of(plane, flow.u.box());
  auto next = into.begin();
  const auto fill = [&](const auto& value) {
    for (Index a = axes[0].begin; a < axes[0].end; ++a)
      for (Index b = axes[1].begin; b < axes[1].end; ++b) *next++ = value(a, b);
  };
  for (const Variable variable : variables) {
    const Reading value(settings_, flow, variable);
    if (plane.normal == "x") {
      const Cubic x = cubic_at(variable, plane.position);
      if (plane.aligned)
        fill([&](Index j, Index k) { return value.centred_part_at(j, k, x); });
      else
        fill([&](Index j, Index k) { return value.part_at(j, k, x); });
    } else if (plane.aligned && plane.normal == "y") {
      const Cubic y = across_y(settings_.grid, variable, plane.position);
      fill([&](Index k, Index i) {
        return interpolated(y, [&](Index j) {
          return (value.at(j, k, i) + value.at(j, k + value.upper_z(), i + value.upper_x())) / 2;
        });
      });
    } else if (plane.aligned) {
      const Cubic z = across_z(settings_.grid, variable, cell_in_z(settings_.grid, plane.position),
                               plane.position);
      fill([&](Index j, Index i) {
        return interpolated(z, [&](Index k) {
          return (value.at(j, k, i) + value.at(j + value.upper_y(), k, i + value.upper_x())) / 2;
        });
      });
    } else if (plane.normal == "y") {
      const Index j = cell_at_height(settings_.grid, plane.position);
      fill([&](Index k, Index i) {
        return (value.at(j, k, i) + value.at(j + value.upper_y(), k, i)) / 2;
      });
    } else {
      const Index k = cell_in_z(settings_.grid, plane.position);
      fill([&](Index j, Index i) {
        return (value.at(j, k, i) + value.at(j, k + value.upper_z(), i)) / 2;
      });
    }
  }
}

void Readings::of_probes(const Flow& flow, std::span<const RecordedProbe> probes,
                         std::span<const Variable> variables, std::span<double> into) const {
  auto next = into.begin();
  for (const Variable variable : variables) {
    const Reading value(settings_, flow, variable);
    for (const RecordedProbe& probe : probes) {
      const Index j = cell_at_height(settings_.grid, probe.y);
      const Index k = cell_in_z(settings_.grid, probe.z);
      const Cubic x = cubic_at(variable, probe.x);
      *next++ = value.centred_part_at(j, k, x);
    }
  }
}

}  // namespace millrace::inline analysis
