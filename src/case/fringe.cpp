#include "case/fringe.hpp"

#include "case/ambient.hpp"
#include "case/averages.hpp"
#include "case/key_rows.hpp"
#include "case/relief.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"
#include "case/terms/turbines.hpp"
#include "case/walls/wall_facts.hpp"

namespace millrace::inline cases {
namespace {

using Settings = Fringe::Settings;
using Span = Fringe::Span;
using FringeKind = Fringe::Kind;

// A step may carry the flow across three cells, and must not jump the fringe.
constexpr Index kFewestCells = 8;
// The ground's hold reaches this far from it.
constexpr Index kCellsFromGround = 2;

Span read_span(const Entry& entry, double length, Index cells) {
  const double share = std::clamp((kFewestCells + 1.0) / static_cast<double>(cells), 0.2, 1.0);
  const std::string example = fmt::format("[{:.4g}, {:g}]", (1 - share) * length, length);
  const std::string range = fmt::format("from 0 to the box's {:g}", length);
  const auto ends = entry.tuple(2, example);
  const Span span{ends[0].number({0, length, range}), ends[1].number({0, length, range})};
  const double least = kFewestCells * length / static_cast<double>(cells);
  if (with_rounding(span[1] - span[0]) < least)
    entry.reject(fmt::format("must rise by at least {} cells, or {:.4g}, as {} does", kFewestCells,
                             least, example));
  if (length - (span[1] - span[0]) < 2 * length / static_cast<double>(cells))
    entry.reject(fmt::format("leaves no flow outside the fringe; give one such as {}", example));
  return span;
}

void read_values_of_scalars(const Entry& entry, Case& c) {
  scalars_key().read(entry, c);
  for (auto scalar = c.scalars.begin(); const Entry& table : entry.list(kMostScalars)) {
    if (const auto value = Section(table, case_schema()).find("inflow"))
      c.own.edit<Settings>().scalars[scalar->name] = value->number(kFinite);
    ++scalar;
  }
}

// Whether the span, or one of its periodic images, comes nearer to `place` than `reach`.
bool is_near(const std::optional<Span>& span, double place, double reach, double period) {
  if (!span) return false;
  const auto [from, to] = *span;
  return std::abs(std::remainder(place - (from + to) / 2, period)) < (to - from) / 2 + reach;
}

// A fringe would cancel the turbine's thrust, and blow through the ground.
void require_empty(const Entry& table, const Case& c) {
  const Settings& own = Fringe::of(c);
  const Grid& grid = c.grid;
  for (Index number = 1; const terms::Turbine& turbine : terms::Turbines::of(c)) {
    const double radius = turbine.diameter / 2;
    if (is_near(own.x, turbine.position[kU], radius * std::abs(turbine.axis().w) + 2 * grid.dx(),
                grid.lx) ||
        is_near(own.z, turbine.position[kW], radius, grid.lz))
      table.reject(fmt::format(
          "has its fringe on turbine {}; move one of them, to a few diameters apart", number));
    ++number;
  }
  const Relief& relief = relief_of(c);
  if (!relief.exists()) return;
  // Beyond one period, a built-in shape has nothing new.
  const Box period = relief.period(grid);
  for (Index k = 0; k < (own.z ? grid.nz : period.z.size()); ++k)
    for (Index i = 0; i < grid.nx; ++i) {
      const double x = (static_cast<double>(i) + 0.5) * grid.dx();
      const double z = (static_cast<double>(k) + 0.5) * grid.dz();
      if ((is_near(own.x, x, kCellsFromGround * grid.dx(), grid.lx) ||
           is_near(own.z, z, kCellsFromGround * grid.dz(), grid.lz)) &&
          relief.height_at(grid, x, z) > 0)
        table.reject(fmt::format(
            "brings in a flow over a flat wall, but the ground is raised at x = {:.4g}, z = "
            "{:.4g}; give [surface] a map that is 0 in the fringe, and for {} cells beside it",
            x, z, kCellsFromGround));
    }
}

// For each cell of a map's period along an axis, its share of the cells outside the span.
std::vector<double> shares_outside(const std::optional<Span>& span, Index period, Index cells,
                                   double length) {
  std::vector<double> shares(period);
  double all = 0;
  for (Index n = 0; n < cells; ++n)
    if (!is_near(span, (static_cast<double>(n) + 0.5) * length / static_cast<double>(cells), 0,
                 length)) {
      ++shares[n % period];
      ++all;
    }
  for (double& share : shares) share /= std::max(all, 1.0);
  return shares;
}

// A map may reach through the fringe, as a uniform source does. This asks whether its mean size
// outside is under half of that over the box.
bool lies_in_fringe(const CellMap& map, const Case& c) {
  const Settings& own = Fringe::of(c);
  const Box &period = map.period(), &window = map.window();
  const auto in_x = shares_outside(own.x, period.x.size(), c.grid.nx, c.grid.lx),
             in_z = shares_outside(own.z, period.z.size(), c.grid.nz, c.grid.lz);
  double outside = 0;
  for (Index j = window.y.begin; j < window.y.end; ++j)
    for (Index k = window.z.begin; k < window.z.end; ++k)
      for (Index i = window.x.begin; i < window.x.end; ++i)
        outside += in_z[k] * in_x[i] * std::abs(map.at(j, k, i));
  return 2 * outside < map.mean_size() * static_cast<double>(period.y.size());
}

void require_maps_outside(const Entry& table, const Case& c) {
  for (const terms::MappedForce& force : terms::Forces::of(c))
    for (const auto& [name, map] : force.maps)
      if (name != "decay" && lies_in_fringe(map, c))
        table.reject(fmt::format(
            "has its fringe on most of the map {}, and would undo it; move one of them", name));
}

void complete_profile(const Entry& table, Case& c) {
  std::optional<StartKind>& profile = c.own.edit<Settings>().profile;
  if (!profile && (c.initial.is_stored() || c.initial.kind == StartKind::rest))
    table.reject(
        "has kind = \"mean\", and this start has no built-in profile; add profile = \"laminar\" or "
        "\"turbulent\"");
  profile = profile.value_or(c.initial.kind);
  const Case ambient = ambient_of(c);
  if (Drives::acts(ambient) || sine_on_walls(ambient) ||
      std::ranges::any_of(ambient.scalars, &ScalarSettings::has_unsteady_walls))
    table.reject(
        "has kind = \"mean\", whose profile cannot follow a drive or a wall that changes in time; "
        "use \"precursor\"");
}

void check(const Section& top, Case& c) {
  const Settings& own = Fringe::of(c);
  if (!Fringe::acts(c)) {
    if (!own.scalars.empty())
      top.find("scalars")->reject(
          "has a value for the inflow, but the case has no [inflow]. Add that, or remove the "
          "scalar with a map named decay under [[forces]]");
    return;
  }
  const Entry table = *top.find("inflow");
  if (c.solver.scheme == Scheme::rk3)
    table.reject("is blended in once a step, so it cannot go with solver.scheme = \"rk3\"");
  if (Fringe::expected_speed(c) == 0)
    table.reject("needs a flow through the box, and maps do not drive it; give [flow] a drive");
  for (const AverageSettings& average : local_averages_of(c))
    if (!average.keeps_x || (own.z && !average.keeps_z))
      table.reject(
          fmt::format("would be counted in an average along its fringe; give each of "
                      "[[statistics.averages]] keep = {}",
                      own.z ? R"(["x", "z"])" : R"(["x"] or ["x", "z"])"));
  require_empty(table, c);
  require_maps_outside(table, c);
  if (is_ambient_given(c)) complete_profile(table, c);
}

}  // namespace

MILLRACE_JSON_ENUM(FringeKind, {Fringe::Kind::none, "none"}, {Fringe::Kind::precursor, "precursor"},
                   {Fringe::Kind::mean, "mean"})

terms::Traits Fringe::traits(const Case& settings) {
  terms::Traits traits = terms::Traits::of_nothing();
  traits.takes_momentum = traits.tied_in_x = true;
  traits.tied_in_z = of(settings).z.has_value();
  traits.no_cross_flow = !traits.tied_in_z;
  return traits;
}

double Fringe::expected_speed(const Case& settings) {
  const InPlane through = through_flow(settings), walls = mean_wall_velocity(settings);
  return std::max({norm({through[0] + walls[0], through[1] + walls[1]}),
                   norm(sliding_velocity(settings)) / 2, drives_of(settings).greatest_speed});
}

Key Fringe::key_of_scalars() {
  Key key = scalars_key();
  key.settings.push_back(since(kVersionOfDeclaredInputs, OWN_SETTING(inflow, scalars)));
  key.read = read_values_of_scalars;
  key.members.emplace_back("inflow");
  return key;
}

KeyTable Fringe::keys() {
  const auto read_kind = [](const Entry& entry, Case& c) {
    c.own.edit<Settings>().kind = Kind(1 + entry.choice({"precursor", "mean"}));
  };
  const auto read_x = [](const Entry& entry, Case& c) {
    c.own.edit<Settings>().x = read_span(entry, c.grid.lx, c.grid.nx);
  };
  const auto read_z = [](const Entry& entry, Case& c) {
    c.own.edit<Settings>().z = read_span(entry, c.grid.lz, c.grid.nz);
  };
  const auto read_profile = [](const Entry& entry, Case& c) {
    c.own.edit<Settings>().profile =
        entry.choice({"laminar", "turbulent"}) == 0 ? StartKind::laminar : StartKind::turbulent;
  };
  const auto complete = [](const Section& section, Case& c) {
    if (!acts(c) && !of(c).x && !of(c).z) return;
    section.require({{"kind"}, "\"precursor\""});
    section.require({{"x"}, "[21.0, 24.0]"});
  };
  return {.name = "inflow",
          .keys = {{"kind", {OWN_SETTING(inflow, kind)}, read_kind},
                   {"x", {OWN_SETTING(inflow, x)}, read_x},
                   {"z", {OWN_SETTING(inflow, z)}, read_z},
                   {"profile",
                    {OWN_SETTING(inflow, profile)},
                    read_profile,
                    kFixed,
                    {is_ambient_given, "with kind = \"mean\""}}},
          .complete = complete,
          .since_version = kVersionOfDeclaredInputs};
}

KeyTable Fringe::checks() { return {.complete = check}; }

}  // namespace millrace::inline cases
