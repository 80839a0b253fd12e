// The Coriolis force, with the pressure gradient that balances it on the geostrophic wind G. With U
// the velocity in the walls' frame, it is -2 rotation x (U - G).
#pragma once

#include "case/scales.hpp"
#include "case/terms/term.hpp"

namespace millrace::inline cases::terms {

class Rotation {
 public:
  using Vector = std::array<double, kComponents>;

  static constexpr Budget kBudget{"rotation", 0};

  // They belong to [flow].
  static Key rotation_key() {
    return {"rotation", {SETTING(flow.rotation)}, [](const Entry& entry, Case& c) {
              const auto parts = entry.tuple(3, "[0.0, 0.05, 0.0]");
              for (std::size_t axis = 0; axis < parts.size(); ++axis)
                c.flow.rotation[axis] = parts[axis].number(kFinite);
            }};
  }
  static Key wind_key() {
    const auto read = [](const Entry& entry, Case& c) {
      Drives& drives = c.own.edit<Drives>();
      const double coriolis = 2 * c.flow.rotation[kV];
      c.flow.geostrophic_wind = read_velocity(entry, drives.wind);
      c.flow.pressure_gradient = coriolis * (*c.flow.geostrophic_wind)[1];
      if (!drives.wind || !(*drives.wind)[1].varies()) return;
      std::vector<Polyline::Point> points = (*drives.wind)[1].points();
      for (auto& [time, value] : points) value *= coriolis;
      drives.along_x = Polyline::through(std::move(points));
    };
    const Effect turning{[](const Case& c) { return c.flow.rotation[kV] != 0; },
                         "with a flow.rotation that has a part about y"};
    return {"geostrophic_wind",
            {SETTING(flow.geostrophic_wind), DRIVE_SETTING(flow, wind)},
            read,
            kFixed,
            turning};
  }

  static bool acts(const Case& settings) { return rotation_rate(settings) != 0; }
  // A mirror turns over a rotation about x or z. One about y allows an inertial oscillation.
  static Traits traits(const Case& settings) {
    const auto [x, y, z] = settings.flow.rotation;
    return Traits::of_uniform({.mirrors = x == 0 && z == 0,
                               .no_cross_flow = x == 0 && y == 0,
                               .stress_along_x = y == 0,
                               .steady_mean = y == 0,
                               .smooth = true});
  }
  static Limits limits(const Case& settings) { return {.frequency = rotation_rate(settings)}; }

  // The part that is the same everywhere, if the rotation is taken to act on the velocity in the
  // computing frame. The wind's force along x is left out, since it is the case's pressure
  // gradient.
  static Vector uniform_part(const Case& settings, double time, StepSpan step = {}) {
    const FlowSettings& flow = settings.flow;
    const InPlane wind = wind_at(settings, time, step);
    const double u = flow.frame_velocity - wind[0];
    return {0, -2 * (flow.rotation[kW] * u + flow.rotation[kU] * wind[1]),
            2 * flow.rotation[kV] * u};
  }

  struct Plane : PlaneDefaults {
    double on_mean(int field) const { return field < kComponents ? mean_force[field] : 0; }
    static double weight(int field) { return field < kComponents ? 1 : 0; }
    template <class Cells>
    MILLRACE_FORMULA auto at(const Cells& cells, int c) const {
      const int a = (c + 1) % kComponents;
      const int b = (c + 2) % kComponents;
      return negated_multiply_add(twice[a], velocity_at(cells, share_below, c, b),
                                  twice[b] * velocity_at(cells, share_below, c, a));
    }
    Horizontal working_part() const { return {0, of_wind}; }

    Vector twice{};  // the rotation
    double share_below = 0;
    double of_wind = 0;  // along z
    Vector mean_force{};
  };

  explicit Rotation(const Case& settings) : settings_(&settings) {}

  void in_plane(const Where& where, const auto& keep) const {
    const FlowSettings& flow = settings_->flow;
    const Vector uniform = uniform_part(*settings_, where.time, where.step);
    const Vector twice{2 * flow.rotation[kU], 2 * flow.rotation[kV], 2 * flow.rotation[kW]};
    Plane plane{{}, twice, where.share_below(), uniform[kW] - twice[kV] * flow.frame_velocity};
    for (int c = 0; c < kComponents; ++c) {
      const Horizontal mean = where.mean_flow(c);
      const int a = (c + 1) % kComponents;
      const int b = (c + 2) % kComponents;
      plane.mean_force[c] = uniform[c] + twice[b] * mean.of(a) - twice[a] * mean.of(b);
    }
    keep(plane);
  }

 private:
  const Case* settings_;
};

}  // namespace millrace::inline cases::terms
