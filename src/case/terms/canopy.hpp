// The drag of a canopy that stands on the lower wall. With U the velocity, and V that with which
// the wall slides, it is -drag |U - V| (U - V).
#pragma once

#include <algorithm>

#include "case/terms/term.hpp"

namespace millrace::inline cases::terms {

class Canopy {
 public:
  static constexpr Budget kBudget{"drag", 1};

  static KeyTable keys() {
    const auto read_height = [](const Entry& entry, Case& c) {
      c.canopy.height = thickness(entry, c);
    };
    const auto complete = [](const Section& section, Case& /*settings*/) {
      if (!section.find("height") && !section.find("drag")) return;
      section.require({{"height"}, "0.1"});
      section.require({{"drag"}, "2.0"});
    };
    return {.name = "canopy",
            .keys = {{"height", {SETTING(canopy.height)}, read_height},
                     {"drag", PLAIN(canopy.drag, number(kNotNegative))}},
            .complete = complete};
  }

  static bool acts(const Case& settings) { return settings.canopy.drag != 0; }
  static Traits traits(const Case& /*settings*/) {
    return Traits::of_uniform(
        {.no_cross_flow = true, .stress_along_x = true, .steady_mean = true, .pulls_wall = true});
  }
  static Limits limits(const Case& settings) { return {.drag = settings.canopy.drag}; }

  struct Plane : PlaneDefaults {
    static constexpr bool kPullsWall = true;

    // The mean flow through the canopy, where one component lives.
    struct Stream {
      Horizontal velocity;
      double speed = 0;
    };

    double on_mean(int field) const {
      if (field != kU && field != kW) return 0;
      return -drag[field] * streams[field].speed * streams[field].velocity.of(field);
    }
    static double weight(int field) { return field < kComponents ? -1 : 0; }
    // With a stream S and a fluctuation u, it is drag (|S + u| (S + u) - |S| S). No two large terms
    // cancel, so the smallest fluctuation keeps its digits.
    template <class Cells>
    MILLRACE_FORMULA auto at(const Cells& cells, int c) const {
      using Value = typename Cells::Value;
      const Stream& stream = streams[c];
      Value squared = 0;
      Value gain = 0;  // of that, from the fluctuation
#pragma GCC unroll 3
      for (int axis = 0; axis < kComponents; ++axis) {
        const Value u = velocity_at(cells, share_below, c, axis);
        const Value whole = u + stream.velocity.of(axis);
        squared = multiply_add(whole, whole, squared);
        gain = multiply_add(u, whole + stream.velocity.of(axis), gain);
      }
      const Value speed = sqrt(squared);
      const Value on_own = speed * cells.at(c);
      if (c == kV) return drag[c] * on_own;
      const Value faster = gain / (speed + (stream.speed + Cells::kLeast));
      return drag[c] * multiply_add(stream.velocity.of(c), faster, on_own);
    }

    std::array<double, kComponents> drag{};
    std::array<Stream, kComponents> streams{};
    double share_below = 0;
  };

  explicit Canopy(const Case& settings) : settings_(&settings) {}

  // V, in the computing frame.
  Horizontal velocity(double time, StepSpan step = {}) const {
    const InPlane wall = wall_velocity_at(*settings_, 0, time, step);
    return {wall[0] - settings_->flow.frame_velocity, wall[1]};
  }
  // On a component in plane j. A volume that the canopy's top cuts gets its share.
  double drag(int component, Index j) const {
    if (component == kV && j == 0) return 0;
    const Grid& grid = settings_->grid;
    const double bottom = component == kV ? grid.y(j - 1) : grid.y_faces[j];
    const double top = component == kV ? grid.y(j) : grid.y_faces[j + 1];
    const double inside = grid.y_faces.front() + settings_->canopy.height - bottom;
    return settings_->canopy.drag * std::clamp(inside / (top - bottom), 0.0, 1.0);
  }

  void in_plane(const Where& where, const auto& keep) const {
    Plane plane{{}, {drag(kU, where.j), drag(kV, where.j), drag(kW, where.j)}};
    if (plane.drag == decltype(plane.drag){}) return;
    for (int c = 0; c < kComponents; ++c) {
      const Horizontal through = where.mean_flow(c) - velocity(where.time, where.step);
      plane.streams[c] = {through, through.magnitude()};
    }
    plane.share_below = where.share_below();
    keep(plane);
  }

  PlaneRates rates(const Survey& plane) const {
    const double here = drag(kU, plane.j);
    if (here == 0) return {};
    return {.drag = 2 * here * ((plane.stream - velocity(plane.time)).magnitude() + plane.gusts)};
  }

 private:
  const Case* settings_;
};

}  // namespace millrace::inline cases::terms
