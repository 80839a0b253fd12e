// The step in turbulence that turbines or a canopy make.
#include <gtest/gtest.h>

#include "case/case_file.hpp"
#include "case/step_size.hpp"

namespace millrace {
namespace {

Case channel_with(const std::string& more) {
  return parse_case(R"(
    grid = { size = [6, 1, 3], cells = [96, 48, 96], stretch = 1.5 }
    walls.top = "free-slip"
    flow.re_bulk = 2800
    time.steps = 1
  )" + more,
                    "a.toml");
}

std::string farm_of(std::string_view thrust) {
  return fmt::format(
      "turbines = [{{ position = [0.5, -0.65, 0.75], diameter = 0.4, rows = 3, "
      "columns = 2, thrust_coefficient = {} }}]",
      thrust);
}

TEST(Wakes, OnlyTheirTurbulencePassesTheLimitOnTheEnergyAndThenWithTheLongWeights) {
  constexpr double kPlain = 0.01;
  const auto expect = [](const std::string& more, double turbulence, double longer) {
    const Case settings = channel_with(more);
    const Peaks peaks{.turbulence = turbulence,
                      .shear = 10,
                      .energy_error = most_energy_error(settings) / std::pow(kPlain, 3)};
    const StepSize rule(settings);
    const double step = rule.choose(peaks, 0);
    EXPECT_NEAR(step / kPlain, longer, 1e-9) << more;
    EXPECT_EQ(rule.accurate_steps(peaks).long_share(step), longer > 1 ? 1 : 0) << more;
  };
  expect(farm_of("1.33"), 1, 2);
  expect("canopy = { height = 0.1, drag = 2 }", 1, 1.3);
  expect(farm_of("1.33"), 0, 1);
  expect(farm_of("0.01"), 1, 1);
  expect("", 1, 1);
}

TEST(Wakes, OverRoughGroundTheCoreCrossesLessOfACell) {
  const auto crossed = [](const std::string& more) {
    return 100 * StepSize(channel_with(more)).choose({.mean_speed = 100}, 0);
  };
  EXPECT_DOUBLE_EQ(crossed("surface = { shape = 'sinusoid', height = 0.1, spacing = 1 }"), 0.4);
  EXPECT_DOUBLE_EQ(crossed("surface = { shape = 'riblets', height = 0.1, spacing = 1 }"), 0.85);
}

}  // namespace
}  // namespace millrace
