// amplitude sin(2 pi t / period - wavenumber x + phase) along the walls, as the computing frame
// sees it. The phase is in case/phases.hpp.
#pragma once

#include <cmath>
#include <numbers>

#include "base/portable_math.hpp"
#include "base/table.hpp"
#include "case/scales.hpp"
#include "case/walls/condition.hpp"

namespace millrace::inline cases {

// It is zero if the case has none.
class WallSine {
 public:
  static void read_phase(const Section& section, Case& c) {
    if (const auto phase = section.find("phase"))
      c.own.edit<Origins>().given.oscillation = phase->number(kPhases);
  }
  // Makes the wavenumber of that key periodic in the box, once the grid is read.
  static void fit_to_box(const Section& grid, const Case& c, std::string_view key,
                         double& wavenumber) {
    const double one_wave = 2 * std::numbers::pi / c.grid.lx;
    const double waves = wavenumber / one_wave;
    const double whole = std::round(waves);
    if (std::abs(waves - whole) > kWaveMisfit || (whole == 0 && waves != 0))
      grid.find("size")->reject(
          fmt::format("holds {:.4g} waves of walls.{}.wavenumber, and must hold a whole "
                      "number; change the size, or use a multiple of {:.6g}",
                      waves, key, one_wave));
    if (2 * std::abs(whole) >= static_cast<double>(c.grid.nx))
      grid.find("cells")->reject(fmt::format(
          "has two cells or fewer in each wave of walls.{}.wavenumber; use more in x", key));
    wavenumber = whole * one_wave;
  }

  WallSine(const Case& settings, Range x) : settings_(&settings), x_(x), values_(x.size()) {
    const Grid& grid = settings.grid;
    const Index waves = std::llround(oscillation().wavenumber * grid.lx / (2 * std::numbers::pi));
    const Index count = exists() ? x.size() : 0;
    const auto angle = [&](Index n) { return wrap(waves * (2 * (x.begin + n) + 1), 2 * grid.nx); };
    sines_ = tabulate(count, [&](Index n) { return portable::sin_pi(angle(n), grid.nx); });
    cosines_ = tabulate(count, [&](Index n) { return portable::cos_pi(angle(n), grid.nx); });
  }

  bool exists() const { return oscillation().amplitude != 0; }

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

 private:
  // A box's length is typed to a few digits, so a wave may miss it by this part of a wavelength.
  static constexpr double kWaveMisfit = 0.02;

  Oscillation oscillation() const { return sine_on_walls(*settings_).value_or(Oscillation{}); }

  const Case* settings_;
  Range x_;
  Table<double> sines_, cosines_;
  std::vector<double> values_;
};

}  // namespace millrace::inline cases
