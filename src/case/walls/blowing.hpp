// Blowing and suction through the walls, with no mean. journal/controlled-walls.md has the choices.
#pragma once

#include "case/walls/wall_sine.hpp"

namespace millrace::inline cases {

// A sine along x, of the velocity into the fluid. Both walls have the same.
class Transpiration {
 public:
  struct Settings {
    std::optional<Oscillation> transpiration;
    bool operator==(const Settings&) const = default;
  };

  static std::vector<Key> keys();
  static void check(const Section& walls, const Case& c);
  static void fit_to_box(const Section& grid, Case& c);

  static const std::optional<Oscillation>& of(const Case& settings) {
    return settings.own.of<Settings>().transpiration;
  }
  static bool acts(const Case& settings) { return of(settings).has_value(); }
  static terms::Traits traits(const Case& settings);
  static terms::Limits limits(const Case& settings) {
    return {.drive_frequency = std::abs(wave_frequency_in_frame(settings))};
  }

  Transpiration(const Case& settings, Range x) : sine_(settings, x) {}

  void set_time(double time) { sine_.set_time(time); }
  template <class Real>
  void add_blowing(WallSide side, const GhostLine<Real>& line) const {
    const double inwards = side == kLowerWall ? 1 : -1;
    for (Index n = line.cells.begin; n < line.cells.end; ++n)
      line.values[n] += static_cast<Real>(inwards * sine_.at(line.i + n));
  }

 private:
  WallSine sine_;
};

// v on each wall follows minus `gain` times v at a distance `height` from it.
class Opposition {
 public:
  struct Settings {
    double height = 0;
    double gain = 0;  // 0 if the case has no control
    bool operator==(const Settings&) const = default;
  };

  static std::vector<Key> keys();
  static void check(const Section& walls, const Case& c);
  static void fit_to_box(const Section& grid, const Case& c);

  static bool acts(const Case& settings) { return settings.own.of<Settings>().gain != 0; }
  static terms::Traits traits(const Case& settings);

  Opposition(const Case& settings, Range x);

  Feedback feedback(WallSide side) const { return feedbacks_[static_cast<Index>(side)]; }

 private:
  Table<Feedback> feedbacks_;
};

}  // namespace millrace::inline cases
