#include "case/units.hpp"

#include "base/json.hpp"

namespace millrace::inline cases {

MILLRACE_JSON(Units, velocity, time, energy)

Units units_of(const Case& settings) {
  const FlowSettings& flow = settings.flow;
  const std::string unit = flow.bulk_velocity == 1       ? "Ub"
                           : flow.pressure_gradient == 1 ? "uτ"
                                                         : "U";
  return {unit, "h/" + unit, unit + "²"};
}

}  // namespace millrace::inline cases
