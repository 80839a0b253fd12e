#include "case/drives.hpp"

#include <complex>

#include "stepping/harness.hpp"

namespace millrace {
namespace {

using namespace std::complex_literals;

constexpr double kNu = 0.1, kFrequency = M_PI;

Case laminar_case(Index ny, std::string_view flow, std::string_view rest = "") {
  return case_of(
      fmt::format("size = [8, 2, 8]\ncells = [4, {}, 4]\nstretch = 1", ny),
      fmt::format("[initial]\nkind = 'laminar'\n[flow]\nviscosity = {}\n{}\n{}", kNu, flow, rest));
}

// Womersley's flow between planes, for -dp/dx = 0.3 + sin(kFrequency t) or for the flow rate of
// 1 + sin(kFrequency t) / 2.
double pulsating(bool by_flow_rate, double y, double time) {
  const std::complex<double> k = std::sqrt(1i * kFrequency / kNu);
  const std::complex<double> size =
      by_flow_rate ? 0.5 / (1.0 - std::tanh(k) / k) : -1i / kFrequency;
  return 1.5 * (1 - y * y) +
         (size * (1.0 - std::cosh(k * y) / std::cosh(k)) * std::exp(1i * kFrequency * time)).imag();
}

TEST_P(EachMethod, APulsatingChannelConvergesAtSecondOrder) {
  for (const bool by_flow_rate : {false, true}) {
    const auto error_with = [&](Index ny) {
      Case settings = laminar_case(
          ny, by_flow_rate ? "bulk_velocity = 1\npulsation = { amplitude = 0.5, period = 2 }"
                           : "pressure_gradient = 0.3\npulsation = { amplitude = 1, period = 2 }");
      settings.time.dt = 1.25 / static_cast<double>(ny);
      Arrays start = sample(settings.grid, [&](int c, double, double y, double) {
        return c == kU ? pulsating(by_flow_rate, y, 0) : 0;
      });
      Outcome end = simulate(settings, {.scheme = GetParam(), .steps = 2 * ny, .velocity = &start});
      return error_in(end, settings, "u",
                      [&](double, double y, double) { return pulsating(by_flow_rate, y, 2.5); });
    };
    const double coarse = error_with(32), fine = error_with(64);
    EXPECT_LT(fine, 1e-3) << by_flow_rate;
    EXPECT_NEAR(coarse / fine, 4, 0.3) << by_flow_rate;
  }
}

TEST_P(EachMethod, TheFlowRateFollowsItsPairsAndTheRowsGiveTheForceThatItTook) {
  const Case settings = laminar_case(32, "bulk_velocity = [[1, 1.0], [1.1, 2.0]]");
  const Outcome end = simulate_until(settings, GetParam(), 1.5);
  Index within = 0;
  for (std::size_t n = 1; n < end.rows.size(); ++n) {
    const Row &before = end.rows[n - 1], &row = end.rows[n];
    EXPECT_NEAR(row.bulk_velocity, std::clamp(10 * row.time - 9, 1.0, 2.0), 1e-12);
    const double gain = (row.bulk_velocity - before.bulk_velocity) / row.dt;
    EXPECT_NEAR(row.pressure_gradient, gain + (row.wall_stress + before.wall_stress) / 2, 0.03);
    within += gain > 1 ? 1 : 0;
  }
  EXPECT_GE(within, 19);
}

TEST_P(EachMethod, AGustFarShorterThanAStepGivesItsExactImpulse) {
  Case settings = case_of("size = [8, 2, 8]\ncells = [4, 8, 4]", R"(
    [initial]
    kind = "rest"
    [flow]
    viscosity = 0
    pressure_gradient = [[0.23, 0], [0.231, 100], [0.232, 0]])");
  settings.time.dt = 0.1;
  EXPECT_NEAR(simulate(settings, {.scheme = GetParam(), .steps = 5}).rows.back().bulk_velocity, 0.1,
              1e-12);
}

// Between walls that gain speed at the rate 1, the fluid lags them by a parabola.
TEST_P(EachMethod, AcceleratingWallsDragTheFluidAlong) {
  const Case settings = laminar_case(64, "", R"(
    [walls]
    bottom_velocity = [[0, [0, 0]], [10, [0, 10]]]
    top_velocity = [0, [[0, 0], [10, 10]]])");
  const auto lag = [](double y) { return (y * y - 1) / (2 * kNu); };
  Arrays start =
      sample(settings.grid, [&](int c, double, double y, double) { return c == kW ? lag(y) : 0; });
  Outcome end = simulate_until(settings, GetParam(), 3, &start);
  const double time = end.rows.back().time;
  EXPECT_LT(error_in(end, settings, "w", [&](double, double y, double) { return time + lag(y); }),
            3e-3);
}

// With q = u + i w, dq/dt = i f (q - G). Here f = 1, and G = 1 + i t / 2.
TEST_P(EachMethod, ATurningWindDrivesItsInertialOscillation) {
  Case settings = case_of("size = [8, 2, 8]\ncells = [4, 8, 4]", R"(
    [flow]
    viscosity = 0
    rotation = [0, 0.5, 0]
    geostrophic_wind = [[0, [1, 0]], [4, [1, 2]]])");
  settings.time.dt = 0.02;
  Arrays start = sample(settings.grid, [](int c, double, double, double) { return c == kU; });
  Outcome end = simulate(settings, {.scheme = GetParam(), .steps = 100, .velocity = &start});
  const std::complex<double> exact = 1.5 + 1i - 0.5 * std::exp(2i);
  EXPECT_LT(error_in(end, settings, "u", [&](auto...) { return exact.real(); }), 1e-6);
  EXPECT_LT(error_in(end, settings, "w", [&](auto...) { return exact.imag(); }), 1e-6);
}

TEST_P(EachMethod, AChangingDriveResumesWithTheSameBits) {
  const Case settings = case_of("size = [4, 2, 2]\ncells = [18, 20, 16]\nstretch = 1.5", R"(
    [walls]
    top_velocity = [[0, [0, 0]], [1, [0.3, 0.1]]]
    [flow]
    viscosity = 1e-3
    bulk_velocity = [[0.1, 1], [0.4, 1.5]]
    pulsation = { amplitude = 0.2, period = 1.5 })");
  Plan plan{.scheme = GetParam(), .steps = 12, .in_x = 2, .in_z = 2};
  const Outcome whole = simulate(settings, plan);
  plan.steps = 6;
  Outcome half = simulate(settings, plan);
  plan.saved = &half;
  const Outcome resumed = simulate(settings, plan);
  EXPECT_EQ(whole.arrays.values(), resumed.arrays.values());
  EXPECT_EQ(whole.rows.back(), resumed.rows.back());
}

}  // namespace
}  // namespace millrace
