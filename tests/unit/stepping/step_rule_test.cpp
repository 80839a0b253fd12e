// Flows in which a step that suits each term by itself, or the velocity alone, goes wrong.
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <random>

#include "stepping/harness.hpp"

namespace millrace {
namespace {

using std::numbers::pi;
using testing::HasSubstr;
using testing::ThrowsMessage;

double largest(const Outcome& outcome, const std::string& name) {
  const auto [least, most] = std::ranges::minmax(outcome.arrays.values().at(name));
  return std::max(-least, most);
}

// With no force, from this velocity and noise of 1e-9.
Outcome coast(std::string_view grid, Method method, int axis, const Formula& velocity) {
  Case settings = case_of(grid, "[flow]\nviscosity = 1e-4\npressure_gradient = 0");
  settings.initial.kind = StartKind::file;
  std::mt19937 random(1);
  Arrays start = sample(settings.grid, [&](int component, double x, double y, double z) {
    return (component == axis ? velocity(x, y, z) : 0) + 1e-9 * (random() / 0x1p32 - 0.5);
  });
  return simulate_until(settings, method, 80, &start);
}

// Advection, and viscosity in x and z and in y, each reach their own limit on these grids.
TEST_P(EachMethod, ALaminarFlowLosesItsNoiseWhereAllTheLimitsMeet) {
  const Case couette = case_of(
      "size = [3.2, 2, 1.33]\ncells = [16, 32, 16]",
      "[flow]\nviscosity = 0.005\n[walls]\nbottom_velocity = [-1, 0]\ntop_velocity = [1, 0]");
  EXPECT_LT(simulate_until(couette, GetParam(), 400).rows.back().turbulent_energy, 1e-20);
}

TEST(OneSolve, StreaksAndJetsBreedNoNoise) {
  for (const double width : {0.0, 0.3}) {
    const Outcome outcome =
        coast("size = [0.25, 2, 6]\ncells = [8, 16, 32]", Scheme::rk3_one_solve, kU,
              [&](double, double y, double z) {
                return (1 - y * y) *
                       (width > 0 ? std::exp(-std::pow((z - 3) / width, 2)) : std::cos(pi * z / 3));
              });
    EXPECT_LT(largest(outcome, "p"), 1e-8) << width;
  }
}

TEST(OneSolve, AStoredFlowAlongZBreedsNoNoise) {
  const Outcome outcome = coast("size = [3, 2, 0.5]\ncells = [8, 16, 16]", Scheme::rk3_one_solve,
                                kW, [](double, double y, double) { return 1 - std::pow(y, 8); });
  EXPECT_LT(largest(outcome, "p"), 1e-8);
}

// Into a slab of half-width 1 at 0, `time` after its walls have jumped to 1.
double conducted_flux(double diffusivity, double time) {
  double sum = 0;
  for (int n = 1; n < 4000; n += 2) sum += std::exp(-diffusivity * std::pow(n * pi / 2, 2) * time);
  return 2 * diffusivity * sum;
}

TEST_P(EachMethod, ConductionFollowsItsSeriesAfterAJumpAtAnyTime) {
  for (const double jump : {0.0, 30.0}) {
    const std::string wall = jump > 0 ? "[[0, 0], [30, 0], [30.000001, 1]]" : "1";
    const Case settings = case_of(
        "size = [12.566, 2, 6.283]\ncells = [4, 64, 4]\nstretch = 1.5",
        fmt::format("[flow]\nviscosity = 0.01\n[initial]\nkind = 'rest'\n[[scalars]]\nname = "
                    "'heat'\ninitial = 0\nbottom_value = {0}\ntop_value = {0}",
                    wall));
    Outcome outcome = simulate_until(settings, GetParam(), jump + 100);
    for (Row& row : outcome.rows) {
      EXPECT_GE(row["heat_bottom_flux"], 0) << row.time;
      if (row.time < jump + 0.2) continue;  // the first cells cannot follow the series
      EXPECT_NEAR(row["heat_bottom_flux"] / conducted_flux(0.01, row.time - jump), 1, 0.02)
          << row.time;
    }
    EXPECT_LE(largest(outcome, "scalar_heat"), 1);
  }
}

TEST_P(EachMethod, AViscousFluidFollowsItsSeriesWhenItsWallsStart) {
  const Case settings = case_of("size = [50, 2, 50]\ncells = [4, 64, 4]\nstretch = 1.5", R"(
    [flow]
    viscosity = 1
    pressure_gradient = 0
    [walls]
    bottom_velocity = [0.01, 0]
    top_velocity = [0.01, 0]
    [initial]
    kind = "rest")");
  for (const Row& row : simulate_until(settings, GetParam(), 1).rows) {
    if (row.time < 0.002) continue;
    EXPECT_NEAR(-row.wall_stress / (0.01 * conducted_flux(1, row.time)), 1, 0.02) << row.time;
  }
}

TEST_P(EachMethod, AScalarThatBlowsUpEndsTheRunBeforeItIsHuge) {
  Case settings = case_of("size = [1.65, 2, 0.8]\ncells = [16, 16, 16]\nstretch = 1.5", R"(
    [flow]
    re_bulk = 2800
    [[scalars]]
    name = "heat"
    prandtl = 0.025
    bottom_value = 0
    top_value = 1)");
  settings.time.dt = 0.1;
  const auto run_on = [&] {
    Outcome outcome = simulate(settings, {GetParam(), 1});
    for (int step = 0; step < 100 && largest(outcome, "scalar_heat") < 100; ++step)
      outcome = simulate(settings, {.scheme = GetParam(), .saved = &outcome});
  };
  EXPECT_THAT(run_on, ThrowsMessage<BlowUp>(HasSubstr("the scalar \"heat\" blew up")));
}

TEST_P(EachMethod, ADrivenScalarThatBlowsUpEndsTheRunWithinAFewTimesItsSize) {
  for (const char* drive : {"bottom_flux = 1e-3", "bottom_flux = 1e-3\ntop_value = 0",
                            "source = 1e-3\ntop_value = 0"}) {
    Case settings = case_of(
        "size = [1.65, 2, 0.8]\ncells = [16, 24, 16]\nstretch = 2.5",
        fmt::format("[flow]\nre_bulk = 2800\n[[scalars]]\nname = 'heat'\nprandtl = 0.011\n{}",
                    drive));
    settings.time.dt = 0.05;
    Outcome outcome = simulate(settings, {GetParam(), 1});
    const auto run_on = [&] {
      for (int step = 0; step < 300; ++step)
        outcome = simulate(settings, {.scheme = GetParam(), .saved = &outcome});
    };
    EXPECT_THAT(run_on, ThrowsMessage<BlowUp>(HasSubstr("the scalar \"heat\" blew up")));
    settings.time.dt.reset();
    const Outcome sound = simulate_until(settings, GetParam(), outcome.rows.back().time);
    EXPECT_LT(largest(outcome, "scalar_heat"), 10 * largest(sound, "scalar_heat")) << drive;
  }
}

TEST_P(EachMethod, AnInviscidWaveKeepsItsEnergy) {
  Case settings = case_of("size = [4, 2, 4]\ncells = [8, 8, 2]",
                          "[flow]\nviscosity = 0\npressure_gradient = 0\nrotation = [0, 1, 0]");
  settings.initial.kind = StartKind::file;
  Arrays start = sample(settings.grid, [](int component, double x, double y, double) {
    return component == kW ? 1e-3 * std::sin(pi * y / 2) * std::cos(pi * x / 2) : 0;
  });
  const std::vector<Row> rows = simulate_until(settings, GetParam(), 100, &start).rows;
  EXPECT_NEAR(rows.back().turbulent_energy / rows.front().turbulent_energy, 1, 2e-4);
}

TEST(SyntheticStart, DisturbsAGridThatIsTooCoarseForItsEddies) {
  for (const char* cells : {"[32, 32, 20]", "[12, 32, 48]", "[32, 4, 48]"}) {
    const Case settings = case_of(fmt::format("size = [12.566, 2, 6.283]\ncells = {}", cells),
                                  "[flow]\nre_bulk = 2800\n[initial]\nkind = 'synthetic'");
    EXPECT_GT(simulate(settings, {}).rows.back().turbulent_energy, 1e-4) << cells;
  }
}

}  // namespace
}  // namespace millrace
