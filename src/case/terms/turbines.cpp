#include "case/terms/turbines.hpp"

#include <numbers>

#include "base/portable_math.hpp"

namespace millrace::inline cases::terms {
namespace {

using Settings = Turbines::Settings;

// Each has a column in every row of the diagnostics.
constexpr Index kMostTurbines = 400;
constexpr double kMostYaw = 60;
constexpr double kMostThrustCoefficient = 4;  // at which momentum theory's wake stands still
// In a diameter.
constexpr double kFewestCellsAcross = 6;
constexpr double kFewestCellsAlong = 4;
constexpr double kRounding = 1e-9;
// The rate at which a disc's velocity answers to its thrust, in units of C_T' times that velocity
// over the diameter. It follows from a disc's added mass, which is a third of the diameter cubed.
constexpr double kResponse = 0.75 * std::numbers::pi;

double tallest_cell(const Turbine& turbine, const Grid& grid) {
  double tallest = 0;
  for (Index j = 0; j < grid.ny(); ++j)
    if (std::abs(grid.y(j) - turbine.position[kV]) < (turbine.diameter + grid.dy(j)) / 2)
      tallest = std::max(tallest, grid.dy(j));
  return tallest;
}

void require_fit(const Section& section, const Turbine& turbine, const Grid& grid) {
  const double diameter = turbine.diameter, top = grid.y_faces.back();
  const double lowest = turbine.position[kV] - diameter / 2, highest = lowest + diameter;
  if (lowest < -1 - kRounding || highest > top + kRounding)
    section.find("position")
        ->reject(fmt::format("makes the disc cut a wall: it reaches from y = {:.4g} to {:.4g}, and "
                             "the fluid from -1 to {}. Move it, or make it smaller",
                             lowest, highest, top));
  const Entry entry = *section.find("diameter");
  if (diameter > grid.lz) entry.reject("is wider than the box; widen grid.size in z");
  const auto require_cells = [&](char axis, double cells, double fewest) {
    if (cells + kRounding < fewest)
      entry.reject(
          fmt::format("is not resolved: it spans {:.3g} cells in {}, and needs at least "
                      "{}. Add cells in {}, or make it larger",
                      cells, axis, fewest, axis));
  };
  require_cells('x', diameter / grid.dx(), kFewestCellsAlong);
  require_cells('y', diameter / tallest_cell(turbine, grid), kFewestCellsAcross);
  require_cells('z', diameter * turbine.axis().u / grid.dz(), kFewestCellsAcross);
}

Turbine read_turbine(const Section& section, const Grid& grid) {
  const auto place = section.require({{"position"}, "[2.0, -0.7, 1.5]"}).tuple(3, "[x, y, z]");
  const auto along = [&](int axis, double length) {
    return place[axis].number({0, length, fmt::format("from 0 to {} in {}", length, "xyz"[axis])});
  };
  const Turbine turbine{
      {along(kU, grid.lx), place[kV].number(kFinite), along(kW, grid.lz)},
      section.require({{"diameter"}, "0.3"}).number(kPositive),
      section.require({{"thrust_coefficient"}, "1.33"})
          .number({0, kMostThrustCoefficient, "a local coefficient C_T' from 0 to 4"}),
      number_or(section, "yaw", {-kMostYaw, kMostYaw, "an angle from -60 to 60 degrees"}, 0)};
  require_fit(section, turbine, grid);
  return turbine;
}

bool overlap(const Turbine& a, const Turbine& b, const Grid& grid) {
  const double rise = a.position[kV] - b.position[kV];
  const double aside = std::remainder(a.position[kW] - b.position[kW], grid.lz);
  return std::abs(std::remainder(a.position[kU] - b.position[kU], grid.lx)) < grid.dx() &&
         std::sqrt(rise * rise + aside * aside) + kRounding < (a.diameter + b.diameter) / 2;
}

void read_farm(const Section& section, const Grid& grid, Settings& farms) {
  std::vector<Turbine>& all = farms.all;
  const Turbine first = read_turbine(section, grid);
  const auto count_of = [&](std::string_view key) {
    const auto entry = section.find(key);
    return entry ? entry->whole(1, kMostTurbines) : 1;
  };
  const Index rows = count_of("rows"), columns = count_of("columns");
  if (std::ssize(all) + rows * columns > kMostTurbines)
    section.reject(fmt::format("makes {} turbines in all, and a case may have {}",
                               std::ssize(all) + rows * columns, kMostTurbines));
  InPlane spacing{grid.lx / static_cast<double>(rows), grid.lz / static_cast<double>(columns)};
  if (const auto given = section.find("spacing")) {
    if (rows * columns == 1) given->reject("has an effect only with rows or columns");
    const auto parts = given->tuple(2, "[2.1, 1.5], in x and z");
    spacing = {parts[0].number(kPositive), parts[1].number(kPositive)};
  }
  const auto staggered = section.find("staggered");
  if (staggered && rows == 1) staggered->reject("has an effect only with rows");
  for (Index n = 0; n < rows * columns; ++n) {
    const Index row = n / columns;
    const double shift = staggered && staggered->boolean() && row % 2 == 1 ? 0.5 : 0;
    farms.overrun_box |= static_cast<double>(row) * spacing[0] >= grid.lx ||
                         std::max(static_cast<double>(n % columns), shift) * spacing[1] >= grid.lz;
    Turbine turbine = first;
    auto& [x, y, z] = turbine.position;
    x = std::fmod(x + static_cast<double>(row) * spacing[0], grid.lx);
    z = std::fmod(z + (static_cast<double>(n % columns) + shift) * spacing[1], grid.lz);
    for (std::size_t other = 0; other < all.size(); ++other)
      if (overlap(turbine, all[other], grid))
        section.reject(
            fmt::format("makes turbine {} overlap turbine {}, at x = {:.4g} and z = "
                        "{:.4g} of the periodic box; move one",
                        all.size() + 1, other + 1, x, z));
    all.push_back(turbine);
  }
}

}  // namespace

MILLRACE_JSON(Turbine, position, diameter, thrust_coefficient, yaw)

double Turbine::thrust(double velocity) const {
  return thrust_coefficient * (std::numbers::pi / 8) * diameter * diameter * velocity *
         std::abs(velocity);
}

Horizontal Turbine::axis() const {
  const double angle = yaw * std::numbers::pi / 180;
  return {portable::cos(angle), portable::sin(angle)};
}

KeyTable Turbines::keys() {
  const auto read = [](const Entry& entry, Case& c) {
    for (const Entry& table : entry.list(kMostTurbines))
      read_farm(Section(table, case_schema()), c.grid, c.own.edit<Settings>());
  };
  return {.keys = {{.name = "turbines",
                    .settings = {since(kVersionOfThingsInFlow, OWN_SETTING(turbines, all))},
                    .read = read,
                    .members = {"position", "diameter", "thrust_coefficient", "yaw", "rows",
                                "columns", "spacing", "staggered"}}},
          .derived = {since(kVersionOfThingsInFlow, OWN_SETTING(turbines, overrun_box))}};
}

Traits Turbines::traits(const Case& settings) {
  const bool aligned =
      std::ranges::all_of(of(settings), [](const Turbine& turbine) { return turbine.yaw == 0; });
  return {.no_cross_flow = aligned,
          .stress_along_x = aligned,
          .steady_mean = true,
          .takes_momentum = true,
          .is_local = true,
          .tied_in_x = true,
          .tied_in_z = true};
}

// A cell meets a disc's whole rise as the grid moves by two of its knots.
Limits Turbines::limits(const Case& settings) {
  return {.drive_frequency = std::abs(settings.flow.frame_velocity) /
                             (2 * kCellsBetweenKnots * settings.grid.dx())};
}

double Turbines::rim_of(const Turbine& turbine, const Grid& grid) {
  return kCellsInRim * std::max(tallest_cell(turbine, grid), grid.dz() / turbine.axis().u);
}

std::string Turbines::column_of(Index number) {
  return fmt::format("turbine_{:03}_velocity", number + 1);
}

Turbines::Turbines(const Case& settings)
    : settings_(&settings), discs_(tabulate(std::ssize(of(settings)), [&](Index n) {
        return disc_of(of(settings)[n], settings.grid);
      })) {}

Turbines::Disc Turbines::disc_of(const Turbine& turbine, const Grid& grid) {
  const Horizontal axis = turbine.axis();
  const double knot = kCellsBetweenKnots * grid.dx();
  const double rim = rim_of(turbine, grid);
  const double outer = turbine.diameter / 2 + rim;
  Disc disc{.turbine = turbine, .half_length = 2 * knot + outer * std::abs(axis.w)};
  Plane& plane = disc.unit;
  plane.reach.z = Reach::Side::around(turbine.position[kW], outer * axis.u, grid.dz(), grid.nz);
  plane.radius = turbine.diameter / 2;
  plane.per_rim = 1 / (2 * rim);
  plane.per_knot = 1 / knot;
  plane.per_cosine = 1 / axis.u;
  plane.shear = axis.w / axis.u;

  // Over the cells, as seen along x: the cover where u and w live, and its square where u does.
  Horizontal area;
  double squares = 0;
  for (Index j = 0; j < grid.ny(); ++j) {
    plane.rise = grid.y(j) - turbine.position[kV];
    if (std::abs(plane.rise) >= outer) continue;
    disc.planes = {disc.planes.empty() ? j : disc.planes.begin, j + 1};
    for (Index k = 0; k < plane.reach.z.cells.size(); ++k) {
      const double z = plane.reach.z.offset + static_cast<double>(k) * grid.dz();
      const double cell = grid.dy(j) * grid.dz(), cover = plane.across(z + grid.dz() / 2);
      area.add({cell * cover, cell * plane.across(z)});
      squares += cell * cover * cover;
    }
  }
  plane.force = {axis.u / (area.u * knot), axis.w / (area.w * knot)};
  // A thrust that is spread more thinly slows the flow less, by this factor.
  const double focus =
      std::numbers::pi * plane.radius * plane.radius * axis.u * squares / (area.u * area.u);
  disc.correction = 1 / (1 + turbine.thrust_coefficient / 4 * (1 - focus));
  return disc;
}

// The rate is doubled, since the thrust is extrapolated from the last two steps.
PlaneRates Turbines::rates(const Survey& plane) const {
  double per_speed = 0;
  for (const Disc& disc : discs_)
    if (const double coefficient = disc.turbine.thrust_coefficient; disc.planes.contains(plane.j))
      per_speed = std::max(per_speed, 4 * coefficient / (4 + coefficient) / disc.turbine.diameter);
  const Horizontal wind = plane.stream - Horizontal{-settings_->flow.frame_velocity, 0};
  return {.damping = 2 * kResponse * per_speed * wind.magnitude()};
}

void Turbines::add_columns(std::span<const double> values, Row& row) const {
  double &thrust = row["turbine_thrust"], &power = row["turbine_power"];
  for (Index n = 0; n < gauges(); ++n) {
    row[column_of(n)] = values[n];
    thrust += discs_[n].turbine.thrust(values[n]);
    power += discs_[n].turbine.power(values[n]);
  }
}

}  // namespace millrace::inline cases::terms
