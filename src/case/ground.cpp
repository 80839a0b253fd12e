#include "case/ground.hpp"

#include <cmath>
#include <mutex>

#include "case/bisection.hpp"

namespace millrace::inline cases {
namespace {

// A point that is within this part of a cell of the surface is solid.
constexpr double kNearest = 1e-3;
constexpr int kHalvings = 20;

// The columns of one period in which a point may be solid or cut. They may run past its ends.
Box columns_of(const Relief& relief, const Grid& grid) {
  constexpr Index kAround = 2;
  Box columns = relief.period(grid);
  for (const auto axis : {&Box::z, &Box::x}) {
    const Range window = relief.map ? relief.map->window().*axis : columns.*axis;
    if (window.size() + 2 * kAround < (columns.*axis).size())
      columns.*axis = {window.begin - kAround, window.end + kAround};
  }
  return columns;
}

// The points of one component above one place.
class Column {
 public:
  Column(const Case& settings, int component, Index k, Index i)
      : settings_(settings),
        grid_(settings.grid),
        on_faces_(component == kV),
        x_((static_cast<double>(i) + (component == kU ? 0 : 0.5)) * grid_.dx()),
        z_((static_cast<double>(k) + (component == kW ? 0 : 0.5)) * grid_.dz()),
        surface_(surface_towards({}, 0)) {
    for (Side& side : sides_) side.surface = surface_towards(side.step, 1);
  }

  double rate(Index j) const {
    if (on_faces_ && j == 0) return 0;
    const double y = on_faces_ ? grid_.y_faces[j] : grid_.y(j);
    if (y <= surface_) return kRateInSolid;
    double sum = 0, nearest = 1;
    const auto add_cut = [&](double part, double distance, double width) {
      nearest = std::min(nearest, part);
      sum += (1 / part - 1) / (distance * width);
    };
    const double down = on_faces_ ? grid_.dy(j - 1) : j > 0 ? grid_.gap(j) : grid_.dy(0) / 2;
    if (y - down < surface_)
      add_cut((y - surface_) / down, down, on_faces_ ? grid_.gap(j) : grid_.dy(j));
    for (const Side& side : sides_) {
      const double length = std::abs(side.step[0] + side.step[1]);
      if (y <= side.surface) add_cut(part_to_surface(side.step, y), length, length);
    }
    return nearest < kNearest ? kRateInSolid : settings_.flow.viscosity * std::max(sum, 0.0);
  }

  double overhang(Index j) const {
    return on_faces_ ? 0 : std::clamp((grid_.y_faces[j] - surface_) / grid_.dy(j), -1.0, 1.0);
  }

 private:
  struct Side {
    InPlane step;  // to the neighbouring column
    double surface = 0;
  };

  // The surface's y, at that part of a step from here.
  double surface_towards(InPlane step, double part) const {
    return grid_.y_faces.front() +
           relief_of(settings_).height_at(grid_, x_ + part * step[0], z_ + part * step[1]);
  }

  double part_to_surface(InPlane step, double y) const {
    return root_between(
        0, 1, [&](double part) { return surface_towards(step, part) >= y ? 1 : -1; }, kHalvings);
  }

  const Case& settings_;
  const Grid& grid_;
  bool on_faces_;
  double x_, z_;
  double surface_;
  std::array<Side, 4> sides_{
      {{{-grid_.dx(), 0}}, {{grid_.dx(), 0}}, {{0, -grid_.dz()}}, {{0, grid_.dz()}}}};
};

Ground::Component component_of(const Case& settings, int component, Index planes) {
  const Grid& grid = settings.grid;
  const Box period = relief_of(settings).period(grid),
            columns = columns_of(relief_of(settings), grid);
  std::vector<float> rates(planes * columns.size()), lowest, overhangs;
  std::vector<double> solid(grid.ny()), overhung(grid.ny());
  for (Index k = columns.z.begin; k < columns.z.end; ++k)
    for (Index i = columns.x.begin; i < columns.x.end; ++i) {
      const Column column(settings, component, k, i);
      Index first = 0;
      for (Index j = 0; j < planes; ++j) {
        const double rate = column.rate(j);
        rates[j * columns.size() + std::ssize(lowest)] = static_cast<float>(rate);
        if (rate != kRateInSolid) continue;
        ++solid[j];
        first = j + 1;
      }
      lowest.push_back(static_cast<float>(first));
      overhung.at(first) += overhangs.emplace_back(static_cast<float>(column.overhang(first)));
    }
  Ground::Component found{
      MapLines({{0, grid.ny()}, period.z, period.x}, {{0, planes}, columns.z, columns.x}, rates),
      MapLines(period, columns, lowest), MapLines(period, columns, overhangs)};
  for (Index j = 0; j < grid.ny(); ++j) {
    found.open_share.push_back(1 - solid[j] / static_cast<double>(period.size()));
    found.volume_share.push_back(1 + (overhung[j] - solid[j]) / static_cast<double>(period.size()));
  }
  return found;
}

}  // namespace

std::shared_ptr<const Ground> ground_of(const Case& settings) {
  if (!relief_of(settings).exists()) return nullptr;
  static std::mutex mutex;
  static std::tuple<Relief, Grid, double> known;
  static std::shared_ptr<const Ground> ground;
  const std::lock_guard lock(mutex);
  const auto wanted = std::tie(relief_of(settings), settings.grid, settings.flow.viscosity);
  if (known != wanted) {
    Ground built{planes_of_ground(settings)};
    for (int c = 0; c < kComponents; ++c)
      built.components.at(c) = component_of(settings, c, built.planes);
    ground = std::make_shared<const Ground>(std::move(built));
    known = wanted;
  }
  return ground;
}

// The points of the plane above the crests' may be cut.
Index planes_of_ground(const Case& settings) {
  const Grid& grid = settings.grid;
  const Relief& relief = relief_of(settings);
  const auto above = std::ranges::upper_bound(grid.y_faces, grid.y_faces.front() + relief.crest);
  return relief.exists() ? above - grid.y_faces.begin() + 1 : 0;
}

// With one more component's worth while it is built.
double bytes_of_ground(const Case& settings) {
  if (!relief_of(settings).exists()) return 0;
  const Box columns = columns_of(relief_of(settings), settings.grid);
  return sizeof(float) *
         static_cast<double>((kComponents + 1) * planes_of_ground(settings) * columns.z.size() *
                             (columns.x.size() + 2 * MapLines::kRun));
}

}  // namespace millrace::inline cases
