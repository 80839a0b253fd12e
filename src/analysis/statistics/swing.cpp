#include "analysis/statistics/swing.hpp"

#include <numbers>

#include "base/portable_math.hpp"
#include "case/drives.hpp"
#include "case/phases.hpp"
#include "case/scales.hpp"

namespace millrace::inline analysis {

bool walls_swing(const Case& settings) {
  const auto& wave = settings.walls.oscillation;
  return wave && wave->amplitude != 0 && wave->wavenumber == 0;
}

std::optional<double> period_of_cycle(const Case& settings) {
  if (walls_swing(settings)) return settings.walls.oscillation->period;
  if (const auto& pulsation = drives_of(settings).pulsation) return pulsation->period;
  return std::nullopt;
}

Phasor phase_of_cycle(const Case& settings, double time) {
  const double angle =
      2 * std::numbers::pi / period_of_cycle(settings).value() * time +
      (walls_swing(settings) ? oscillation_phase(settings) : pulsation_phase(settings));
  return {portable::cos(angle), portable::sin(angle)};
}

std::array<double, 2> forcing_periods(const Case& settings) {
  const auto& pulsation = drives_of(settings).pulsation;
  const double of_walls = settings.walls.oscillation ? settings.walls.oscillation->period : 0;
  const double first = period_of_cycle(settings).value_or(of_walls);
  const double second = pulsation && walls_swing(settings) ? pulsation->period : of_walls;
  return {first, second == first ? 0 : second};
}

// Solves i frequency w = nu w'', with the solver's differences, by elimination from the lower wall.
Swing::Swing(const Case& settings)
    : steady_w_(settings.walls.bottom_velocity[1]), layer_(settings.grid.ny()) {
  if (!walls_swing(settings)) return;
  const Grid& grid = settings.grid;
  const Index ny = grid.ny();
  const double nu = settings.flow.viscosity;
  amplitude_ = settings.walls.oscillation->amplitude;
  reach_ = grid.dy(0) / 2 / grid.gap(1);
  const auto conductance = [&](Index face) {
    if (face == ny && settings.walls.open) return 0.0;
    return nu / grid.gap(face) * (face == 0 || face == ny ? 2 : 1);
  };
  std::vector<Phasor> of_next(ny);
  for (Index j = 0; j < ny; ++j) {
    const double below = conductance(j), above = conductance(j + 1);
    const Phasor pivot = Phasor(below + above, wave_frequency_in_frame(settings) * grid.dy(j)) -
                         (j > 0 ? below * of_next[j - 1] : 0);
    of_next[j] = above / pivot;
    layer_[j] = below * (j > 0 ? layer_[j - 1] : amplitude_) / pivot;
  }
  for (Index j = ny - 1; j >= 0; --j)
    layer_[j] += of_next[j] * (j + 1 < ny ? layer_[j + 1] : amplitude_);
}

Phasor Swing::part_of_lost_phase(Index j, double mean_w) const {
  if (amplitude_ == 0 || j > 1) return {};
  return {0, (j == 0 ? 1 + reach_ : -reach_) * (mean_w - steady_w_) / amplitude_};
}

}  // namespace millrace::inline analysis
