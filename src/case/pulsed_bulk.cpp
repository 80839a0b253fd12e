#include "case/pulsed_bulk.hpp"

#include <numbers>

#include "base/portable_math.hpp"
#include "case/bisection.hpp"
#include "case/drives.hpp"
#include "case/phases.hpp"
#include "case/scales.hpp"

namespace millrace::inline cases {
namespace {

using Complex = std::complex<double>;

// A drag that goes as the speed squared damps a swing about rest as it does a small one about this
// part of the amplitude.
constexpr double kSpeedOverSwing = 4 / (3 * std::numbers::pi);

// The gradient over the bulk velocity that it drives in a laminar flow, as complex amplitudes.
Complex laminar_impedance(double frequency, double viscosity) {
  constexpr double kQuasiSteady = 1e-4;
  if (frequency < 0) return std::conj(laminar_impedance(-frequency, viscosity));
  if (frequency < kQuasiSteady * viscosity) return 3 * viscosity;
  const double depths = std::sqrt(frequency / viscosity / 2);
  const Complex echo =
      portable::exp(-2 * depths) * Complex(portable::cos(2 * depths), -portable::sin(2 * depths));
  return Complex(0, frequency) / (1.0 - (1.0 - echo) / (1.0 + echo) / Complex(depths, depths));
}

// What turbulence and drags add to that, in a flow with this stress on its walls. They go about as
// the speed squared.
double added_damping(const Case& steady, double stress) {
  const Resistance resistance = resistance_of(steady);
  const double speed = speed_under_stress(steady, stress);
  if (!(speed > 0) || stays_laminar(steady)) return resistance.damping;
  const double rest = stress / speed + resistance.drag * speed - 3 * steady.flow.viscosity;
  return resistance.damping + 2 * std::max(rest, 0.0);
}

}  // namespace

bool stays_laminar(const Case& settings) {
  return settings.initial.kind == StartKind::laminar && settings.flow.viscosity > 0 &&
         rotation_rate(settings) == 0 && !terms::traits_of(settings).pulls_wall &&
         resistance_of(settings).at(1) == 0 && !is_buoyant(settings);
}

double pulse_in_start(double excess, const Case& settings) {
  const auto& pulsation = drives_of(settings).pulsation;
  if (!pulsation || !settings.flow.bulk_velocity || !origins_of(settings).given.pulsation)
    return first_pulse_of_bulk(settings);
  return std::clamp(excess, -std::abs(pulsation->amplitude), std::abs(pulsation->amplitude));
}

// The friction is that of the steady flow, or else of the swing itself, if that is greater.
// The swing is two halves that circle either way, and rotation about y shifts their frequencies.
std::array<Complex, 2> swing_of_bulk(const Case& settings, double time) {
  const Pulsation& pulsation = *drives_of(settings).pulsation;
  const Case steady = driven_as_at(settings, time);
  const double frequency = pulsation.frequency(), coriolis = 2 * steady.flow.rotation[1];
  const double viscosity = frequency / pulse_over_viscosity(settings);
  const auto swing_under = [&](double stress) {
    const double damping = added_damping(steady, stress);
    const Complex with = 0.5 / (laminar_impedance(frequency - coriolis, viscosity) + damping);
    const Complex against = 0.5 / (laminar_impedance(frequency + coriolis, viscosity) + damping);
    const Complex gradient = pulsation.amplitude / (steady.flow.bulk_velocity ? with + against : 1);
    return std::array{gradient * (with + against), gradient * (against - with) * Complex(0, 1)};
  };
  if (steady.flow.bulk_velocity) {
    const double friction = steady.flow.expected_friction_velocity;
    return swing_under(friction * friction);
  }
  const auto excess = [&](double stress) {
    const auto [u, w] = swing_under(stress);
    const InPlane sizes{norm(InPlane{u.real(), u.imag()}), norm(InPlane{w.real(), w.imag()})};
    return speed_under_stress(steady, stress) - kSpeedOverSwing * norm(sizes);
  };
  const double least = stress_under_push(steady, mean_push(steady)[0]);
  return swing_under(root_between(least, least + std::abs(pulsation.amplitude), excess));
}

double range_of_swing(const Case& settings, double time) {
  const auto [u, w] = swing_of_bulk(settings, time);
  return 2 * (norm(InPlane{u.real(), u.imag()}) + norm(InPlane{w.real(), w.imag()}));
}

double pulse_over_viscosity(const Case& settings) {
  constexpr double kInviscid = 1e18;
  return std::min(drives_of(settings).pulsation->frequency() / settings.flow.viscosity, kInviscid);
}

}  // namespace millrace::inline cases
