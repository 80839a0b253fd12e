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

constexpr double kPlain = 0.01;
constexpr double kErrorOfPlain = 0.0025 / (kPlain * kPlain * kPlain);
constexpr const char* kCanopy = "canopy = { height = 0.1, drag = 2 }";
constexpr const char* kGridAtRest = "flow.frame_velocity = 0\n";

// The step is that many times kPlain, and has the long weights only if it is longer.
void expect_step(const std::string& more, const Peaks& peaks, double longer) {
  const StepSize rule(channel_with(more));
  const double step = rule.choose(peaks, 0);
  EXPECT_NEAR(step / kPlain, longer, 1e-9) << more;
  EXPECT_EQ(rule.accurate_steps(peaks).long_share(step), longer > 1 ? 1 : 0) << more;
}

TEST(Wakes, DoNotPassTheLimitOnTheEnergy) {
  const Peaks peaks{.turbulence = 1, .shear = 10, .energy_error = kErrorOfPlain};
  expect_step("", peaks, 1);
  expect_step(farm_of("1.33"), peaks, 1);
  expect_step(kCanopy, peaks, 1);
}

TEST(Wakes, AndALaggingGridKeepThePlainLimitAtTheWalls) {
  const Peaks peaks{.turbulence = 1, .shear = 10, .wall_error = kErrorOfPlain};
  expect_step("", peaks, 2.8);
  expect_step(farm_of("0.01"), peaks, 2.8);
  expect_step(farm_of("1.33"), peaks, 1);
  expect_step(kCanopy, peaks, 1);
  expect_step(kGridAtRest, peaks, 1);
}

TEST(Wakes, AGridAtRestBearsHalfTheErrorInTheEnergy) {
  const Peaks peaks{.turbulence = 1, .shear = 10, .energy_error = kErrorOfPlain};
  expect_step(kGridAtRest, peaks, std::cbrt(0.5));
  expect_step(kGridAtRest + farm_of("1.33"), peaks, std::cbrt(0.5));
  expect_step("flow.frame_velocity = 0.5", peaks, 1);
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
