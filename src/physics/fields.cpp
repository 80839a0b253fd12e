#include "physics/fields.hpp"

#include "case/scales.hpp"

namespace millrace::inline physics {
namespace {

// Over the square of the usual speed. A pressure that was rounded more coarsely than its own size
// would be rough in y, and on flat cells that shows in the divergence beside a cut.
constexpr double kUsualPressure = 1.0 / 32;

}  // namespace

std::vector<FieldKind> advanced_fields(const Case& settings) {
  const double speed = usual_speed(settings);
  std::vector<FieldKind> fields{{"u", kU, speed}, {"v", kV, speed}, {"w", kW, speed}};
  // A scalar's units are the user's, so only its own values tell its size.
  for (const ScalarSettings& scalar : settings.scalars) fields.push_back({scalar.array_name()});
  return fields;
}

FieldKind pressure_field(const Case& settings) {
  const double speed = usual_speed(settings);
  return {std::string(kPressure), std::nullopt, kUsualPressure * speed * speed};
}

}  // namespace millrace::inline physics
