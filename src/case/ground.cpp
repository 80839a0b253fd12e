#include "case/ground.hpp"

#include <cmath>
#include <mutex>
#include <utility>

#include "case/bisection.hpp"
#include "case/dead_ends.hpp"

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
        component_(component),
        k_(k),
        i_(i),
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

  // The ground in cell j, less the fluid below it, if its point is the lowest that is not solid.
  double share_of_floor(Index j) const {
    return on_faces_ ? 0 : std::clamp((seen_surface() - grid_.y_faces[j]) / grid_.dy(j), -1.0, 1.0);
  }

  // What its points that are not solid add to their shares below the crests, for cubes to have
  // their true volume. A solid column divides its missed cover among the open ones beside it.
  double share_of_cubes() const {
    if (on_faces_ || !relief_of(settings_).has_cubes() || !is_open()) return 0;
    double share = missed_cover();
    for (const Column& other : neighbours())
      if (!other.is_open())
        share += other.missed_cover() /
                 static_cast<double>(std::ranges::count_if(other.neighbours(), &Column::is_open));
    return share;
  }

  // On the side of a block, its points count as solid up to the top. This is the fluid that they
  // hide in cell j, above the lower block on the other side.
  double fluid_beside_block(Index j) const {
    if (on_faces_ || !relief_of(settings_).has_blocks) return 0;
    const InPlane across = component_ == kU ? InPlane{grid_.dx(), 0} : InPlane{0, grid_.dz()};
    const double foot = std::min(surface_towards(across, -0.5), surface_towards(across, 0.5));
    const double height =
        std::min(surface_, grid_.y_faces[j + 1]) - std::max(foot, grid_.y_faces[j]);
    return std::max(height, 0.0) / (2 * grid_.dy(j));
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

  bool is_open() const { return rate(0) != kRateInSolid; }

  // A column that is very near a cube's side is solid to the cube's top.
  double seen_surface() const {
    const Relief& relief = relief_of(settings_);
    return relief.has_cubes() && !is_open() ? grid_.y_faces.front() + relief.crest : surface_;
  }

  // The part of its area that cubes cover, less that which its points see.
  double missed_cover() const {
    const Relief& relief = relief_of(settings_);
    return relief.cover_of_cubes(grid_, x_, z_) -
           (seen_surface() - grid_.y_faces.front()) / relief.crest;
  }

  std::array<Column, 4> neighbours() const {
    const auto at = [&](Index k, Index i) { return Column(settings_, component_, k, i); };
    return {at(k_, i_ - 1), at(k_, i_ + 1), at(k_ - 1, i_), at(k_ + 1, i_)};
  }

  double part_to_surface(InPlane step, double y) const {
    return root_between(
        0, 1, [&](double part) { return surface_towards(step, part) >= y ? 1 : -1; }, kHalvings);
  }

  const Case& settings_;
  const Grid& grid_;
  int component_;
  Index k_, i_;
  bool on_faces_;
  double x_, z_;
  double surface_;
  std::array<Side, 4> sides_{
      {{{-grid_.dx(), 0}}, {{grid_.dx(), 0}}, {{0, -grid_.dz()}}, {{0, grid_.dz()}}}};
};

double part_below_crests(const Case& settings, Index j) {
  const Grid& grid = settings.grid;
  const double crests = grid.y_faces.front() + relief_of(settings).crest;
  return std::clamp((crests - grid.y_faces[j]) / grid.dy(j), 0.0, 1.0);
}

// Counts the fluid that solid points hide with the other points of their plane, evenly. A plane
// that has none passes it upwards. `hidden` and `volume` are sums over each plane's points.
void count_hidden_fluid(const Grid& grid, std::span<const double> hidden,
                        std::span<const float> rates, std::span<float> shares,
                        std::span<double> volume) {
  const Index columns = std::ssize(rates) / std::ssize(hidden);
  double depth = 0;
  for (Index j = 0; j < std::ssize(hidden); ++j) {
    depth += hidden[j] * grid.dy(j);
    const Index open = columns - std::ranges::count(rates.subspan(j * columns, columns),
                                                    static_cast<float>(kRateInSolid));
    if (depth == 0 || open == 0) continue;
    const double fluid = std::exchange(depth, 0) / grid.dy(j);
    volume[j] -= fluid;
    for (Index place = j * columns; place < (j + 1) * columns; ++place)
      if (rates[place] != kRateInSolid)
        shares[place] -= static_cast<float>(fluid / static_cast<double>(open));
  }
}

std::vector<float> rates_of(const Case& settings, int component, const Box& held) {
  std::vector<float> rates(held.size());
  const Index columns = held.z.size() * held.x.size();
  Index place = 0;
  for (Index k = held.z.begin; k < held.z.end; ++k)
    for (Index i = held.x.begin; i < held.x.end; ++i, ++place) {
      const Column column(settings, component, k, i);
      for (Index j = 0; j < held.y.end; ++j)
        rates[j * columns + place] = static_cast<float>(column.rate(j));
    }
  return rates;
}

Ground::Component component_of(const Case& settings, int component, const Box& held,
                               std::vector<float> rates) {
  const Grid& grid = settings.grid;
  const Box period = relief_of(settings).period(grid), columns{{0, 1}, held.z, held.x};
  const Index planes = held.y.end;
  std::vector<float> shares(rates.size());
  std::vector<double> points(grid.ny()), volume(grid.ny());  // that lie in the ground
  std::vector<double> hidden(planes);
  Index place = 0;
  for (Index k = columns.z.begin; k < columns.z.end; ++k)
    for (Index i = columns.x.begin; i < columns.x.end; ++i, ++place) {
      const Column column(settings, component, k, i);
      const double of_cubes = column.share_of_cubes();
      bool is_lowest = true;
      for (Index j = 0; j < planes; ++j) {
        float& rate = rates[j * columns.size() + place];
        const bool is_solid = rate == kRateInSolid;
        double share = is_solid ? 1 : of_cubes * part_below_crests(settings, j);
        if (is_lowest && !is_solid) share += column.share_of_floor(j);
        if (rate == kClosedFace) {
          rate = kRateInSolid;
          hidden[j] += 1 - std::exchange(share, 1);
        }
        volume[j] += shares[j * columns.size() + place] = static_cast<float>(share);
        if (is_solid) ++points[j];
        hidden[j] += column.fluid_beside_block(j);
        is_lowest = is_solid;
      }
    }
  count_hidden_fluid(grid, hidden, rates, shares, volume);
  const Box whole{{0, grid.ny()}, period.z, period.x};
  Ground::Component found{MapLines(whole, held, rates), MapLines(whole, held, shares)};
  for (Index j = 0; j < grid.ny(); ++j) {
    found.open_share.push_back(1 - points[j] / static_cast<double>(period.size()));
    found.volume_share.push_back(1 - volume[j] / static_cast<double>(period.size()));
  }
  return found;
}

Ground build_ground(const Case& settings) {
  const Relief& relief = relief_of(settings);
  Ground ground{planes_of_ground(settings)};
  const Box columns = columns_of(relief, settings.grid),
            held{{0, ground.planes}, columns.z, columns.x};
  FaceRates rates;
  for (int c = 0; c < kComponents; ++c) rates.at(c) = rates_of(settings, c, held);
  if (relief.closes_dead_ends) close_dead_ends(held, rates);
  for (int c = 0; c < kComponents; ++c)
    ground.components.at(c) = component_of(settings, c, held, std::move(rates.at(c)));
  return ground;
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
    ground = std::make_shared<const Ground>(build_ground(settings));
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

// Each component has two maps, and there is one more component's worth while it is built.
double bytes_of_ground(const Case& settings) {
  if (!relief_of(settings).exists()) return 0;
  const Box columns = columns_of(relief_of(settings), settings.grid);
  return 2 * sizeof(float) *
         static_cast<double>((kComponents + 1) * planes_of_ground(settings) * columns.z.size() *
                             (columns.x.size() + 2 * MapLines::kRun));
}

}  // namespace millrace::inline cases
