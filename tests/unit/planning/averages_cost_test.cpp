#include <gmock/gmock.h>

#include "case/averages.hpp"
#include "planning/planner.hpp"

namespace millrace {
namespace {

// journal/local-averages.md has the measurements.
TEST(Planner, CountsTheTimeOfLocalAverages) {
  const auto seconds = [](const std::vector<AverageSettings>& averages) {
    Case settings;
    settings.grid = {6, 3, 64, 64, tanh_faces(32, 1.5)};
    settings.flow = {.viscosity = 1 / 2000.0,
                     .bulk_velocity = 1,
                     .expected_bulk_velocity = 1,
                     .expected_friction_velocity = 0.067};
    settings.solver.precision = Precision::mixed;
    settings.statistics.every_steps = 5;
    settings.own.edit<LocalAverageSettings>().averages = averages;
    return estimate(settings, choose_layout(settings, 1, {}).value(), {}).seconds_per_step;
  };
  const double plain = seconds({});
  EXPECT_NEAR(seconds({{.keeps_x = true, .keeps_z = true, .heights = {0, 32}}}) / plain, 2.7, 0.8);
  EXPECT_NEAR(seconds({{.keeps_x = true, .heights = {0, 32}}}) / plain, 1.2, 0.15);
  EXPECT_LT(seconds({{.keeps_x = true, .keeps_z = true, .heights = {5, 6}}}) / plain, 1.1);
}

// On this grid and layout `millrace bench` sent 2.09 MB a step more than without the average.
TEST(Planner, CountsTheBytesOfLinesThatAnAverageShifts) {
  Case settings;
  settings.grid = {3.14, 0.79, 192, 96, tanh_faces(256, 1.5)};
  settings.flow = {1e-4, 1.0, std::nullopt, 1.0, 0.054, 0.8};
  settings.solver.precision = Precision::mixed;
  const Layout layout =
      Layout::even(settings.grid, 2, 2, PressureMethod::surface, Scheme::rk3_one_solve);
  const Index plain = estimate(settings, layout, {}).bytes_per_step;
  settings.own.edit<LocalAverageSettings>().averages = {{.keeps_x = true, .heights = {0, 256}}};
  EXPECT_NEAR(estimate(settings, layout, {}).bytes_per_step - plain, 2.09e6, 0.2e6);
}

}  // namespace
}  // namespace millrace
