// Round-off, above all a float's, must not choose the step or the flow.
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "case/step_size.hpp"
#include "stepping/harness.hpp"
#include "stepping/history.hpp"

namespace millrace {
namespace {

using std::numbers::pi;

Case canopy(int seed) {
  return case_of(
      "size = [3.3, 1, 1.6]\ncells = [24, 24, 16]\nstretch = 1.0",
      fmt::format("[walls]\ntop = 'free-slip'\n[canopy]\nheight = 0.25\ndrag = 5\n[flow]\n"
                  "re_bulk = 2800\n[initial]\nkind = 'synthetic'\nseed = {}",
                  seed));
}

TEST_P(EachMethod, TheStepHasNoJumpAsAnErrorGrows) {
  const StepSize rule(GetParam().for_case(canopy(1)));
  for (const auto which : {&Peaks::energy_error, &Peaks::scalar_error}) {
    const auto step = [&](double error) {
      Peaks peaks;
      peaks.*which = error;
      return rule.choose(peaks, 0);
    };
    for (double error = 100; error < 1000; error *= 1.0001)
      ASSERT_NEAR(step(1.0001 * error) / step(error), 1, 1e-4);
  }
}

TEST(Mixed, LayoutsAgreeOverADenseCanopy) {
  for (int seed = 1; seed <= 12; ++seed) {
    Outcome saved = simulate(canopy(seed), {kMixed, 300});
    const auto on = [&](Index pencils) {
      return simulate(canopy(seed), {.scheme = kMixed,
                                     .steps = 100,
                                     .in_x = pencils,
                                     .in_z = pencils,
                                     .saved = &saved})
          .arrays;
    };
    EXPECT_LT(distance(on(1), on(2)), 1e-4) << seed;
  }
}

// On so coarse a grid the energy's error sets the step.
TEST(Mixed, LayoutsAgreeInAFastRotatingChannel) {
  for (const auto& [reynolds, rate] : {std::pair{5158, 1.03}, {9723, 0.74}, {68443, 0.71}}) {
    Case settings = case_of(
        "size = [2.61, 2, 1.65]\ncells = [32, 32, 16]\nstretch = 1",
        fmt::format("[flow]\nre_bulk = {}\nrotation = [0, 0, {}]\n[initial]\nkind = 'synthetic'",
                    reynolds, rate));
    Outcome saved = simulate(settings, {kMixed, 300});
    const Outcome whole = simulate(settings, {.scheme = kMixed, .steps = 100, .saved = &saved});
    const Outcome cut =
        simulate(settings, {.scheme = kMixed, .steps = 100, .in_x = 2, .saved = &saved});
    EXPECT_LT(distance(whole.arrays, cut.arrays), 1e-5) << reynolds;
    for (std::size_t n = 0; n < whole.rows.size(); ++n)
      ASSERT_NEAR(cut.rows[n].dt / whole.rows[n].dt, 1, 2e-6) << reynolds;
  }
}

Case heated_ekman_layer() {
  return case_of("size = [11.3, 2, 1.73]\ncells = [16, 16, 24]\nstretch = 1.7", R"(
    [flow]
    viscosity = 0.00021598272138228941
    geostrophic_wind = [1, 0]
    rotation = [0, 0.451, 0]
    [[scalars]]
    name = "t"
    prandtl = 7
    bottom_flux = -0.001
    top_flux = 0.001
    initial = 300
    source = 0.435)");
}

// In each of these the scalar's error sets the step, in planes where its bend is near round-off.
TEST_P(EachMethod, LayoutsAgreeWhereAFaintScalarSetsTheStep) {
  const auto gap = [](const Case& settings) {
    return distance(simulate(settings, {GetParam(), 100}).arrays,
                    simulate(settings, {GetParam(), 100, 1, 2}).arrays);
  };
  const double tolerance = GetParam().either(1e-10, 1e-4);
  EXPECT_LT(gap(case_of("size = [6.08, 2, 1.42]\ncells = [24, 48, 8]\nstretch = 3.2", R"(
    [flow]
    re_bulk = 2110
    [sponge]
    depth = 0.3
    rate = 0.347
    [[scalars]]
    name = "t"
    prandtl = 100
    bottom_value = [[0.5, 0], [0.50508, -1]]
    top_value = 0)")),
            tolerance);
  EXPECT_LT(gap(heated_ekman_layer()), tolerance);
}

// If the limit had a threshold, the halvings would end with the two layouts on either side of it.
TEST(OneSolve, NoThresholdOfTheScalarsLimitPartsTwoLayouts) {
  Case settings = heated_ekman_layer();
  const auto run = [&](double cfl, Index pencils) {
    settings.time.cfl = cfl;
    return simulate(settings, {Scheme::rk3_one_solve, 22, 1, pencils});
  };
  double low = kDefaultCfl, high = 1.05 * kDefaultCfl, gap = 0;
  const double step = run(low, 1).rows.back().dt;
  ASSERT_NE(run(high, 1).rows.back().dt, step);
  for (int halving = 0; halving < 60 && gap < 1e-10; ++halving) {
    const double cfl = (low + high) / 2;
    const Outcome whole = run(cfl, 1);
    (whole.rows.back().dt == step ? low : high) = cfl;
    gap = distance(whole.arrays, run(cfl, 2).arrays);
  }
  EXPECT_LT(gap, 1e-10);
}

// A fluid at rest between a wall at `bottom` and one that is `rise` warmer.
Case conduction(double bottom, double rise, double noise) {
  return case_of("size = [4, 2, 2]\ncells = [15, 16, 16]\nstretch = 1.5",
                 fmt::format("[flow]\nviscosity = 0.003\n[initial]\nkind = 'rest'\n[[scalars]]\n"
                             "name = 't'\nbottom_value = {}\ntop_value = {}\ninitial = {}\n"
                             "buoyancy = 1\nnoise = {}",
                             bottom, bottom + rise, bottom + rise / 2, noise));
}

TEST_P(EachScheme, TheRoundingOfAMeanDoesNotSetTheStepNearRest) {
  for (const double noise : {1e-13, 1e-12, 1e-10}) {
    const Outcome whole = simulate(conduction(300, 1, noise), {GetParam(), 100});
    const Outcome cut = simulate(conduction(300, 1, noise), {GetParam(), 100, 1, 2});
    const Outcome at_rest = simulate(conduction(300, 1, 0), {GetParam(), 100});
    EXPECT_LT(distance(whole.arrays, cut.arrays), 1e-12) << noise;
    EXPECT_GT(whole.rows.back().time, 0.95 * at_rest.rows.back().time) << noise;
  }
}

TEST_P(EachScheme, LayoutsAgreeOnConvectionThatGrowsFromFaintNoise) {
  Case settings = conduction(301, -1, 1e-10);
  settings.grid.nx = 32;
  settings.flow.viscosity = 5e-4;
  settings.scalars[0].initial.reset();
  const Outcome cut = simulate(settings, {GetParam(), 100, 2, 2});
  EXPECT_GT(cut.rows.back().turbulent_energy, 1e-6);
  EXPECT_LT(distance(simulate(settings, {GetParam(), 100}).arrays, cut.arrays), 1e-12);

  Plan plan{GetParam(), 50, 2, 2};
  Outcome half = simulate(settings, plan);
  plan.saved = &half;
  EXPECT_EQ(distance(simulate(settings, plan).arrays, cut.arrays), 0);
}

// Any fluctuation would grow.
TEST_P(EachScheme, TheRoundingOfAMeanDoesNotStartConvection) {
  const Outcome outcome = simulate(conduction(301, -1, 0), {GetParam(), 20, 2});
  EXPECT_THAT(outcome.arrays.values().at("v"), testing::Each(0.0));
}

TEST_P(EachScheme, ASaveKeepsTheRemaindersOfAScalarsMeans) {
  const Case settings = heated_ekman_layer();
  const Outcome unbroken = simulate(settings, {GetParam(), 20});
  Outcome saved = simulate(settings, {GetParam(), 10});
  const auto resumed = [&] {
    return simulate(settings, {.scheme = GetParam(), .steps = 10, .saved = &saved}).arrays;
  };
  EXPECT_EQ(distance(resumed(), unbroken.arrays), 0);

  SavedHistory past = decode_history(saved.scalars);
  past.remainders.pop_back();
  saved.scalars = encode(past);
  EXPECT_THAT(resumed, testing::ThrowsMessage<std::exception>(testing::HasSubstr("15 remainders")));

  // As 0.3.0 saved it.
  past.remainders.clear();
  saved.scalars = encode(past);
  const double gap = distance(resumed(), unbroken.arrays);
  EXPECT_GT(gap, 0);
  EXPECT_LT(gap, 1e-8);
}

// The walls' wave stirs only w, so the scalar has no fluctuation but that of rounding.
TEST(Mixed, RoundingAtACutDoesNotShortenTheStep) {
  const Case settings =
      case_of("size = [6.283185307, 2, 3]\ncells = [16, 24, 16]\nstretch = 1.5", R"(
    [flow]
    re_bulk = 500
    [walls]
    oscillation = { amplitude = 0.5, period = 8, wavenumber = 1 }
    [initial]
    kind = "laminar"
    [[scalars]]
    name = "heat"
    bottom_value = 1
    top_value = 0)");
  const double time = simulate(settings, {kMixed, 100}).rows.back().time;
  for (const auto& [in_x, in_z] : {std::pair{1, 2}, {2, 1}, {2, 2}})
    EXPECT_NEAR(simulate(settings, {kMixed, 100, in_x, in_z}).rows.back().time / time, 1, 1e-5);
}

TEST(Mixed, CellsOfExtremeShapesLeaveNoDivergenceAtACut) {
  Case settings = channel({2 * pi, 0.4, 16, 1024, tanh_faces(16, 1)}, 1e-7, 0.77);
  settings.initial.kind = StartKind::file;
  Arrays start = sample(settings.grid, [](int component, double x, double y, double) {
    const double wall = 1 - y * y;
    return component == kU   ? wall * (1.5 - 1.2 * y * std::sin(x))
           : component == kV ? -0.3 * wall * wall * std::cos(x)
                             : 0;
  });
  for (const Row& row :
       simulate(settings, {.scheme = kMixed, .steps = 30, .in_z = 2, .velocity = &start}).rows)
    EXPECT_LT(row.dt * row.max_divergence, 1e-4) << row.time;
}

// The case alone cannot tell how slow a stored flow is, and so how long its step would be.
TEST(Mixed, TheStepNeverOutgrowsTheThinnestCells) {
  const Case settings = channel({100, 100, 4, 4, tanh_faces(64, 5.5)}, 1.0 / 2800);
  const double height = settings.grid.dy(0);
  for (const Row& row : simulate(settings, {kMixed, 300}).rows)
    EXPECT_LE(row.dt / (2800 * height * height), 1.0001e4) << row.time;
}

TEST(Mixed, AStoredScalarBeyondTheRangeOfFloatsIsRefused) {
  Case settings = channel({4, 2, 8, 8, tanh_faces(8, 1)}, 0.01);
  settings.scalars = {{"dye"}};
  settings.initial.kind = StartKind::job;
  const auto start_with = [&](double mean, double size) {
    Arrays start = sample(settings.grid, [](int, double, double, double) { return 0; });
    sample_scalar(settings.grid, start["scalar_dye"],
                  [&](double x, double, double) { return mean + size * std::sin(x); });
    simulate(settings, {.scheme = kMixed, .in_x = 1, .velocity = &start});
  };
  for (const double size : {1e20, 1e-25, 1e-60})
    EXPECT_THAT(
        [&] { start_with(0, size); },
        testing::ThrowsMessage<BlowUp>(testing::HasSubstr("the spread of the scalar \"dye\"")));
  for (const auto& [mean, size] : {std::pair{0.0, 0.0}, {300, 1e-13}, {1e12, 1e5}, {0, 1e-5}})
    EXPECT_NO_THROW(start_with(mean, size));
}

}  // namespace
}  // namespace millrace
