// The part of w on the walls without slip that oscillates, as Oscillation says. Its phase at time
// 0 is in case/phases.hpp.
#pragma once

#include <cmath>
#include <numbers>

#include "base/portable_math.hpp"
#include "base/table.hpp"
#include "case/scales.hpp"
#include "case/walls/condition.hpp"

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
      if (const auto phase = section.find("phase"))
        c.own.edit<Origins>().given.oscillation = phase->number(kPhases);
    };
    return {{.name = "oscillation",
             .settings = {SETTING(walls.oscillation),
                          ORIGIN_SETTING("walls.oscillation_phase", given.oscillation)},
             .read = read,
             .members = {"amplitude", "period", "wavenumber", "phase"}}};
  }
  // Makes it periodic in the box, once the grid is read.
  static void fit_to_box(const Section& grid, Case& c) {
    if (!c.walls.oscillation) return;
    double& wavenumber = c.walls.oscillation->wavenumber;
    const double one_wave = 2 * std::numbers::pi / c.grid.lx;
    const double waves = wavenumber / one_wave;
    const double whole = std::round(waves);
    if (std::abs(waves - whole) > kWaveMisfit || (whole == 0 && waves != 0))
      grid.find("size")->reject(
          fmt::format("holds {:.4g} waves of walls.oscillation.wavenumber, and must hold a whole "
                      "number; change the size, or use a multiple of {:.6g}",
                      waves, one_wave));
    if (2 * std::abs(whole) >= static_cast<double>(c.grid.nx))
      grid.find("cells")->reject(
          "has two cells or fewer in each wave of walls.oscillation.wavenumber; use more in x");
    wavenumber = whole * one_wave;
  }

  static bool acts(const Case& settings) { return settings.walls.oscillation.has_value(); }
  // It does not count as tied in x, since a start can move it along by its phase.
  static terms::Traits traits(const Case& /*settings*/) {
    return terms::Traits::of_uniform({.mirrors = true, .stress_along_x = true, .smooth = true});
  }
  static terms::Limits limits(const Case& settings) {
    return {.drive_frequency = std::abs(wave_frequency_in_frame(settings))};
  }

  WallWave(const Case& settings, Range x) : settings_(&settings), x_(x), values_(x.size()) {
    const Grid& grid = settings.grid;
    const Index waves = std::llround(oscillation().wavenumber * grid.lx / (2 * std::numbers::pi));
    const Index count = exists() ? x.size() : 0;
    const auto angle = [&](Index n) { return wrap(waves * (2 * (x.begin + n) + 1), 2 * grid.nx); };
    sines_ = tabulate(count, [&](Index n) { return portable::sin_pi(angle(n), grid.nx); });
    cosines_ = tabulate(count, [&](Index n) { return portable::cos_pi(angle(n), grid.nx); });
  }

  bool exists() const { return oscillation().amplitude != 0; }
  // One that exists is either the same all over the wall, or has no mean.
  bool is_uniform() const { return exists() && oscillation().wavenumber == 0; }
  bool travels() const { return exists() && !is_uniform(); }

  void set_time(double time) {
    if (!exists()) return;
    const double phase = wave_frequency_in_frame(*settings_) * time +
                         oscillation_phase(*settings_) -
                         oscillation().wavenumber * first_x_at(*settings_, 0);
    const double sine = oscillation().amplitude * portable::sin(phase);
    const double cosine = oscillation().amplitude * portable::cos(phase);
    for (Index n = 0; n < x_.size(); ++n) values_[n] = sine * cosines_[n] - cosine * sines_[n];
  }
  // Under cell i of the computing frame.
  double at(Index i) const { return values_[i - x_.begin]; }

  void on_mean(WallSide side, Index field, Ghost& ghost) const {
    if (field == kW && is_uniform() && !slips(*settings_, side)) ghost.offset += 2 * values_[0];
  }
  template <class Real>
  void add_pattern(WallSide side, Index field, const GhostLine<Real>& line) const {
    if (field != kW || !travels() || slips(*settings_, side)) return;
    for (Index n = line.cells.begin; n < line.cells.end; ++n)
      line.values[n] += static_cast<Real>(2 * at(line.i + n));
  }

 private:
  // A box's length is typed to a few digits, so a wave may miss it by this part of a wavelength.
  static constexpr double kWaveMisfit = 0.02;

  Oscillation oscillation() const { return settings_->walls.oscillation.value_or(Oscillation{}); }

  const Case* settings_;
  Range x_;
  Table<double> sines_, cosines_;
  std::vector<double> values_;
};

}  // namespace millrace::inline cases
