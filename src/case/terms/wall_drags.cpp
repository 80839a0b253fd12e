#include "case/terms/wall_drags.hpp"

#include <queue>

#include "case/relief.hpp"
#include "case/scales.hpp"
#include "case/terms/canopy.hpp"
#include "case/terms/drag_shapes.hpp"
#include "case/terms/forces.hpp"

namespace millrace::inline cases::terms {
namespace {

// Under this part of a layer's greatest drag is only its fringe, which does not count in its size.
constexpr double kFringe = 0.05;
// A layer touches what is within a cell of it, or within this part of its thickness.
constexpr double kNegligibleGap = 0.05;

bool repeats_within(const Box& part, const Box& whole) {
  return whole.x.size() % part.x.size() == 0 && whole.z.size() % part.z.size() == 0;
}

// A column that repeats over uneven ground stands for many, and gets `otherwise`.
double ground_under(const Box& period, const Case& settings, Index k, Index i, double otherwise) {
  const Relief& relief = relief_of(settings);
  const Grid& grid = settings.grid;
  if (!relief.exists()) return 0;
  if (!repeats_within(relief.period(grid), period)) return otherwise;
  return relief.height_at(grid, (static_cast<double>(i) + 0.5) * grid.dx(),
                          (static_cast<double>(k) + 0.5) * grid.dz());
}

// The y of that ground, or of the lower wall.
double floor_under(const Box& period, const Case& settings, Index k, Index i) {
  return settings.grid.y_faces.front() +
         ground_under(period, settings, k, i, relief_of(settings).crest);
}

// Whether plane j is within a cell of that y, or under it.
bool reaches_down_to(double y, const Grid& grid, Index j) {
  return grid.y_faces[std::max<Index>(j - 1, 0)] <= y;
}

// The planes in which a map may have any drag.
Range planes_of(const CellMap& map, const Grid& grid) {
  return map.period().y.size() == 1 ? Range{0, grid.ny()} : map.window().y;
}

const CellMap* map_of(const MappedForce& force, Forces::Kind kind) {
  const auto found = force.maps.find(std::string(kMapsOfForces.at(kind)));
  return found != force.maps.end() ? &found->second : nullptr;
}

// A map's values, without its rotors.
std::vector<float> rest_of(const CellMap& map, const Case& settings) {
  const Grid& grid = settings.grid;
  return without_rotors(map, grid, [&](MapCells::Cell at) {
    return reaches_down_to(floor_under(map.period(), settings, at.k, at.i), grid, at.j) ||
           (!settings.walls.open && at.j + 2 >= grid.ny());
  });
}

// One map's drag, with the other drags in its places, and without any rotors. A map that is the
// same at all heights is no part of any other's shape.
class Scene {
 public:
  Scene(const CellMap& own, const Case& settings)
      : settings_(settings), period_(own.period()), planes_(planes_of(own, settings.grid)) {
    const bool is_alone = period_.y.size() == 1;
    if (is_alone) add(own, 1);
    for (const MappedForce& force : Forces::of(settings))
      for (const Forces::Kind kind : {Forces::kLinearDrag, Forces::kQuadraticDrag})
        if (const CellMap* const map = map_of(force, kind); !is_alone && map != nullptr &&
                                                            map->period().y.size() > 1 &&
                                                            repeats_within(map->period(), period_))
          add(*map, force.factor.greatest());
    has_canopy_ = !is_alone && Canopy::acts(settings);
    if (has_canopy_) planes_ = {0, settings.grid.ny()};
  }

  const Box& period() const { return period_; }
  Range planes() const { return planes_; }
  double at(Index j, Index k, Index i) const {
    double sum = has_canopy_ ? Canopy(settings_).drag(kU, j) : 0;
    for (const Part& part : parts_)
      if (const Index place = part.cells.place_of({j, k, i}); place >= 0)
        sum += part.factor * part.drags[place];
    return sum;
  }

 private:
  struct Part {
    MapCells cells;
    std::vector<float> drags;
    double factor;
  };

  void add(const CellMap& map, double factor) {
    parts_.push_back({MapCells(map), rest_of(map, settings_), factor});
    const Range more = planes_of(map, settings_.grid);
    planes_ = {std::min(planes_.begin, more.begin), std::max(planes_.end, more.end)};
  }

  const Case& settings_;
  Box period_;
  Range planes_;
  bool has_canopy_ = false;
  std::vector<Part> parts_;
};

// The drag above one place.
class Column {
 public:
  Column(const Scene& scene, const Case& settings, Index k, Index i)
      : scene_(scene), settings_(settings), k_(k), i_(i), planes_(scene.planes()) {
    for (Index j = planes_.begin; j < planes_.end; ++j) drags_.push_back(scene.at(j, k, i));
  }

  // They part wherever the drag has fallen to the fringe of both what is below and what is above.
  std::vector<Range> layers() const {
    std::vector<double> above(drags_.size() + 1);
    for (std::size_t n = drags_.size(); n-- > 0;) above[n] = std::max(above[n + 1], drags_[n]);
    std::vector<Range> found{planes_};
    double below = 0;
    for (Index j = planes_.begin; j + 1 < planes_.end; ++j) {
      const double least = std::min(below, above[j + 1 - planes_.begin]);
      if (least > 0 && at(j) <= kFringe * least && at(j) < at(j + 1)) {
        found.back().end = j + 1;
        found.push_back({j + 1, planes_.end});
        below = 0;
      } else {
        below = std::max(below, at(j));
      }
    }
    return found;
  }

  // Nothing if it is loose: it has no holder of its own, and touches neither end of the column.
  std::optional<Holder> holder_of(Range layer) const {
    const Grid& grid = settings_.grid;
    Index peak = layer.begin;
    for (Index j = layer.begin; j < layer.end; ++j) peak = at(j) > at(peak) ? j : peak;
    if (at(peak) == 0) return kNoWall;
    while (at(layer.begin) < kFringe * at(peak)) ++layer.begin;
    while (at(layer.end - 1) < kFringe * at(peak)) --layer.end;
    if (const Index mid = layer.begin + layer.size() / 2; at(mid) >= at(peak) / 2) peak = mid;

    const double floor = floor_under(scene_.period(), settings_, k_, i_);
    const double bottom = grid.y_faces[layer.begin], top = grid.y_faces[layer.end];
    const double roof = grid.y_faces.back(), gap = kNegligibleGap * (top - bottom);
    const bool stands = reaches_down_to(floor + gap, grid, layer.begin);
    const bool hangs = grid.y_faces[std::min(layer.end + 1, grid.ny())] >= roof - gap;
    const bool is_open = settings_.walls.open;
    if (stands && !hangs) return kLowerWall;
    if (hangs && !stands) return is_open ? kNoWall : kUpperWall;
    const double middle = (bottom + top) / 2;
    if ((middle < floor / 2 || (stands && is_open)) && is_as_wide_as(top - floor, peak))
      return kLowerWall;
    if (!is_open && middle > roof / 2 && is_as_wide_as(roof - bottom, peak)) return kUpperWall;
    return stands ? std::optional(kNoWall) : std::nullopt;
  }

 private:
  double at(Index j) const { return drags_[j - planes_.begin]; }

  // In plane j of another column, or as far above its ground as that plane is here.
  double beside(Index j, Index k, Index i) const {
    const Grid& grid = settings_.grid;
    const double rise = ground_under(scene_.period(), settings_, k, i, 0) -
                        ground_under(scene_.period(), settings_, k_, i_, 0);
    if (rise == 0) return scene_.at(j, k, i);
    const double y = std::clamp(grid.y(j) + rise, grid.y(0), grid.y(grid.ny() - 1));
    const Index there = std::ranges::upper_bound(grid.y_faces, y) - grid.y_faces.begin() - 1;
    return std::max(scene_.at(j, k, i), scene_.at(there, k, i));
  }

  // Along both x and z, from plane j.
  bool is_as_wide_as(double width, Index j) const {
    const auto spans = [&](Index dk, Index di, double cell, Index period) {
      const Index wanted = std::min(static_cast<Index>(std::ceil(width / cell)), period);
      Index cells = 1;
      for (const Index way : {-1, 1})
        for (Index n = way;
             cells < wanted && beside(j, k_ + n * dk, i_ + n * di) >= kFringe * at(j); n += way)
          ++cells;
      return cells >= wanted;
    };
    return spans(0, 1, settings_.grid.dx(), scene_.period().x.size()) &&
           spans(1, 0, settings_.grid.dz(), scene_.period().z.size());
  }

  const Scene& scene_;
  const Case& settings_;
  Index k_, i_;
  Range planes_;
  std::vector<double> drags_;
};

// A loose cell goes to a wall if a chain of cells joins them, none of which is a mere fringe to it.
// So a trunk holds its crown, and the faint tails of two smooth shapes join nothing.
void join_loose_cells(const Scene& scene, const MapCells& cells,
                      std::vector<std::optional<Holder>>& holders) {
  const auto drag_in = [&](Index place) {
    const auto [j, k, i] = cells.at(place);
    return scene.at(j, k, i);
  };
  std::priority_queue<std::pair<double, Index>> reached;  // the chain's weakest drag, and its end
  for (Index n = 0; n < std::ssize(holders); ++n)
    if (holders[n].value_or(kNoWall) != kNoWall && drag_in(n) > 0) reached.emplace(drag_in(n), n);
  while (!reached.empty()) {
    const double weakest = reached.top().first;
    const Index from = reached.top().second;
    reached.pop();
    cells.for_each_neighbour(from, [&](Index to) {
      const double drag = holders[to] ? 0 : drag_in(to);
      if (drag == 0 || weakest < kFringe * drag) return;
      holders[to] = holders[from];
      reached.emplace(std::min(weakest, drag), to);
    });
  }
}

// For each wall. What lies under the ground drags nothing.
std::array<Cover, 2> covers_of(const CellMap& map, const Case& settings) {
  const Grid& grid = settings.grid;
  const Box& window = map.window();
  const Range planes = planes_of(map, grid);
  const std::vector<Holder> holders = holders_of(map, settings);
  const auto columns = static_cast<double>(map.period().x.size() * map.period().z.size());
  std::array<Cover, 2> covers{Cover{.side = kLowerWall}, Cover{.side = kUpperWall}};
  double all = 0;
  for (Index k = window.z.begin; k < window.z.end; ++k)
    for (Index i = window.x.begin; i < window.x.end; ++i) {
      const double floor = grid.y_faces.front() + ground_under(map.period(), settings, k, i,
                                                               relief_of(settings).mean_height);
      for (Index j = planes.begin; j < planes.end; ++j) {
        const double drag = map.at(j, k, i), bottom = std::max(grid.y_faces[j], floor);
        const Holder holder = holders[MapCells(map).place_of({j, k, i})];
        all += drag;
        if (holder == kNoWall) continue;
        const double depth = std::max(grid.y_faces[j + 1] - bottom, 0.0), y = bottom + depth / 2;
        Cover& cover = covers.at(holder);
        cover.share += drag;
        cover.amount += drag * depth / columns;
        cover.height += drag * depth / columns * 2 *
                        (holder == kLowerWall ? y - floor : grid.y_faces.back() - y);
      }
    }
  for (Cover& cover : covers)
    if (cover.amount > 0) {
      cover.share /= all;
      cover.height /= cover.amount;
    }
  return covers;
}

// The least and the greatest of its means over the planes.
std::array<double, 2> plane_means_of(const CellMap& map) {
  constexpr double kRounding = 1e-6;
  const Box& window = map.window();
  const Index cells = window.z.size() * window.x.size();
  std::vector<double> means(map.period().y.size());
  for (Index n = 0; const double value : map.values())
    means[window.y.begin + n++ / cells] +=
        value / static_cast<double>(map.period().z.size() * map.period().x.size());
  for (double& mean : means)
    if (std::abs(mean) < kRounding * map.strongest()) mean = 0;
  return {std::ranges::min(means), std::ranges::max(means)};
}

}  // namespace

MILLRACE_JSON(Cover, force, is_linear, side, share, amount, height)

std::vector<Holder> holders_of(const CellMap& drag, const Case& settings) {
  const Scene scene(drag, settings);
  Box window = drag.window();
  if (drag.period().y.size() > 1) window.y = scene.planes();
  const MapCells own(drag), cells(drag.period(), window);
  std::vector<std::optional<Holder>> holders(window.size());
  for (Index k = window.z.begin; k < window.z.end; ++k)
    for (Index i = window.x.begin; i < window.x.end; ++i) {
      const Column column(scene, settings, k, i);
      for (const Range layer : column.layers()) {
        const std::optional<Holder> holder = column.holder_of(layer);
        for (Index j = layer.begin; j < layer.end; ++j) holders[cells.place_of({j, k, i})] = holder;
      }
    }
  join_loose_cells(scene, cells, holders);
  std::vector<Holder> settled;
  for (const float rest : rest_of(drag, settings)) {
    const std::optional<Holder> holder = holders[cells.place_of(own.at(std::ssize(settled)))];
    settled.push_back(rest > 0 ? holder.value_or(kNoWall) : kNoWall);
  }
  return settled;
}

void survey_walls(Case& settings) {
  WallSurvey survey{.level = relief_of(settings).mean_height};
  bool forwards = false, backwards = false;
  for (Index number = 0; const MappedForce& force : Forces::of(settings)) {
    for (const Forces::Kind kind : {Forces::kLinearDrag, Forces::kQuadraticDrag})
      if (const CellMap* const map = map_of(force, kind))
        for (Cover cover : covers_of(*map, settings)) {
          cover.force = number;
          cover.is_linear = kind == Forces::kLinearDrag;
          if (cover.amount > 0) survey.covers.push_back(cover);
        }
    if (const CellMap* const map = map_of(force, Forces::kAlongZ))
      survey.is_pushed_aside |= plane_means_of(*map) != std::array{0.0, 0.0};
    if (const CellMap* const map = map_of(force, Forces::kAlongX)) {
      const auto [least, greatest] = plane_means_of(*map);
      const bool shears = least != greatest;
      forwards |=
          shears && std::max(force.factor.greatest(least), force.factor.greatest(greatest)) > 0;
      backwards |=
          shears && std::max(force.factor.greatest(-least), force.factor.greatest(-greatest)) > 0;
    }
    ++number;
  }
  survey.is_pushed_aside |= forwards && backwards && !settings.walls.open;
  settings.own.edit<WallSurvey>() = std::move(survey);
}

KeyTable wall_survey_table() {
  using Settings = WallSurvey;
  return {.derived = {since(kVersionOfDeclaredInputs, OWN_SETTING(wall_survey, covers)),
                      since(kVersionOfDeclaredInputs, OWN_SETTING(wall_survey, is_pushed_aside)),
                      since(kVersionOfDeclaredInputs, OWN_SETTING(wall_survey, level))},
          .complete = [](const Section& /*section*/, Case& c) { survey_walls(c); }};
}

bool maps_shear_planes(const Case& settings) {
  for (const MappedForce& force : Forces::of(settings))
    for (const Forces::Kind kind : {Forces::kAlongX, Forces::kAlongZ})
      if (const CellMap* const map = map_of(force, kind);
          map != nullptr && (force.factor.greatest() != 0 || force.factor.least() != 0))
        if (const auto [least, greatest] = plane_means_of(*map); least != greatest) return true;
  return false;
}

}  // namespace millrace::inline cases::terms
