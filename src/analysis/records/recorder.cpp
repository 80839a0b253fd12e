#include "analysis/records/recorder.hpp"

#include "analysis/cubic.hpp"
#include "analysis/variables.hpp"

namespace millrace::inline analysis {
namespace {

// What a rank may hold before the records force a save.
constexpr Index kMostValues = Index{8} << 20;
constexpr Index kMostInstants = Index{1} << 17;

enum Place { kInstants, kPressureParts, kProbes, kFirstPlane };

Index cell_in_z(const Grid& grid, double z) {
  return std::min(static_cast<Index>(z / grid.dz()), grid.nz - 1);
}
double centre_in_z(const Grid& grid, double z) {
  return (static_cast<double>(cell_in_z(grid, z)) + 0.5) * grid.dz();
}
double centre_in_y(const Grid& grid, double y) { return grid.y(cell_at_height(grid, y)); }

Index part_that_holds(const std::vector<Index>& cuts, Index cell) {
  return std::upper_bound(cuts.begin(), cuts.end(), cell) - cuts.begin() - 1;
}

RecordsIndex index_for(const Case& settings, const Layout& layout) {
  const Grid& grid = settings.grid;
  RecordsIndex index{.ranks = layout.ranks(),
                     .probe_every_steps = settings.output.probe_every_steps};
  for (const auto& [normal, position, every_steps] : settings.output.planes) {
    const double place = normal == "x"   ? position
                         : normal == "y" ? centre_in_y(grid, position)
                                         : centre_in_z(grid, position);
    index.planes.push_back({normal, place, every_steps});
  }
  for (const auto& [x, y, z] : settings.output.probes)
    index.probes.push_back({x, centre_in_y(grid, y), centre_in_z(grid, z),
                            layout.rank(part_that_holds(layout.y_cuts, cell_at_height(grid, y)),
                                        part_that_holds(layout.z_cuts, cell_in_z(grid, z)))});
  return index;
}

bool crosses(const RecordedPlane& plane, const Grid& grid, const Box& block) {
  if (plane.normal == "y") return block.y.contains(cell_at_height(grid, plane.position));
  return plane.normal == "x" || block.z.contains(cell_in_z(grid, plane.position));
}

// No block is larger along any axis.
Box largest_block(const Layout& layout, Index nx) {
  Box largest{.x = {0, nx}};
  for (Index row = 0; row < layout.rows(); ++row)
    largest.y.end = std::max(largest.y.end, layout.y_range(row).size());
  for (Index column = 0; column < layout.columns(); ++column)
    largest.z.end = std::max(largest.z.end, layout.z_range(column).size());
  return largest;
}

// One variable of the flow, in the walls' frame.
class Reading {
 public:
  Reading(const Flow& flow, const Case& settings, Variable variable)
      : field_(std::array{flow.u, flow.v, flow.w, flow.p}[index_of(variable)]),
        grid_(settings.grid),
        variable_(variable),
        added_(variable == Variable::u ? settings.flow.frame_velocity : 0),
        moved_(std::fmod(settings.flow.frame_velocity * flow.time, settings.grid.lx)) {}

  double at(Index j, Index k, Index i) const { return field_(j, k, i) + added_; }
  double at(Index j, Index k, const Cubic& x) const {
    return x.of_periodic(field_.line(j, k), grid_.nx) + added_;
  }
  Cubic cubic_at(double x) const {
    return Cubic::evenly_spaced((x - moved_) / grid_.dx() - offset_in_x(variable_));
  }

  // How far the cell's other face is, if the variable sits on faces along that axis.
  Index upper_y() const { return variable_ == Variable::v ? 1 : 0; }
  Index upper_z() const { return variable_ == Variable::w ? 1 : 0; }

 private:
  ConstView field_;
  const Grid& grid_;
  Variable variable_;
  double added_, moved_;
};

template <class Value>
void fill(const View& into, Index layer, const Value& value) {
  for (Index a = into.box.z.begin; a < into.box.z.end; ++a)
    for (Index b = into.box.x.begin; b < into.box.x.end; ++b) into(layer, a, b) = value(a, b);
}

}  // namespace

Recorder::Recorder(const Case& settings, Team& team)
    : settings_(settings),
      rank_(team.rank()),
      index_(index_for(settings, team.layout)),
      pressure_mean_(settings.grid, team) {
  if (index_.planes.empty() && index_.probes.empty()) return;
  const auto capacity = [&](Index largest_record) {
    const Index share = kMostValues / (std::ssize(index_.planes) + 1);
    return std::clamp<Index>(share / std::max<Index>(kVariableCount * largest_record, 1), 1,
                             kMostInstants);
  };
  const Index own_probes =
      std::count_if(index_.probes.begin(), index_.probes.end(),
                    [&](const RecordedProbe& probe) { return probe.owner == rank_; });
  series_.push_back({kInstantsArray, 1, {0, rank_ == Rank(0) ? 1 : 0}, {0, 2}, kMostInstants});
  series_.push_back(
      {kPressurePartsArray, 1, {rank_.value, rank_.value + 1}, {0, 1}, kMostInstants});
  series_.push_back({probes_array(rank_),
                     kVariableCount,
                     {0, 1},
                     {0, own_probes},
                     capacity(std::ssize(index_.probes))});

  const Box block = team.layout.block(rank_, settings.grid.nx);
  for (const RecordedPlane& plane : index_.planes) {
    const auto own = plane.axes_of(crosses(plane, settings.grid, block) ? block : Box{});
    const auto largest = plane.axes_of(largest_block(team.layout, settings.grid.nx));
    series_.push_back({plane_array(std::ssize(series_) - kFirstPlane), kVariableCount, own[0],
                       own[1], capacity(largest[0].size() * largest[1].size())});
  }
}

View Recorder::Series::append() {
  if (count == capacity) throw std::logic_error("the records are full, but were not saved");
  const Box record{{0, depth}, z, x};
  return View::packed(values.data() + count++ * record.size(), record);
}

void Recorder::observe(const Flow& flow) {
  bool recorded = !index_.probes.empty() && flow.step.value % index_.probe_every_steps == 0;
  if (recorded) record_probes(flow, series_[kProbes].append());
  for (Index number = 0; number < std::ssize(index_.planes); ++number) {
    const RecordedPlane& plane = index_.planes[number];
    if (flow.step.value % plane.every_steps != 0) continue;
    record_plane(flow, plane, series_[kFirstPlane + number].append());
    recorded = true;
  }
  if (!recorded) return;
  ++index_.instants;
  fill(series_[kInstants].append(), 0, [&](Index, Index item) {
    return item == 0 ? static_cast<double>(flow.step.value) : flow.time;
  });
  *series_[kPressureParts].append().first = pressure_mean_.own_part(flow.p);
}

void Recorder::record_plane(const Flow& flow, const RecordedPlane& plane, const View& into) const {
  for (const Variable variable : kVariables) {
    const Reading value(flow, settings_, variable);
    if (plane.normal == "x") {
      const Cubic x = value.cubic_at(plane.position);
      fill(into, index_of(variable), [&](Index j, Index k) { return value.at(j, k, x); });
    } else if (plane.normal == "y") {
      const Index j = cell_at_height(settings_.grid, plane.position);
      fill(into, index_of(variable), [&](Index k, Index i) {
        return (value.at(j, k, i) + value.at(j + value.upper_y(), k, i)) / 2;
      });
    } else {
      const Index k = cell_in_z(settings_.grid, plane.position);
      fill(into, index_of(variable), [&](Index j, Index i) {
        return (value.at(j, k, i) + value.at(j, k + value.upper_z(), i)) / 2;
      });
    }
  }
}

void Recorder::record_probes(const Flow& flow, const View& into) const {
  Index place = 0;
  for (const RecordedProbe& probe : index_.probes) {
    if (probe.owner != rank_) continue;
    const Index j = cell_at_height(settings_.grid, probe.y);
    const Index k = cell_in_z(settings_.grid, probe.z);
    for (const Variable variable : kVariables) {
      const Reading value(flow, settings_, variable);
      const Cubic x = value.cubic_at(probe.x);
      into(index_of(variable), 0, place) =
          (value.at(j, k, x) + value.at(j + value.upper_y(), k + value.upper_z(), x)) / 2;
    }
    ++place;
  }
}

bool Recorder::full() const {
  return std::any_of(series_.begin(), series_.end(),
                     [](const Series& series) { return series.count == series.capacity; });
}

std::vector<NamedArray> Recorder::arrays() const {
  std::vector<NamedArray> named;
  for (const Series& series : series_)
    if (const Box box{{0, series.count * series.depth}, series.z, series.x}; !box.empty())
      named.push_back({series.name, ConstView::packed(series.values.data(), box)});
  return named;
}

void Recorder::clear() {
  index_.instants = 0;
  for (Series& series : series_) series.count = 0;
}

}  // namespace millrace::inline analysis
