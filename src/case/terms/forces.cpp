#include "case/terms/forces.hpp"

#include "case/map_doubts.hpp"

namespace millrace::inline cases::terms {
namespace {

using Settings = Forces::Settings;

// A force may move fluid at rest by a seventh of a cell in a step, as the pressure gradient may.
// That is the step of a drive whose frequency is this times the root of the force over the cell.
constexpr double kFrequencyOfPush = 0.66;
// A map that varies along x passes at most one cell in a step, as a turbine does.
constexpr double kFrequencyOfPassing = 0.25;

Forces::Kind kind_of(std::string_view name) {
  return static_cast<Forces::Kind>(std::ranges::find(kMapsOfForces, name) - kMapsOfForces.begin());
}

bool is_of_scalar(Forces::Kind kind) { return kind == Forces::kSource || kind == Forces::kDecay; }

std::string read_scalar(const Section& section, const NamedMaps& maps, const Case& c) {
  const auto given = section.find("scalar");
  const bool has_source = maps.contains("source");
  if (!has_source && !maps.contains("decay")) {
    if (given) given->reject("has an effect only if the file has a dataset source or decay");
    return "";
  }
  if (c.scalars.empty())
    section.find("path")->reject(
        fmt::format("names a file with a {}, but the case has no [[scalars]]",
                    has_source ? "source" : "decay"));
  if (!given && c.scalars.size() == 1) return c.scalars.front().name;
  std::vector<std::string_view> names;
  names.reserve(c.scalars.size());
  for (const ScalarSettings& scalar : c.scalars) names.push_back(scalar.name);
  return c.scalars[section.require({{"scalar"}, "\"heat\""}).choice(names)].name;
}

MappedForce read_force(const Section& section, const Case& c) {
  MappedForce force{maps_of(section, kMapsOfForces, c.grid)};
  force.scalar = read_scalar(section, force.maps, c);
  const auto factor = section.find("factor");
  if (factor) force.factor = read_in_time(*factor);
  for (const auto& [name, map] : force.maps) {
    if (kind_of(name) < Forces::kLinearDrag) continue;
    const char* const what = kind_of(name) == Forces::kDecay ? "a decay" : "a drag";
    if (map.least() < 0)
      section.find("path")->reject(fmt::format(
          "names a file whose {} falls to {:.4g}; {} is 0 or more", name, map.least(), what));
    if (factor && force.factor.least() < 0)
      factor->reject(fmt::format("must be 0 or more for {}", what));
  }
  return force;
}

// v's face takes from the plane below too.
std::vector<double> strongest_by_plane(const CellMap& map, double factor, Index ny) {
  const Box& window = map.window();
  if (map.period().y.size() == 1) return std::vector(ny, factor * map.strongest());
  std::vector<double> strongest(ny + 1);
  for (Index j = window.y.begin; j < window.y.end; ++j)
    for (Index k = window.z.begin; k < window.z.end; ++k)
      for (Index i = window.x.begin; i < window.x.end; ++i)
        for (const Index plane : {j, j + 1})
          strongest[plane] = std::max(strongest[plane], factor * std::abs(map.at(j, k, i)));
  return strongest;
}

using Shares = std::array<Forces::Share, kHolders.size()>;

// `whole` has the map's lines.
Shares shares_of(const CellMap& map, const MapLines& whole, Forces::Kind kind, const Case& c) {
  Shares shares;
  if (kind == Forces::kAlongY || is_of_scalar(kind)) return shares;
  const Box& window = map.window();
  const std::span<const float> all = map.values();
  const bool may_be_held = kind >= Forces::kLinearDrag && !wall_survey_of(c).covers.empty();
  const std::vector holders = may_be_held ? holders_of(map, c) : std::vector(all.size(), kNoWall);
  for (const Holder holder : kHolders) {
    auto& [lines, planes] = shares.at(holder);
    std::vector<float> own(all.size());
    for (Index n = 0; n < std::ssize(all); ++n) {
      if (holders[n] != holder || all[n] == 0) continue;
      own[n] = all[n];
      const Index j = window.y.begin + n / (window.z.size() * window.x.size());
      planes = {planes.empty() ? j : planes.begin, j + 1};
    }
    if (planes.empty()) continue;
    if (map.period().y.size() == 1) planes = {0, c.grid.ny()};
    lines = std::ranges::equal(own, all) ? whole : MapLines(map.period(), window, own);
  }
  return shares;
}

// Of the mean of one of the drags of a table of [[forces]].
double share_of_walls(const Case& settings, Index force, Forces::Kind kind) {
  double share = 0;
  for (const Cover& cover : wall_survey_of(settings).covers)
    if (cover.force == force &&
        kind == (cover.is_linear ? Forces::kLinearDrag : Forces::kQuadraticDrag))
      share += cover.share;
  return std::min(share, 1.0);
}

double size_of(const Polyline& factor) { return std::max(factor.greatest(), -factor.least()); }

}  // namespace

MILLRACE_JSON(MappedForce, maps, factor, scalar)

KeyTable Forces::keys() {
  const auto read = [](const Entry& entry, Case& c) {
    for (const Entry& table : entry.list(kMostForces)) {
      const Section section(table, case_schema());
      MappedForce force = read_force(section, c);
      note_doubt_of_tile(section, fmt::format("forces[{}]", of(c).size()), force.maps, c);
      c.own.edit<Settings>().all.push_back(std::move(force));
    }
  };
  // It only gives the stored case a version that earlier releases refuse.
  const Setting decays{"forces.decays",
                       [](const Case& c) {
                         return Json(std::ranges::any_of(of(c), [](const MappedForce& force) {
                           return force.maps.contains("decay");
                         }));
                       },
                       [](Case& /*settings*/, const Json& /*json*/) {}, kVersionOfDeclaredInputs};
  return {.keys = {{.name = "forces",
                    .settings = {since(kVersionOfThingsInFlow, OWN_SETTING(forces, all)), decays},
                    .read = read,
                    .members = {"path", "factor", "scalar", "tile", "data"}}}};
}

// A pattern that varies along both x and z may be oblique, and then turns the flow.
Traits Forces::traits(const Case& settings) {
  Traits traits = Traits::of_uniform({.steady_mean = true,
                                      .pulls_wall = !wall_survey_of(settings).covers.empty(),
                                      .is_local = true});
  bool turns = false;
  for (const MappedForce& force : of(settings)) {
    traits.steady_mean &= !force.factor.varies();
    traits.takes_momentum |= force.moves_fluid();
    for (const auto& [name, map] : force.maps) {
      const bool along_x = map.period().x.size() > 1, along_z = map.period().z.size() > 1;
      traits.tied_in_x |= along_x;
      traits.tied_in_z |= along_z;
      turns |= kind_of(name) == kAlongZ || (!is_of_scalar(kind_of(name)) && along_x && along_z);
    }
  }
  traits.no_cross_flow = traits.stress_along_x = !turns;
  return traits;
}

Limits Forces::limits(const Case& settings) {
  const Grid& grid = settings.grid;
  double push = 0;
  for (const Kind kind : {kAlongX, kAlongY, kAlongZ}) push += sizes(settings, kind).greatest;
  double frequency = kFrequencyOfPush * std::sqrt(push / std::min(grid.dx(), grid.dz()));
  for (const MappedForce& force : of(settings))
    for (const auto& [name, map] : force.maps)
      if (map.period().x.size() > 1)
        frequency = std::max(
            frequency, kFrequencyOfPassing * std::abs(settings.flow.frame_velocity) / grid.dx());
  double damping = sizes(settings, kLinearDrag).greatest;
  for (const ScalarSettings& scalar : settings.scalars)
    damping = std::max(damping, mapped_decay(settings, scalar));
  return {.drive_frequency = frequency,
          .damping = damping,
          .drag = sizes(settings, kQuadraticDrag).greatest};
}

Forces::Sizes Forces::sizes(const Case& settings, Kind kind, std::string_view scalar) {
  Sizes all;
  for (const MappedForce& force : of(settings))
    for (const auto& [name, map] : force.maps) {
      if (kind_of(name) != kind || (is_of_scalar(kind) && force.scalar != scalar)) continue;
      all.greatest += size_of(force.factor) * map.strongest();
      all.mean_size += size_of(force.factor) * map.mean_size();
    }
  return all;
}

double Forces::mean(const Case& settings, Kind kind, double from, double to) {
  double sum = 0;
  for (Index number = 0; const MappedForce& force : of(settings)) {
    const double unheld = 1 - share_of_walls(settings, number++, kind);
    for (const auto& [name, map] : force.maps)
      if (kind_of(name) == kind)
        sum +=
            (to > from ? force.factor.mean(from, to) : force.factor.at(from)) * map.mean() * unheld;
  }
  return sum;
}

bool Forces::push_changes(const Case& settings) {
  return std::ranges::any_of(of(settings), [](const MappedForce& force) {
    return force.moves_fluid() && force.factor.varies();
  });
}

Forces::Forces(const Case& settings) : settings_(&settings) {
  std::vector<Part> parts;
  for (const MappedForce& force : of(settings)) {
    const auto scalar = std::ranges::find(settings.scalars, force.scalar, &ScalarSettings::name) -
                        settings.scalars.begin();
    for (const auto& [name, map] : force.maps) {
      const Kind kind = kind_of(name);
      const MapLines lines(map);
      parts.push_back({lines, shares_of(map, lines, kind, settings), kind,
                       is_of_scalar(kind) ? kComponents + static_cast<int>(scalar) : kind,
                       &force.factor,
                       strongest_by_plane(map, size_of(force.factor), settings.grid.ny())});
    }
  }
  parts_ = std::move(parts);
}

PlaneRates Forces::rates(const Survey& plane) const {
  const Horizontal wind = plane.stream - Horizontal{-settings_->flow.frame_velocity, 0};
  PlaneRates rates;
  std::array<double, kMostFields> decays{};
  for (const Part& part : parts_) {
    if (part.kind == kDecay) decays.at(part.target) += part.strongest[plane.j];
    if (part.kind == kLinearDrag) rates.damping += part.strongest[plane.j];
    if (part.kind == kQuadraticDrag)
      rates.drag += 2 * part.strongest[plane.j] * (wind.magnitude() + plane.gusts);
  }
  rates.damping = std::max(rates.damping, std::ranges::max(decays));
  return rates;
}

}  // namespace millrace::inline cases::terms
