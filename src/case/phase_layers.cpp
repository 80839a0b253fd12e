#include "case/phase_layers.hpp"

#include <complex>
#include <numbers>

#include "base/portable_math.hpp"
#include "case/bisection.hpp"
#include "case/drives.hpp"
#include "case/pulsed_bulk.hpp"
#include "case/scales.hpp"

namespace millrace::inline cases {
namespace {

using std::numbers::pi;

double phase_at(double time, double period) { return 2 * pi * std::fmod(time, period) / period; }

}  // namespace

StokesLayer layer_of_walls(const Case& settings, double time) {
  const Oscillation& wave = *settings.walls.oscillation;
  const double viscosity = settings.flow.viscosity;
  return {wave.amplitude, phase_at(time, wave.period), 2 * pi / wave.period / viscosity,
          wave.wavenumber, wave.wavenumber / viscosity};
}

StokesLayer layer_of_pulsation(const Case& settings, double time) {
  const Pulsation& pulsation = *drives_of(settings).pulsation;
  StokesLayer layer{.amplitude = pulsation.amplitude,
                    .phase = phase_at(time, pulsation.period),
                    .frequency_over_viscosity = pulse_over_viscosity(settings),
                    .is_pulsation = true};
  if (settings.flow.bulk_velocity) return layer;
  // It is within a quarter of a period of the gradient.
  const std::complex<double> swing = swing_of_bulk(settings, time)[0];
  layer.amplitude = std::copysign(norm(InPlane{swing.real(), swing.imag()}), pulsation.amplitude);
  layer.phase += root_between(-pi / 2, pi / 2, [&](double lead) {
    return layer.amplitude * (layer.amplitude * portable::sin(lead) - swing.imag());
  });
  return layer;
}

bool share_pulsation(const Case& parent, const Case& child) {
  return drives_of(parent).pulsation && drives_of(parent).pulsation == drives_of(child).pulsation &&
         parent.flow.bulk_velocity.has_value() == child.flow.bulk_velocity.has_value();
}

}  // namespace millrace::inline cases
