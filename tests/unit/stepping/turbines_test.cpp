#include <gmock/gmock.h>

#include "base/json.hpp"
#include "case/conversion.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

Case small_farm(std::string_view turbines =
                    "position = [0.1, -0.2, 0.1]\ndiameter = 1.0\n"
                    "rows = 2\ncolumns = 2\nstaggered = true\nyaw = 20") {
  return case_of(
      "size = [6, 2, 3]\ncells = [30, 16, 24]",
      fmt::format("[flow]\nre_bulk = 300\n[[turbines]]\nthrust_coefficient = 1.33\n{}", turbines));
}

// In a uniform stream without viscosity. The disc blocks 2% of the channel.
TEST(Turbines, ADiscFollowsMomentumTheoryOnTheMovingGrid) {
  const Case settings = case_of("size = [4, 2, 2]\ncells = [72, 40, 40]", R"(
    [flow]
    viscosity = 0
    bulk_velocity = 1
    [[turbines]]
    position = [1, 0, 1]
    diameter = 0.32
    thrust_coefficient = 1.3333333333333333)");
  ASSERT_GT(settings.flow.frame_velocity, 0.7);
  Arrays stream = sample(settings.grid, [](int c, double, double, double) { return c == kU; });
  Row last = simulate_until(settings, kMixed, 2, &stream).rows.back();
  const double area = M_PI * 0.16 * 0.16;
  EXPECT_NEAR(last["turbine_001_velocity"] / 0.75, 1, 0.015);
  EXPECT_NEAR(last["turbine_thrust"] / (0.75 * area / 2), 1, 0.03);
}

TEST_P(EachMethod, TurbinesBalanceMomentumAndEnergyAtSecondOrder) {
  const auto errors_with = [&](Index steps) {
    Case settings = small_farm();
    settings.initial.kind = StartKind::laminar;
    settings.time.dt = 1 / static_cast<double>(steps);
    std::vector<Row> rows = simulate(settings, {.scheme = GetParam(), .steps = steps}).rows;
    const auto drag = [](Row& row) {
      return (row["bottom_stress_x"] + row["top_stress_x"]) / 2 +
             row["turbine_thrust"] * std::cos(M_PI / 9) / (6 * 2 * 3);
    };
    std::array<double, 2> worst{};
    for (Index n = steps / 2; n < steps; ++n) {
      const double drive = rows[n].pressure_gradient;
      worst[0] = std::max(worst[0], std::abs((drag(rows[n - 1]) + drag(rows[n])) / 2 / drive - 1));
      worst[1] = std::max(worst[1], std::abs(rows[n].energy_residual) / drive);
    }
    return worst;
  };
  const auto coarse = errors_with(25), fine = errors_with(50);
  for (const int kind : {0, 1}) {
    EXPECT_LT(fine[kind], 1e-3) << kind;
    EXPECT_GT(coarse[kind] / fine[kind], 3.5) << kind;
  }
}

TEST_P(EachMethod, TurbinesKeepTheirBitsThroughASaveAndAgreeOnAnyLayout) {
  const Case settings = small_farm();
  Plan plan{.scheme = GetParam(), .steps = 10, .in_x = 3, .in_z = 2};
  const Outcome whole = simulate(settings, plan);
  plan.steps = 5;
  Outcome half = simulate(settings, plan);
  plan.saved = &half;
  plan.threads = 3;
  const Outcome resumed = simulate(settings, plan);
  EXPECT_EQ(whole.arrays.values(), resumed.arrays.values());
  EXPECT_EQ(whole.rows.back(), resumed.rows.back());
  plan.in_x = plan.in_z = 1;
  EXPECT_LT(distance(whole.arrays, simulate(settings, plan).arrays),
            GetParam().either(1e-11, 1e-4));
}

TEST(Turbines, AStartFromTheirFlowKeepsEachWakeInItsPlace) {
  const Case farm = small_farm();
  const Conversion same = conversion_between(farm, 10, 7.55, farm);
  EXPECT_NEAR(same.shift - same.inherited.first_x, -1.55, 1e-12);
  EXPECT_NEAR(std::remainder(same.shift, farm.grid.dx()), 0, 1e-12);
  Case at_rest = farm;
  at_rest.flow.frame_velocity = 0;
  EXPECT_NEAR(conversion_between(farm, 10, 7.55, at_rest).shift, -1.55, 1e-12);
}

TEST(Turbines, AreStoredWithTheCaseOrRefusedWithTheCause) {
  EXPECT_EQ(Json(small_farm()).get<Case>(), small_farm());
  const auto expect_refusal = [](std::string_view keys, const char* cause) {
    EXPECT_THAT([&] { small_farm(keys); },
                testing::ThrowsMessage<BadInput>(testing::HasSubstr(cause)));
  };
  expect_refusal("position = [1, -0.6, 1]\ndiameter = 1", "cut a wall");
  expect_refusal("position = [1, 0, 1]\ndiameter = 0.5", "is not resolved");
  expect_refusal("position = [1, 0, 1]\ndiameter = 1\nyaw = 60", "cells in z");
  expect_refusal("position = [7, 0, 1]\ndiameter = 1", "from 0 to 6");
  expect_refusal("position = [1, 0, 1]\ndiameter = 1\ncolumns = 4", "overlap");
  expect_refusal("position = [1, 0, 1]\ndiameter = 1\nrows = 300\ncolumns = 2", "may have 400");
}

}  // namespace
}  // namespace millrace
