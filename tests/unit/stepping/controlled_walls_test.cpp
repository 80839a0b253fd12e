// Walls along which the fluid slips, and walls through which it is blown.
#include <gmock/gmock.h>

#include <complex>

#include "base/vector_width.hpp"
#include "case/case_file.hpp"
#include "case/step_size.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

constexpr Method kDouble = Scheme::rk3_one_solve;
constexpr std::array kWalls{"slip_length = [0.02, 0.005]", "opposition = {height = 0.1}",
                            "transpiration = {amplitude = 0.05, period = 4, wavenumber = -2}"};

Case channel_with(std::string_view walls, std::string_view more = "") {
  return case_of(
      "size = [3.14159265, 2, 1.6]\ncells = [48, 48, 32]\nstretch = 1.8",
      fmt::format("[walls]\n{}\n[flow]\nre_bulk = 2000\n[initial]\nkind = 'synthetic'\n{}", walls,
                  more));
}

// From rest. The error is that of the wall's ghost, a quarter of a cell squared.
TEST(Slip, ALaminarFlowHasItsClosedFormAndItsStress) {
  for (const Method method : {Method(Scheme::rk3), kDouble, kMixed})
    for (const double length : {0.01, 0.3}) {  // under half a cell, and far over it
      const Case settings = case_of(
          "size = [4, 2, 4]\ncells = [4, 32, 4]",
          fmt::format(
              "[walls]\nslip_length = [{}, 0.5]\nbottom_velocity = [0, -1]\ntop_velocity = [0, 1]\n"
              "[flow]\nviscosity = 0.5\npressure_gradient = 0.7\n[initial]\nkind = 'rest'",
              length));
      Outcome outcome = simulate_until(settings, method, 30);
      const auto u = [&](double, double y, double) {
        return 0.7 * (1 - y * y + 2 * length + 1.0 / 1024);
      };
      EXPECT_LT(error_in(outcome, settings, "u", u), 1e-6) << length;
      EXPECT_LT(error_in(outcome, settings, "w", [](double, double y, double) { return y / 1.5; }),
                1e-6);
      Row& last = outcome.rows.back();
      EXPECT_NEAR(last["bottom_stress_x"], 0.7, 1e-6);
      EXPECT_NEAR(last["top_stress_z"], -0.5 / 1.5, 1e-6);
      EXPECT_NEAR(last.energy_residual, 0, 1e-6);
    }
}

TEST(Slip, ALaminarStartIsSteadyWithTwoLengthsAndRotation) {
  const Case settings = case_of("size = [4, 2, 4]\ncells = [4, 24, 4]\nstretch = 1.5", R"(
      [walls]
      slip_length = [0.2, 0.03]
      top_velocity = [0.3, 0.1]
      [flow]
      viscosity = 0.1
      pressure_gradient = 0.3
      rotation = [0, 0.2, 0]
      [initial]
      kind = "laminar")");
  EXPECT_LT(
      distance(simulate(settings, {kDouble, 1}).arrays, simulate(settings, {kDouble, 100}).arrays),
      1e-10);
}

// In a fluid at rest, a faint wave has v = A sinh(k y) + B sinh(q y), with q^2 = k^2 + i omega /
// nu.
TEST(Transpiration, AFaintWaveHasItsClosedFormAndItsPower) {
  static constexpr double kAmplitude = 1e-5, kViscosity = 0.1, kOmega = M_PI / 2;
  using Complex = std::complex<double>;
  const Complex q = std::sqrt(Complex(1, kOmega / kViscosity));
  const Complex a = -kAmplitude / (std::sinh(1) - std::cosh(1) * std::tanh(q) / q);
  const Complex b = -a * std::cosh(1) / (q * std::cosh(q));
  // The pressure on the wall is -i omega A cosh(k), and the channel's height is 2.
  const double power = std::real(Complex(0, kOmega) * a * std::cosh(1)) * -kAmplitude / 2;
  for (const Method method : {Method(Scheme::rk3), kDouble, kMixed}) {
    const Case settings =
        case_of("size = [6.283185307179586, 2, 1]\ncells = [64, 48, 4]\nstretch = 1", R"(
        [walls]
        transpiration = {amplitude = 1e-5, period = 4, wavenumber = 1}
        [flow]
        viscosity = 0.1
        pressure_gradient = 0
        frame_velocity = 0.3
        [initial]
        kind = "rest")");
    Outcome outcome = simulate_until(settings, method, 12);
    Row& last = outcome.rows.back();
    const auto v = [&](double x, double y, double) {
      return std::imag((a * std::sinh(y) + b * std::sinh(q * y)) *
                       std::polar(1.0, kOmega * last.time - x));
    };
    EXPECT_LT(error_in(outcome, settings, "v", v), 0.002 * kAmplitude);
    EXPECT_NEAR(last["wall_power"], power, 0.01 * std::abs(power));
  }
}

TEST(Opposition, TheWallFollowsItsSensorInEitherScheme) {
  const Case settings = channel_with("opposition = {height = 0.1, gain = 0.8}");
  const std::vector<double>& faces = settings.grid.y_faces;
  const Index above = std::ranges::upper_bound(faces, -0.9) - faces.begin();
  const double share = (faces[above] + 0.9) / settings.grid.dy(above - 1);
  for (const Method method : {Method(Scheme::rk3), kDouble, kMixed}) {
    Outcome outcome = simulate_until(settings, method, 6);
    const View v = outcome.arrays["v"];
    double mean = 0, squares = 0, misses = 0;
    for (Index k = 0; k < v.box.z.end; ++k)
      for (Index i = 0; i < v.box.x.end; ++i) {
        mean += v(0, k, i);
        squares += std::pow(v(0, k, i), 2);
        misses +=
            std::pow(v(0, k, i) + 0.8 * std::lerp(v(above, k, i), v(above - 1, k, i), share), 2);
      }
    EXPECT_GT(squares, 1e-3);
    EXPECT_LT(std::sqrt(misses / squares), 0.25);  // it lags by a step or two
    EXPECT_LT(std::abs(mean), method.either(1e-12, 1e-5));
  }
}

TEST(ControlledWalls, TheEnergyBudgetCountsWhatPassesThroughThem) {
  for (const char* walls : kWalls) {
    Outcome outcome = simulate_until(channel_with(walls), kDouble, 5);
    double power = 0, residual = 0, dissipation = 0;
    for (Row& row : outcome.rows) {
      if (row.time < 2) continue;
      power += row["wall_power"];
      residual += row.energy_residual;
      dissipation += row.dissipation;
    }
    EXPECT_NE(power, 0);
    EXPECT_LT(std::abs(residual), 0.003 * dissipation) << walls << ' ' << power / dissipation;
  }
}

TEST(ControlledWalls, FaintOnesChangeNothing) {
  const Outcome plain =
      simulate(channel_with(""), {.scheme = kDouble, .steps = 3, .sizes = {0.01, 0.01, 0.01}});
  for (const char* walls : {"slip_length = 1e-12", "opposition = {height = 0.1, gain = 1e-10}",
                            "transpiration = {amplitude = 1e-11, wavenumber = 2}"})
    EXPECT_LT(distance(plain.arrays,
                       simulate(channel_with(walls),
                                {.scheme = kDouble, .steps = 3, .sizes = {0.01, 0.01, 0.01}})
                           .arrays),
              1e-8)
        << walls;
}

TEST(ControlledWalls, TheBitsDoNotDependOnSavesThreadsOrVectors) {
  const std::string_view heat = "[[scalars]]\nname = 'heat'\nbottom_value = 0\ntop_value = 1";
  for (const Method method : {Method(Scheme::rk3), kDouble, kMixed})
    for (const char* walls :
         {kWalls[0], kWalls[1], "transpiration = {amplitude = 0.4, wavenumber = 2}"}) {
      const Case settings = channel_with(walls, heat);
      const Outcome whole = simulate(settings, {method, 10, 2, 2});
      for (const int bits : {256, 512}) {
        limit_vector_width(bits);
        Plan plan{method, 5, 2, 2, bits / 256};
        Outcome half = simulate(settings, plan);
        plan.saved = &half;
        plan.watched = bits == 256;
        plan.settle_every = 2;
        EXPECT_TRUE(same_bits(whole, simulate(settings, plan))) << walls << bits;
      }
    }
}

TEST(ControlledWalls, KeepTheShortStep) {
  EXPECT_TRUE(is_long_at_walls(channel_with("")));
  for (const char* walls : kWalls) EXPECT_FALSE(is_long_at_walls(channel_with(walls))) << walls;
}

TEST(ControlledWalls, WhatCannotBeDoneRightlyIsRefused) {
  const auto refuses = [](std::string_view walls, std::string_view more, const char* reason) {
    EXPECT_THAT([&] { channel_with(walls, more); },
                testing::ThrowsMessage<BadInput>(testing::HasSubstr(reason)));
  };
  refuses("slip_length = -1", "", "from 0 to 10");
  refuses("transpiration = {amplitude = 0.1, wavenumber = 0}", "", "no mean");
  refuses("transpiration = {amplitude = 0.1, wavenumber = 3}", "",
          "walls.transpiration.wavenumber");
  refuses("opposition = {height = 0.001}", "", "holds walls.opposition.height");
  refuses(kWalls[1], "[[scalars]]\nname = 'heat'\nbottom_value = 1", "top_value");
  refuses(fmt::format("{}\n{}", kWalls[0], kWalls[2]), "", "momentum that is blown in");
  refuses(fmt::format("{}\n{}", kWalls[1], kWalls[2]), "", "would cancel");
}

}  // namespace
}  // namespace millrace
