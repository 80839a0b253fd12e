// Walls without slip that slide at a steady velocity, or else a lid on which the fluid slips
// freely. Nothing flows through either.
#pragma once

#include "case/scales.hpp"
#include "case/walls/condition.hpp"

namespace millrace::inline cases {

class SteadyWalls {
 public:
  static std::vector<Key> keys() {
    const Effect closed{[](const Case& c) { return !c.walls.open; },
                        "with walls.top = \"no-slip\""};
    return {{"top", PLAIN(walls.open, choice({"no-slip", "free-slip"}) == 1)},
            {"bottom_velocity",
             {SETTING(walls.bottom_velocity)},
             [](const Entry& entry, Case& c) { c.walls.bottom_velocity = in_plane(entry); }},
            {"top_velocity",
             {SETTING(walls.top_velocity)},
             [](const Entry& entry, Case& c) { c.walls.top_velocity = in_plane(entry); },
             kFixed,
             closed}};
  }

  static bool acts(const Case& /*settings*/) { return true; }
  static terms::Traits traits(const Case& settings) {
    const WallSettings& walls = settings.walls;
    const bool together = sliding_velocity(settings) == InPlane{};
    return {.mirrors = together,
            .no_cross_flow = walls.bottom_velocity[1] == 0 && walls.top_velocity[1] == 0,
            .stress_along_x = together,
            .steady_mean = true,
            .smooth = true};
  }

  SteadyWalls(const Case& settings, Range /*x*/) : settings_(&settings) {}

  void set_time(double /*time*/) {}
  void on_mean(WallSide side, Index field, Ghost& ghost) const {
    if (field != kU && field != kW) return;
    const WallSettings& walls = settings_->walls;
    const auto [u, w] = side == kLowerWall ? walls.bottom_velocity : walls.top_velocity;
    ghost = slips(*settings_, side)
                ? Ghost::with_rise(0)
                : Ghost::with_value(field == kU ? -(settings_->flow.frame_velocity - u) : w);
  }

 private:
  const Case* settings_;
};

}  // namespace millrace::inline cases
