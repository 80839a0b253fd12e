#include "physics/walls.hpp"

#include <cmath>
#include <numbers>

#include "base/portable_math.hpp"
#include "case/scales.hpp"

namespace millrace::inline physics {

Walls walls_of(const Case& settings) {
  const auto no_slip = [&](InPlane velocity) {
    return std::array{Ghost::with_value(-(settings.flow.frame_velocity - velocity[0])), Ghost{},
                      Ghost::with_value(velocity[1])};
  };
  const std::array free_slip{Ghost::with_rise(0), Ghost{}, Ghost::with_rise(0)};
  const Index ny = settings.grid.ny();
  Walls walls{
      {{0, -1, no_slip(settings.walls.bottom_velocity)},
       {ny - 1, ny, settings.walls.open ? free_slip : no_slip(settings.walls.top_velocity)}}};
  for (std::size_t side = 0; side < walls.size(); ++side) {
    for (std::size_t n = 0; n < settings.scalars.size(); ++n) {
      const ScalarSettings& scalar = settings.scalars[n];
      const double flux = scalar.fluxes[side];
      const double slope = flux != 0 ? flux / scalar.diffusivity(settings.flow) : 0;
      walls[side].scalars[n] = scalar.values[side]
                                   ? Ghost::with_value(*scalar.values[side])
                                   : Ghost::with_rise(slope * settings.grid.dy(walls[side].inside));
    }
  }
  return walls;
}

WallWave::WallWave(const Case& settings, Range x)
    : oscillation_(settings.walls.oscillation.value_or(Oscillation{})),
      frequency_(wave_frequency_in_frame(settings)),
      x_(x),
      values_(x.size()) {
  const Grid& grid = settings.grid;
  const Index waves = std::llround(oscillation_.wavenumber * grid.lx / (2 * std::numbers::pi));
  for (Index i = x.begin; i < x.end && exists(); ++i) {
    const Index angle = wrap(waves * (2 * i + 1), 2 * grid.nx);
    sines_.push_back(portable::sin_pi(angle, grid.nx));
    cosines_.push_back(portable::cos_pi(angle, grid.nx));
  }
}

void WallWave::set_time(double time) {
  if (!exists()) return;
  const double sine = oscillation_.amplitude * portable::sin(frequency_ * time);
  const double cosine = oscillation_.amplitude * portable::cos(frequency_ * time);
  for (std::size_t n = 0; n < values_.size(); ++n)
    values_[n] = sine * cosines_[n] - cosine * sines_[n];
}

}  // namespace millrace::inline physics
