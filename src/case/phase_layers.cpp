#include "case/phase_layers.hpp"

#include <complex>
#include <numbers>

#include "base/portable_math.hpp"
#include "case/bisection.hpp"
#include "case/drives.hpp"
#include "case/scales.hpp"

namespace millrace::inline cases {
namespace {

using Complex = std::complex<double>;
using std::numbers::pi;

double phase_at(double time, double period) { return 2 * pi * std::fmod(time, period) / period; }

// The gradient over the bulk velocity that it drives in a laminar flow, as complex amplitudes.
Complex laminar_impedance(double frequency, double frequency_over_viscosity) {
  constexpr double kQuasiSteady = 1e-4;
  if (frequency_over_viscosity < kQuasiSteady) return 3 * frequency / frequency_over_viscosity;
  const double depths = std::sqrt(frequency_over_viscosity / 2);
  const Complex echo =
      portable::exp(-2 * depths) * Complex(portable::cos(2 * depths), -portable::sin(2 * depths));
  return Complex(0, frequency) / (1.0 - (1.0 - echo) / (1.0 + echo) / Complex(depths, depths));
}

// Likewise for the case's flow. Turbulence and drags go about as the speed squared, and rotation
// about y turns a part of the swing across the gradient. Its real part is never negative.
Complex impedance_of(const Case& steady, double frequency, double frequency_over_viscosity) {
  Complex impedance = laminar_impedance(frequency, frequency_over_viscosity);
  if (const double speed = unturned_speed(steady); speed > 0) {
    const double damping = resistance_of(steady).damping;
    const double rest =
        std::abs(mean_push(steady)[0]) / speed - damping - 3 * steady.flow.viscosity;
    impedance += damping + 2 * std::max(rest, 0.0);
  }
  const double coriolis = 2 * steady.flow.rotation[1];
  return impedance + coriolis * coriolis / impedance;
}

}  // namespace

StokesLayer layer_of_walls(const Case& settings, double time) {
  const Oscillation& wave = *settings.walls.oscillation;
  const double viscosity = settings.flow.viscosity;
  return {wave.amplitude, phase_at(time, wave.period), 2 * pi / wave.period / viscosity,
          wave.wavenumber, wave.wavenumber / viscosity};
}

StokesLayer layer_of_pulsation(const Case& settings, double time) {
  constexpr double kInviscid = 1e18;
  const Pulsation& pulsation = *drives_of(settings).pulsation;
  StokesLayer layer{.amplitude = pulsation.amplitude,
                    .phase = phase_at(time, pulsation.period),
                    .frequency_over_viscosity =
                        std::min(pulsation.frequency() / settings.flow.viscosity, kInviscid),
                    .is_pulsation = true};
  if (settings.flow.bulk_velocity) return layer;
  const Complex impedance = impedance_of(driven_as_at(settings, time), pulsation.frequency(),
                                         layer.frequency_over_viscosity);
  const double size = norm(InPlane{impedance.real(), impedance.imag()});
  layer.amplitude /= size;
  layer.phase -= root_between(
      -pi / 2, pi / 2, [&](double lag) { return size * portable::sin(lag) - impedance.imag(); });
  return layer;
}

bool share_pulsation(const Case& parent, const Case& child) {
  return drives_of(parent).pulsation && drives_of(parent).pulsation == drives_of(child).pulsation &&
         parent.flow.bulk_velocity.has_value() == child.flow.bulk_velocity.has_value();
}

}  // namespace millrace::inline cases
