// The keys that say which flow is simulated: its drive and its scalars. case/terms and case/walls
// have those of its forces and its walls.
#include <algorithm>
#include <regex>

#include "base/error.hpp"
#include "case/ambient.hpp"
#include "case/extremes.hpp"
#include "case/key_rows.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"
#include "case/terms/rotation.hpp"
#include "case/terms/surface.hpp"
#include "case/walls/conditions.hpp"

namespace millrace::inline cases {
namespace {

constexpr std::size_t kMostPairs = 1000;

constexpr AllowedRange kTimes{0, kLargestNumber, "given at times of 0 or more"};

// The automatic frame may lie outside the flow's speeds by this many times their greatest spread.
constexpr double kFarthestFrame = 2;

// `pairs` describes them to the user, and `value_of` reads the second of each.
Polyline through_pairs(const Entry& entry, std::string_view place, const AllowedRange& places,
                       const std::string& pairs, const auto& value_of) {
  std::vector<Polyline::Point> points;
  for (const Entry& pair : entry.list(kMostPairs)) {
    const auto parts = pair.tuple(2, "each of its " + pairs);
    const double at = parts[0].number(places);
    if (!points.empty() && at <= points.back()[0])
      pair.reject(
          fmt::format("must rise in {}, but {} is followed by {}", place, points.back()[0], at));
    points.push_back({at, value_of(parts[1])});
  }
  if (points.empty()) entry.reject("is empty; give a number, or " + pairs);
  return Polyline::through(std::move(points));
}

// A number, or pairs of a `place` and a value.
Polyline polyline(const Entry& entry, std::string_view place, const AllowedRange& places) {
  const std::string pairs = fmt::format("pairs of {} and value, such as [[{}, 1.0], [{}, 2.0]]",
                                        place, places.low, places.low + 1);
  if (!entry.is_list()) return entry.number({kFinite.low, kFinite.high, "a number, or " + pairs});
  return through_pairs(entry, place, places, pairs,
                       [](const Entry& value) { return value.number(kFinite); });
}

// Pairs of a time and [u, w]; or else [u, w], each of which is a number or pairs.
VelocityInTime velocity_in_time(const Entry& entry) {
  const std::string pairs =
      "pairs of time and velocity, such as [[0, [1.0, 0.0]], [1, [2.0, 0.0]]]";
  const std::string example = "[1.0, 0.0], for u and w";
  const auto first_of = [](const std::optional<Entry>& list) -> std::optional<Entry> {
    if (!list || !list->is_list() || list->list(kMostPairs).empty()) return std::nullopt;
    return list->list(kMostPairs).front();
  };
  const std::optional<Entry> time = first_of(first_of(entry));
  const auto line = [&](std::size_t axis) {
    if (!time || time->is_list())
      return read_in_time(entry.tuple(2, example + ", or " + pairs)[axis]);
    return through_pairs(entry, "time", kTimes, pairs, [&](const Entry& value) {
      return value.tuple(2, example)[axis].number(kFinite);
    });
  };
  return {line(0), line(1)};
}

// Returns its value at time 0.
double read_drive(const Entry& entry, Case& c) {
  const Polyline line = read_in_time(entry);
  if (line.varies()) c.own.edit<Drives>().along_x = line;
  return line.at(0);
}

void read_pulsation(const Entry& entry, Case& c) {
  const Section section(entry, case_schema());
  const Pulsation pulsation{section.require({{"amplitude"}, "0.5"}).number(kFinite),
                            section.require({{"period"}, "8.0"}).number(kPositive)};
  c.own.edit<Drives>().pulsation = pulsation;
  if (const auto phase = section.find("phase"))
    c.own.edit<Origins>().given.pulsation = phase->number(kPhases);
}

// It names a dataset beside the velocity's, and columns of the diagnostics.
std::string scalar_name(const Entry& entry, const Case& c) {
  std::string name = entry.text(32);
  if (!std::regex_match(name, std::regex("[A-Za-z][A-Za-z0-9_]*")))
    entry.reject("must begin with a letter, and hold only letters, digits and _");
  if (std::regex_match(
          name, std::regex("[uvwp]|[xyz](_.*)?|time|step|probe|velocity|pressure|component")))
    entry.reject(fmt::format("cannot be \"{}\", which the result files use; choose another", name));
  if (std::ranges::count(c.scalars, name, &ScalarSettings::name) > 0)
    entry.reject(fmt::format("\"{}\" is given to two scalars; rename one", name));
  return name;
}

void read_scalars(const Entry& entry, Case& c) {
  for (const Entry& table : entry.list(kMostScalars)) {
    const Section section(table, case_schema());
    ScalarSettings scalar{scalar_name(section.require({{"name"}, "\"heat\""}), c),
                          number_or(section, "prandtl", kPositive, 1)};
    for (const std::size_t wall : {0, 1}) {
      const std::string_view value = wall == 0 ? "bottom_value" : "top_value";
      const std::string_view flux = wall == 0 ? "bottom_flux" : "top_flux";
      if (const auto given = section.find(value)) scalar.values[wall] = read_in_time(*given);
      if (const auto given = section.find(flux)) scalar.fluxes[wall] = read_in_time(*given);
    }
    scalar.source = number_or(section, "source", kFinite, 0);
    scalar.buoyancy = number_or(section, "buoyancy", kFinite, 0);
    scalar.noise = number_or(section, "noise", kNotNegative, 0);
    if (const auto given = section.find("initial"))
      scalar.initial = polyline(*given, "y", {-1, 1, "given at heights y from -1 to 1"});
    c.scalars.push_back(scalar);
  }
}

void read_re_bulk(const Entry& entry, Case& c) {
  c.flow.viscosity = 1 / entry.number(kPositive);
  c.flow.bulk_velocity = 1;
}

void read_re_tau(const Entry& entry, Case& c) {
  c.flow.viscosity = 1 / entry.number(kPositive);
  c.flow.pressure_gradient = 1;
}

void read_frame(const Entry& entry, Case& c) {
  if (entry.is_list())
    entry.reject("cannot change in time; give one number, or \"auto\" to suit the whole drive");
  if (!entry.is("auto"))
    c.flow.frame_velocity = entry.number({kFinite.low, kFinite.high, "\"auto\" or a number"});
}

void require_viscosity_where_walls_act(const Section& section, const Case& c) {
  if (c.flow.viscosity > 0) return;
  const auto refuse = [&](std::string_view keys) {
    section.find("viscosity")
        ->reject(fmt::format("is 0, so {} would have no effect; change one of them", keys));
  };
  if (has_moving_walls(c)) refuse("walls.bottom_velocity, top_velocity or oscillation");
  if (!has_plain_walls(c))
    section.find("viscosity")->reject("is 0, but slip and blowing need walls that hold the fluid");
  for (const ScalarSettings& scalar : c.scalars)
    if (scalar.values[0] || scalar.values[1] || scalar.fluxes != decltype(scalar.fluxes){})
      refuse(
          fmt::format("bottom_value, top_value, bottom_flux or top_flux of \"{}\"", scalar.name));
}

// The frame has one speed. It suits the strongest flow, as far as it can while it stays between the
// walls' speeds and the bulk's at all times, where it is never less accurate than a grid at rest.
double frame_for_extremes(const Section& section, const std::vector<Extreme>& extremes) {
  const double low = std::ranges::max(extremes, {}, &Extreme::slowest).slowest;
  const double high = std::ranges::min(extremes, {}, &Extreme::fastest).fastest;
  const Extreme strongest = std::ranges::max(extremes, {}, &Extreme::stirring);
  if (low <= high) return std::clamp(strongest.frame, low, high);
  if (const double spread = strongest.stirring;
      spread > 0 && (low - high) / 2 > kFarthestFrame * spread)
    section.reject(fmt::format(
        "has a drive that the grid cannot follow: the grid moves at one speed, but the walls "
        "take the whole flow from {:.3g} to {:.3g}, and its speed past them is only {:.3g}. Give "
        "the flow as the walls see it, or set frame_velocity to accept the grid's errors",
        high, low, spread));
  return (low + high) / 2;
}

void complete_flow(const Section& section, Case& c) {
  FlowSettings& flow = c.flow;
  if (!flow.bulk_velocity && !flow.pressure_gradient) {
    if (!has_moving_walls(c) && c.scalars.empty() && !terms::Forces::acts(c))
      section.require(
          {{"bulk_velocity", "pressure_gradient", "re_bulk", "re_tau", "geostrophic_wind"}, "1.0"});
    flow.pressure_gradient = 0;
  }
  require_viscosity_where_walls_act(section, c);
  expect_velocities(c);
  const std::vector<Extreme> extremes = extremes_of(ambient_of(c));
  expect_extremes(extremes, c);
  if (const auto frame = section.find("frame_velocity"); !frame || frame->is("auto"))
    flow.frame_velocity =
        extremes.empty() ? automatic_frame(c) : frame_for_extremes(section, extremes);
  terms::Surface::require_fit_to_flow(section, c);
}

}  // namespace

double number_or(const Section& section, std::string_view key, const AllowedRange& interval,
                 double otherwise) {
  const auto entry = section.find(key);
  return entry ? entry->number(interval) : otherwise;
}

Polyline read_in_time(const Entry& entry) { return polyline(entry, "time", kTimes); }

InPlane read_velocity(const Entry& entry, std::optional<VelocityInTime>& lines) {
  const VelocityInTime given = velocity_in_time(entry);
  if (given[0].varies() || given[1].varies()) lines = given;
  return {given[0].at(0), given[1].at(0)};
}

double thickness(const Entry& entry, const Case& c) {
  const std::string range = fmt::format("above 0 and at most {}", height_of(c.grid));
  return entry.number({kPositive.low, height_of(c.grid), range});
}

void fit_flow_to_box(const Section& grid, Case& c) {
  fit_walls_to_box(grid, c);
  for (const ScalarSettings& scalar : c.scalars)
    if (scalar.initial && scalar.initial->points().back()[0] > c.grid.y_faces.back())
      grid.find("size")->reject(fmt::format(
          "puts the wall at y = -1 and the lid at y = 0, but initial of \"{}\" goes on to y = {}",
          scalar.name, scalar.initial->points().back()[0]));
}

Key scalars_key() {
  return {.name = "scalars",
          .settings = {SETTING(scalars)},
          .read = read_scalars,
          .members = {"name", "prandtl", "bottom_value", "bottom_flux", "top_value", "top_flux",
                      "source", "buoyancy", "noise", "initial"},
          .rival_members = {{"bottom_value", "bottom_flux"}, {"top_value", "top_flux"}}};
}

KeyTable flow_table() {
  const Effect unturned{[](const Case& c) { return !c.flow.geostrophic_wind; },
                        "on a flow rate or a pressure gradient, in place of geostrophic_wind"};
  return {
      .name = "flow",
      .required = true,
      .needs = {{{"viscosity", "re_bulk", "re_tau"}, "3.5714e-4"}},
      .rivals = {{"re_bulk", "re_tau", "bulk_velocity", "pressure_gradient", "geostrophic_wind"},
                 {"re_bulk", "re_tau", "viscosity"}},
      .keys =
          {
              {"viscosity", PLAIN(flow.viscosity, number(kNotNegative))},
              {"bulk_velocity",
               {SETTING(flow.bulk_velocity), DRIVE_SETTING(flow, along_x)},
               [](const Entry& entry, Case& c) { c.flow.bulk_velocity = read_drive(entry, c); }},
              {"pressure_gradient",
               {SETTING(flow.pressure_gradient), DRIVE_SETTING(flow, along_x)},
               [](const Entry& entry, Case& c) {
                 c.flow.pressure_gradient = read_drive(entry, c);
               }},
              {"re_bulk", {SETTING(flow.viscosity), SETTING(flow.bulk_velocity)}, read_re_bulk},
              {"re_tau", {SETTING(flow.viscosity), SETTING(flow.pressure_gradient)}, read_re_tau},
              terms::Rotation::rotation_key(),
              terms::Rotation::wind_key(),
              {"pulsation",
               {DRIVE_SETTING(flow, pulsation),
                ORIGIN_SETTING("flow.pulsation_phase", given.pulsation)},
               read_pulsation,
               kFixed,
               unturned,
               {"amplitude", "period", "phase"}},
              {"frame_velocity", {SETTING(flow.frame_velocity)}, read_frame},
          },
      .derived = {SETTING(flow.expected_bulk_velocity), SETTING(flow.expected_friction_velocity),
                  DRIVE_SETTING(flow, greatest_speed), DRIVE_SETTING(flow, greatest_friction),
                  DRIVE_SETTING(flow, strongest_time), DRIVE_SETTING(flow, strongest_flow_rate),
                  ORIGIN_SETTING("initial.inherited", inherited)},
      .complete = complete_flow};
}

}  // namespace millrace::inline cases
