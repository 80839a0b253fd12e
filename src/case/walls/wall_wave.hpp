// The part of w on the walls that oscillates, as Oscillation says.
#pragma once

#include "case/walls/wall_sine.hpp"

namespace millrace::inline cases {

// It is zero if the case has none.
class WallWave {
 public:
  static std::vector<Key> keys() {
    const auto read = [](const Entry& entry, Case& c) {
      const Section section(entry, case_schema());
      c.walls.oscillation = {section.require({{"amplitude"}, "0.5"}).number(kFinite),
                             section.require({{"period"}, "8.0"}).number(kPositive),
                             number_or(section, "wavenumber", kFinite, 0)};
      WallSine::read_phase(section, c);
    };
    return {{.name = "oscillation",
             .settings = {SETTING(walls.oscillation),
                          ORIGIN_SETTING("walls.oscillation_phase", given.oscillation)},
             .read = read,
             .members = {"amplitude", "period", "wavenumber", "phase"}}};
  }
  // Makes it periodic in the box, once the grid is read.
  static void fit_to_box(const Section& grid, Case& c) {
    if (c.walls.oscillation)
      WallSine::fit_to_box(grid, c, "oscillation", c.walls.oscillation->wavenumber);
  }

  static bool acts(const Case& settings) { return settings.walls.oscillation.has_value(); }
  // It does not count as tied in x, since a start can move it along by its phase.
  static terms::Traits traits(const Case& /*settings*/) {
    return terms::Traits::of_uniform({.mirrors = true, .stress_along_x = true, .smooth = true});
  }
  static terms::Limits limits(const Case& settings) {
    return {.drive_frequency = std::abs(wave_frequency_in_frame(settings))};
  }

  WallWave(const Case& settings, Range x)
      : settings_(&settings), first_(x.begin), sine_(settings, x) {}

  bool exists() const { return acts(*settings_) && sine_.exists(); }
  // One that exists is either the same all over the wall, or has no mean.
  bool is_uniform() const { return exists() && settings_->walls.oscillation->wavenumber == 0; }
  bool travels() const { return exists() && !is_uniform(); }

  void set_time(double time) {
    if (exists()) sine_.set_time(time);
  }
  // Under cell i of the computing frame.
  double at(Index i) const { return sine_.at(i); }

  void on_mean(WallSide side, Index field, Ghost& ghost) const {
    if (field == kW && is_uniform() && !is_lid(*settings_, side)) ghost.offset += 2 * at(first_);
  }
  template <class Real>
  void add_pattern(WallSide side, Index field, const GhostLine<Real>& line) const {
    if (field != kW || !travels() || is_lid(*settings_, side)) return;
    for (Index n = line.cells.begin; n < line.cells.end; ++n)
      line.values[n] += static_cast<Real>(2 * at(line.i + n));
  }

 private:
  const Case* settings_;
  Index first_;
  WallSine sine_;
};

}  // namespace millrace::inline cases
