// Walls that slide as a whole, or else a lid on which the fluid slips freely.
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
             {SETTING(walls.bottom_velocity), DRIVE_SETTING(flow, walls)},
             [](const Entry& entry, Case& c) {
               c.walls.bottom_velocity =
                   read_velocity(entry, c.own.edit<Drives>().walls[kLowerWall]);
             }},
            {"top_velocity",
             {SETTING(walls.top_velocity), DRIVE_SETTING(flow, walls)},
             [](const Entry& entry, Case& c) {
               c.walls.top_velocity = read_velocity(entry, c.own.edit<Drives>().walls[kUpperWall]);
             },
             kFixed,
             closed}};
  }

  static bool acts(const Case& /*settings*/) { return true; }
  // As they are at time 0. Drives::traits allows for their changes.
  static terms::Traits traits(const Case& settings) {
    const WallSettings& walls = settings.walls;
    const bool together = sliding_velocity(settings) == InPlane{};
    return terms::Traits::of_uniform(
        {.mirrors = together,
         .no_cross_flow = walls.bottom_velocity[1] == 0 && walls.top_velocity[1] == 0,
         .stress_along_x = together,
         .steady_mean = true,
         .smooth = true});
  }

  SteadyWalls(const Case& settings, Range /*x*/) : settings_(&settings) {}

  void set_time(double time) { time_ = time; }
  void on_mean(WallSide side, Index field, Ghost& ghost) const {
    if (field != kU && field != kW) return;
    const auto [u, w] = wall_velocity_at(*settings_, side, time_);
    ghost = Ghost::with_grip(grip_of(*settings_, side, field),
                             field == kU ? -(settings_->flow.frame_velocity - u) : w);
  }
  double added_in_step(WallSide side, Index field, const WallStage& stage) const {
    const auto& tables = drives_of(*settings_).walls[side];
    if (!tables || (field != kU && field != kW) || is_lid(*settings_, side)) return 0;
    return 2 * grip_of(*settings_, side, field) *
           stage.added_to_value((*tables)[field == kU ? 0 : 1]);
  }

 private:
  const Case* settings_;
  double time_ = 0;
};

}  // namespace millrace::inline cases
