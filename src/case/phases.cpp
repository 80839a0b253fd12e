#include "case/phases.hpp"

#include <cmath>

#include "base/error.hpp"
#include "base/json.hpp"
#include "case/section.hpp"

namespace millrace::inline cases {
namespace {

double phase_of(const Case& settings, std::optional<double> Phases::*drive) {
  const Origins& origins = origins_of(settings);
  return (origins.given.*drive).value_or((origins.inherited.phases.*drive).value_or(0));
}

}  // namespace

MILLRACE_JSON(Phases, pulsation, oscillation)
MILLRACE_JSON(Inheritance, phases, first_x)

double pulsation_phase(const Case& settings) { return phase_of(settings, &Phases::pulsation); }
double oscillation_phase(const Case& settings) { return phase_of(settings, &Phases::oscillation); }

double first_x_at(const Case& settings, double time) {
  return settings.flow.frame_velocity * time + origins_of(settings).inherited.first_x;
}

void inherit(const Inheritance& inheritance, Case& settings) {
  for (const auto& phase : {inheritance.phases.pulsation, inheritance.phases.oscillation})
    if (!(std::abs(phase.value_or(0)) <= kLargestNumber))
      fail<BadInput>("an inherited phase must be a finite number, but is {}", phase.value_or(0));
  const double farthest = settings.flow.frame_velocity == 0 ? 0 : settings.grid.dx();
  if (!(std::abs(inheritance.first_x) <= farthest))
    fail<BadInput>("an inherited first_x must be within {} of 0, but is {}", farthest,
                   inheritance.first_x);
  settings.own.edit<Origins>().inherited = inheritance;
}

}  // namespace millrace::inline cases
