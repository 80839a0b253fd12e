// The speeds that are expected of flows with a changing drive, or with turbines.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "case/case_file.hpp"
#include "case/conversion.hpp"

namespace millrace {
namespace {

Case viscous(std::string_view drive) {
  return parse_case(fmt::format(R"(
    grid = {{ size = [8, 2, 8], cells = [4, 32, 4] }}
    time.end_time = 100
    [flow]
    viscosity = 0.1
    {})",
                                drive),
                    "viscous.toml");
}

double factor(std::string_view parent, double time, std::string_view child) {
  return conversion_between(viscous(parent), time, 0, viscous(child)).factor;
}

TEST(ChangingParents, HaveTheFlowRateOfTheirPulsation) {
  const char* const parent = "bulk_velocity = 1\npulsation = { amplitude = 0.6, period = 40 }";
  EXPECT_NEAR(factor(parent, 10, "bulk_velocity = 1.6"), 1, 1e-12);
  EXPECT_NEAR(factor(parent, 30, "bulk_velocity = 0.5"), 1.25, 1e-12);
  EXPECT_EQ(factor(parent, 30, "bulk_velocity = 1"), 1);
  EXPECT_NEAR(factor(parent, 30, "bulk_velocity = 1.05"), 1.05, 1e-12);
  EXPECT_EQ(factor(parent, 40.1, parent), 1);
  EXPECT_TRUE(factor_depends_on_time(viscous(parent), viscous("bulk_velocity = 1")));
}

TEST(ChangingParents, AreNotScaledWithoutBoundAsTheirPulsationReverses) {
  const char* const parent = "bulk_velocity = 1\npulsation = { amplitude = 2, period = 12 }";
  for (const double time : {6.99, 7.0, 9.0})
    EXPECT_NEAR(factor(parent, time, "bulk_velocity = 0.4"), 1.2, 1e-12);
}

// The child's bulk velocity is 1. Runs of these parents reached 1.13, 0.96 and 0.91.
TEST(ChangingParents, LagTheirGradient) {
  const char* const child = "pressure_gradient = 0.3";
  for (const auto& [gradient, bulk] : {std::pair{1.2, 1.13}, {0.01, 0.96}, {-0.3, 0.91}}) {
    const std::string parent = fmt::format("pressure_gradient = [[5, 0.3], [5.1, {}]]", gradient);
    EXPECT_EQ(factor(parent, 4, child), 1);
    EXPECT_NEAR(factor(parent, 5.21, child) * bulk, 1, 0.02);
    EXPECT_EQ(factor(parent, 90, fmt::format("pressure_gradient = {}", gradient)), 1);
  }
}

TEST(ChangingParents, PassAPulsatingGradientsFlowToItsLikeAsItIs) {
  const char* const both = "pressure_gradient = 0.3\npulsation = { amplitude = 0.5, period = 5 }";
  EXPECT_EQ(factor(both, 50, both), 1);
}

TEST(ChangingParents, LagTheirWalls) {
  const char* const parent = "[walls]\ntop_velocity = [[5, [1, 0]], [5.01, [4, 0]]]";
  EXPECT_NEAR(factor(parent, 5.02, "[walls]\ntop_velocity = [1, 0]"), 1, 0.05);
  EXPECT_NEAR(factor(parent, 5.02, "[walls]\ntop_velocity = [0.5, 0]"), 0.5, 0.025);
  EXPECT_EQ(factor(parent, 20, "[walls]\ntop_velocity = [1, 0]"), 0.25);
}

// Half an inertial period after the change, the flow has swung past the new wind.
TEST(ChangingParents, SwingAboutTheirNewWind) {
  const auto wind = [](const char* value) {
    return fmt::format("rotation = [0, 50, 0]\ngeostrophic_wind = {}", value);
  };
  const std::string parent = wind("[[5, [1, 0]], [5.0001, [2, 0]]]");
  EXPECT_NEAR(factor(parent, 5.0002, wind("[1, 0]")), 1, 0.01);
  EXPECT_NEAR(1 / factor(parent, 5.0314, wind("[1, 0]")), 2.9, 0.1);
  EXPECT_EQ(factor(parent, 20, wind("[2, 0]")), 1);
}

// A run settled near 7.2, where the channel alone has 15.1.
TEST(Farms, SlowTheFlowThatAGradientIsExpectedToDrive) {
  const Case farm = parse_case(R"(
    grid = { size = [3, 1, 1.5], cells = [32, 24, 24], stretch = 1.2 }
    walls.top = "free-slip"
    flow.re_tau = 150
    time.end_time = 12
    turbines = [{ position = [0, -0.6, 0], diameter = 0.4, thrust_coefficient = 1.33 }])",
                               "farm.toml");
  EXPECT_NEAR(farm.flow.expected_bulk_velocity, 7.2, 1);
  EXPECT_LT(farm.flow.frame_velocity, 7);
}

}  // namespace
}  // namespace millrace
