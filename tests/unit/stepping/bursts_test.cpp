// Flows that cross several cells in a step, as a burst does near a wall.
#include <cmath>

#include "case/step_size.hpp"
#include "harness.hpp"

namespace millrace {
namespace {

constexpr double kStep = 0.06;

// Rolls whose v crosses four cells in a step, with a little noise. This is the largest error after
// 30 steps, against steps a quarter as long.
double error_of_rolls(Index nz, double viscosity, Method method) {
  Case settings = channel({8, 2 * M_PI, 8, nz, tanh_faces(128, 0)}, viscosity, 0);
  settings = driven_by_gradient(settings, 0);
  settings.time.dt = kStep;
  Arrays rolls = sample(settings.grid, [](int component, double, double y, double z) {
    const double hump = 1 - y * y;
    const double noise = 1e-4 * hump * std::sin(1e3 * (y * y * y + z * z));
    if (component == kU) return 0.0;
    return noise + hump * (component == kV ? hump * std::cos(z) : 4 * y * std::sin(z));
  });
  EXPECT_GT(largest_cfl_in_y(settings.grid, rolls, kStep), 3.5);
  const auto in_parts = [&](Index parts) {
    const std::vector<double> sizes(30 * parts, kStep / static_cast<double>(parts));
    return simulate(settings,
                    {.scheme = method, .steps = 30 * parts, .velocity = &rolls, .sizes = sizes})
        .arrays;
  };
  return distance(in_parts(1), in_parts(4));
}

TEST(Bursts, NoiseDoesNotGrowWhereVCrossesSeveralCells) {
  EXPECT_LT(error_of_rolls(16, 1e-4, Scheme::rk3_one_solve), 0.002);
  EXPECT_LT(error_of_rolls(16, 1e-4, kMixed), 0.002);
}

TEST(Bursts, NoiseDoesNotGrowWhereWCrossesACellToo) {
  EXPECT_LT(error_of_rolls(112, 1e-3, Scheme::rk3_one_solve), 0.005);
  EXPECT_LT(error_of_rolls(112, 1e-3, kMixed), 0.005);
}

TEST(Bursts, ADivergenceShortensTheStepOnlyIfItIsWidespreadOrLastingOrHuge) {
  const StepSize rule(channel({4, 2, 64, 64, tanh_faces(64, 2)}, 1e-4));
  const double step = rule.longest() / 2;
  const auto peaks = [&](double largest, double rms, double lasting = 0) {
    return Peaks{.lasting = lasting, .divergence = largest / step, .rms_divergence = rms / step};
  };
  EXPECT_GT(rule.choose(peaks(5, 0.002), step), step);
  EXPECT_TRUE(rule.accepts(peaks(5, 0.002), step));
  EXPECT_LT(rule.choose(peaks(0.6, 0.05), step), step);
  EXPECT_LT(rule.choose(peaks(0.6, 0.002, 1), step), step);
  EXPECT_LT(rule.choose(peaks(10, 0.002), step), step);
  EXPECT_FALSE(rule.accepts(peaks(2, 0.1), step));
  EXPECT_FALSE(rule.accepts(peaks(30, 0.002), step));
}

// Lone vortices blow up from about 13 (journal/thin-cells.md).
TEST(Bursts, AStepIsTakenAgainBeforeALoneVortexCanBlowUp) {
  const StepSize rule(channel({4, 2, 64, 64, tanh_faces(64, 2)}, 1e-4));
  const double step = rule.longest() / 2;
  EXPECT_TRUE(rule.accepts({.divergence = 11 / step}, step));
  EXPECT_FALSE(rule.accepts({.divergence = 13 / step}, step));
  // 0.4.0 kept such steps, and those that it showed are judged at half their size.
  EXPECT_TRUE(rule.accepts({.divergence = 23.9 / step}, step / 2));
}

}  // namespace
}  // namespace millrace
