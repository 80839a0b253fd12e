// Wind turbines, as filtered actuator discs. docs/accuracy/equations.md states the model, and
// journal/turbines.md the choices behind it.
#pragma once

#include "base/table.hpp"
#include "case/row.hpp"
#include "case/terms/term.hpp"

namespace millrace::inline cases::terms {

struct Turbine {
  // Both are over the density, for that velocity through the disc.
  double thrust(double velocity) const;
  double power(double velocity) const { return thrust(velocity) * velocity; }
  Horizontal axis() const;
  bool operator==(const Turbine&) const = default;

  std::array<double, kComponents> position{};  // of its centre, in the walls' frame
  double diameter = 0;
  double thrust_coefficient = 0;  // the local one, C_T'
  double yaw = 0;                 // of its axis, in degrees from x towards z
};

MILLRACE_HAS_JSON(Turbine);

class Turbines {
 public:
  struct Settings {
    std::vector<Turbine> all;  // with each farm's, row by row
    bool overrun_box = false;  // a farm reaches further than once round it
    bool operator==(const Settings&) const = default;
  };

  static constexpr Budget kBudget{"turbines", 4};
  // Along x a disc is a cubic B-spline, with knots this many cells apart. So its sum over the cells
  // is the same wherever the grid has moved.
  static constexpr double kCellsBetweenKnots = 2;
  // Its rim fades over this many cells to either side.
  static constexpr double kCellsInRim = 1;

  static KeyTable keys();
  static const std::vector<Turbine>& of(const Case& settings) {
    return settings.own.of<Settings>().all;
  }
  static bool acts(const Case& settings) { return !of(settings).empty(); }
  static Traits traits(const Case& settings);
  static Limits limits(const Case& settings);
  // The length over which its rim fades to either side.
  static double rim_of(const Turbine& turbine, const Grid& grid);
  // The column of the diagnostics that has the velocity through a disc. `number` counts from 0.
  static std::string column_of(Index number);

  // One disc's cut through a plane.
  struct Plane : PlaneDefaults {
    double weight(int field) const { return field == kU ? force.u : field == kW ? force.w : 0; }
    // From 1 inside the disc to 0 outside.
    double across(double z) const {
      const double aside = z * per_cosine;
      const double inside =
          std::clamp(0.5 + (radius - std::sqrt(aside * aside + rise * rise)) * per_rim, 0.0, 1.0);
      return inside * inside * (3 - 2 * inside);
    }
    // A number plus its size is twice its positive part, and takes no branch.
    double along(double x) const {
      const double knots = std::abs(x) * per_knot;
      const double outer = (2 - knots) + std::abs(2 - knots);
      const double inner = (1 - knots) + std::abs(1 - knots);
      return (outer * outer * outer - 4 * inner * inner * inner) * (1.0 / 48);
    }

    Reach reach;
    Horizontal force;
    double rise = 0;  // of the plane, above the disc's centre
    double radius = 0;
    double per_rim = 0, per_knot = 0;
    double per_cosine = 0;  // of the yaw
    double shear = 0;       // the yaw's tangent
  };

  explicit Turbines(const Case& settings);

  void in_plane(const Where& where, const auto& keep) const {
    for_each_cut(where, [&](Index n, Plane plane) {
      const double velocity = readings_.empty() ? 0 : readings_[n].at(where.time);
      const double thrust = discs_[n].turbine.thrust(velocity);
      plane.force = {-thrust * plane.force.u, -thrust * plane.force.w};
      keep(plane);
    });
  }
  PlaneRates rates(const Survey& plane) const;

  // Each is the velocity through a disc.
  Index gauges() const { return std::ssize(discs_); }
  void attach(std::span<const Reading> readings) { readings_ = readings; }
  void in_gauges(const Where& where, const auto& keep) const {
    for_each_cut(where, [&](Index n, Plane plane) {
      const double correction = discs_[n].correction;
      plane.force = {correction * plane.force.u, correction * plane.force.w};
      keep(n, plane);
    });
  }
  void add_columns(std::span<const double> values, Row& row) const;

 private:
  struct Disc {
    Turbine turbine;
    Plane unit;  // whose force adds up to the axis over the volume. It lacks `rise` and `reach.x`
    Range planes;
    double half_length = 0;  // along x
    double correction = 1;   // of the velocity, for the rim
  };

  static Disc disc_of(const Turbine& turbine, const Grid& grid);

  void for_each_cut(const Where& where, const auto& body) const {
    const double travelled = distance_travelled(*settings_, where.time), dx = where.grid.dx();
    for (Index n = 0; n < gauges(); ++n) {
      const Disc& disc = discs_[n];
      if (!disc.planes.contains(where.j)) continue;
      Plane plane = disc.unit;
      plane.rise = where.grid.y(where.j) - disc.turbine.position[kV];
      plane.reach.x = Reach::Side::around(disc.turbine.position[kU] - travelled, disc.half_length,
                                          dx, where.grid.nx);
      body(n, plane);
    }
  }

  const Case* settings_;
  Table<Disc> discs_;
  std::span<const Reading> readings_;  // empty until they are attached
};

}  // namespace millrace::inline cases::terms
