// Flows that no limit on speed or shear keeps within the errors of docs/accuracy/step-error.md.
#include <cmath>
#include <numbers>

#include "case/step_size.hpp"
#include "stepping/harness.hpp"
#include "stepping/history.hpp"

namespace millrace {
namespace {

using std::numbers::pi;

// The default's run, and the truth: `rk3` to the same time, in this many equal steps.
std::pair<Outcome, Outcome> with_truth(Case settings, const Plan& plan, Index steps) {
  Outcome run = simulate(settings, plan);
  settings.time.dt = run.rows.back().time / static_cast<double>(steps);
  return {std::move(run), simulate(settings, {.steps = steps, .velocity = plan.velocity})};
}

// The rms change from cell to cell along x or y, over some planes.
double roughness(Outcome& outcome, const std::string& name, Range planes, int axis = kU) {
  const View field = outcome.arrays[name];
  double sum = 0;
  for (Index j = planes.begin; j < planes.end; ++j) {
    for (Index k = 0; k < field.box.z.end; ++k) {
      for (Index i = 0; i < field.box.x.end; ++i) {
        const double beside = axis == kU ? field(j, k, (i + 1) % field.box.x.end)
                                         : field(std::max<Index>(j - 1, 0), k, i);
        sum += std::pow(beside - field(j, k, i), 2);
      }
    }
  }
  return std::sqrt(sum / static_cast<double>(planes.size() * field.box.z.end * field.box.x.end));
}

Arrays dipole(const Grid& grid, double middle) {
  return sample(grid, [middle](int component, double x, double y, double) {
    double velocity = 0;
    for (const double sign : {1, -1}) {
      const double across = x - middle - 0.1 * sign;
      const double spin = 150 * sign * std::exp(-(across * across + y * y) / 0.01);
      velocity += component == kU ? -spin * y : component == kV ? spin * across : 0;
    }
    return velocity;
  });
}

// The job's longest step is some hundred times the steps that it takes.
TEST_P(EachMethod, VeryLongCellsDoNotBlowUp) {
  const Case settings =
      case_of("size = [200, 2, 3]\ncells = [8, 64, 16]\nstretch = 3", "[flow]\nre_bulk = 2000");
  const Outcome outcome = simulate_until(settings, GetParam(), 40);
  EXPECT_NEAR(outcome.rows.back().turbulent_energy, 0.0222, 0.0004);
  for (const Row& row : outcome.rows) EXPECT_GT(row.dt, 0.03) << row.time;
}

TEST_P(EachMethod, CompactVorticesLoseTheEnergyThatViscosityTakes) {
  const Case settings = case_of("size = [1.2, 2, 2]\ncells = [80, 128, 2]\nstretch = 0",
                                "[flow]\nviscosity = 0.0008\npressure_gradient = 0");
  Arrays start = dipole(settings.grid, 0.6);
  const auto [run, truth] = with_truth(
      settings, {.scheme = GetParam(), .steps = kMostSteps, .velocity = &start, .end_time = 0.2},
      160);
  EXPECT_NEAR(run.rows.back().turbulent_energy / truth.rows.back().turbulent_energy, 1, 0.002);
  EXPECT_NEAR(run.rows.back().dissipation / truth.rows.back().dissipation, 1, 0.01);
}

// Clercx and Bruneau's dipole, just after it has rebounded from a wall.
TEST(Mixed, ADipoleKeepsItsGradientsAtEveryHeight) {
  Case settings = case_of("size = [2, 2, 2]\ncells = [256, 192, 2]\nstretch = 1.8",
                          "[flow]\nviscosity = 0.0008\npressure_gradient = 0");
  settings.initial.kind = StartKind::file;
  Arrays start = dipole(settings.grid, 1);
  auto [run, truth] = with_truth(
      settings, {.scheme = kMixed, .steps = kMostSteps, .velocity = &start, .end_time = 0.6}, 1000);
  for (const char* name : {"u", "v"})
    for (const int axis : {kU, kV})
      for (Index j = 0; j < 192; j += 16)
        EXPECT_NEAR(
            roughness(run, name, {j, j + 16}, axis) / roughness(truth, name, {j, j + 16}, axis), 1,
            0.02)
            << name << " from plane " << j;
}

TEST_P(EachMethod, AScalarAtAHighPrandtlNumberKeepsItsGradients) {
  const Case settings = case_of("size = [1.2, 2, 0.6]\ncells = [48, 40, 20]\nstretch = 1.8", R"(
    [flow]
    re_bulk = 2800
    [[scalars]]
    name = "s"
    prandtl = 7.0
    bottom_value = 0.5
    top_value = -0.5
    [initial]
    kind = "synthetic")");
  auto [run, truth] =
      with_truth(settings, {.scheme = GetParam(), .steps = kMostSteps, .end_time = 5}, 350);
  EXPECT_NEAR(roughness(run, "scalar_s", {16, 24}) / roughness(truth, "scalar_s", {16, 24}), 1,
              0.02);
}

// Nothing in the velocity hints at this scalar's error.
TEST_P(EachMethod, AScalarInAUniformStreamFadesAtItsOwnRate) {
  Case settings = case_of("size = [2, 2, 2]\ncells = [32, 4, 2]", R"(
    [walls]
    bottom_velocity = [1.0, 0.0]
    top_velocity = [1.0, 0.0]
    [flow]
    viscosity = 1e-4
    frame_velocity = 0.0
    [[scalars]]
    name = "s"
    noise = 0.0)");
  settings.initial.kind = StartKind::file;
  Arrays start = sample(settings.grid, [](int component, double, double, double) {
    return component == kU ? 1.0 : 0.0;
  });
  sample_scalar(settings.grid, start["scalar_s"],
                [](double x, double, double) { return std::sin(4 * pi * x); });
  Outcome outcome = simulate_until(settings, GetParam(), 25, &start);
  const double change = 2 * std::sin(pi / 8);  // from cell to cell, over the amplitude
  const double decay = std::exp(-1e-4 * std::pow(16 * change, 2) * outcome.rows.back().time);
  EXPECT_NEAR(roughness(outcome, "scalar_s", {0, 4}) / (decay * change / std::sqrt(2)), 1, 0.025);
}

// A standing wave's kinetic energy comes and goes, so this sums it over the second half of a run.
double late_energy(const Outcome& outcome) {
  double sum = 0;
  const double end = outcome.rows.back().time;
  for (const Row& row : outcome.rows) {
    const double window = std::sin(2 * pi * std::max(row.time / end - 0.5, 0.0));
    sum += row.dt * window * window * row.turbulent_energy;
  }
  return sum;
}

TEST_P(EachMethod, UndrivenWavesFadeAtTheirOwnRate) {
  for (const std::string_view restoring : {"rotation = [0.0, 0.5, 0.0]",
                                           "[[scalars]]\nname = 'heat'\nbottom_value = "
                                           "-1.0\ntop_value = 1.0\nbuoyancy = 1.0\nnoise = 0.0"}) {
    const Case settings = case_of(
        "size = [4, 2, 4]\ncells = [8, 8, 2]",
        fmt::format("[initial]\nkind = 'rest'\n[flow]\nviscosity = 1e-5\npressure_gradient = 0\n{}",
                    restoring));
    Arrays start = sample(settings.grid, [](int component, double x, double y, double) {
      return component == kV ? 1e-6 * std::cos(pi * x / 2) * std::cos(pi * y / 2) : 0;
    });
    for (const ScalarSettings& scalar : settings.scalars)
      sample_scalar(settings.grid, start[scalar.array_name()],
                    [](double, double y, double) { return y; });
    const auto [run, truth] = with_truth(
        settings, {.scheme = GetParam(), .steps = kMostSteps, .velocity = &start, .end_time = 80},
        3000);
    EXPECT_NEAR(late_energy(run) / late_energy(truth), 1, 0.004) << restoring;
  }
}

// The current beside these waves has far less shear than their frequency.
TEST(DefaultStep, DoesNotTakeFaintWavesForBurstsAtAWall) {
  for (const std::string_view restoring : {"rotation = [0.0, 0.0, 0.5]",
                                           "[[scalars]]\nname = 'heat'\nbottom_value = "
                                           "-1.0\ntop_value = 1.0\nbuoyancy = 1.0\nnoise = 0.0"}) {
    const Case settings = case_of(
        "size = [4, 2, 4]\ncells = [8, 8, 2]",
        fmt::format("[initial]\nkind = 'rest'\n[flow]\nviscosity = 1e-3\npressure_gradient = 0\n{}",
                    restoring));
    Arrays start = sample(settings.grid, [](int component, double x, double y, double) {
      const double wave = std::cos(pi * x / 2) + std::cos(pi * x) * std::sin(pi * y / 2);
      return 1e-8 * (component == kV ? wave * std::cos(pi * y / 2) : std::sin(pi * y));
    });
    for (const ScalarSettings& scalar : settings.scalars)
      sample_scalar(settings.grid, start[scalar.array_name()],
                    [](double, double y, double) { return y; });
    const Plan plan{.scheme = Scheme::rk3_one_solve, .steps = 200, .velocity = &start};
    const auto [run, truth] = with_truth(settings, plan, 1000);
    EXPECT_GT(run.rows.back().time / 200, StepSize(settings).longest() / 4) << restoring;
    EXPECT_NEAR(late_energy(run) / late_energy(truth), 1, 0.01) << restoring;
  }
}

// The cells are 4.5, 7, 10 and 24 wall units long. The mean flow crosses 0.85 of the shortest
// in a plain step, which is the only kind that `rk3` takes.
TEST(DefaultStep, IsLongerInViscousUnitsOnlyOnACoarseGrid) {
  const auto viscous_units = [](double dx, std::optional<double> prandtl = std::nullopt) {
    Case settings = channel({24 * dx, 0.8, 24, 16, tanh_faces(64, 2.5)}, 1.0 / 2800, 0.77);
    settings.initial.kind = StartKind::synthetic;
    if (prandtl) settings.scalars = {{"s", *prandtl}};
    const auto of = [&](Scheme scheme) {
      const Row row = simulate(settings, {scheme, 30}).rows.back();
      return row.dt * row.wall_stress * 2800;
    };
    const double plain = of(Scheme::rk3);
    EXPECT_NEAR(of(Scheme::rk3_one_solve) / plain, 1.35, 0.05) << dx;
    return plain;
  };
  EXPECT_NEAR(viscous_units(0.025), 0.32, 0.01);
  EXPECT_NEAR(viscous_units(0.04), 0.45, 0.01);
  EXPECT_NEAR(viscous_units(0.056), 0.58, 0.06);
  EXPECT_NEAR(viscous_units(0.133), 0.7, 0.02);
  EXPECT_NEAR(viscous_units(0.133, 0.7), 0.7, 0.02);
  EXPECT_NEAR(viscous_units(0.133, 2), 0.45, 0.01);
}

// No step is short enough for an error to be a small part of nothing.
TEST_P(EachMethod, AFlowWithoutViscosityKeepsAStep) {
  Case settings = driven_by_gradient(channel({4, 3, 12, 10, tanh_faces(24, 1.5)}, 0), 0);
  settings.scalars = {{"s", 1, {}, {}, 0, 0, 0.1}};
  Outcome outcome = simulate(settings, {GetParam(), 1});
  const double first = outcome.rows.back().dt;
  for (int step = 1; step < 100; ++step) {
    // The first step was chosen before the eddies had been measured.
    const double eddies = decode_history(outcome.scalars).history.eddies;
    const double allowed = std::min(first, StepSize(settings).choose({.eddies = eddies}, 0));
    outcome = simulate(settings, {.scheme = GetParam(), .saved = &outcome});
    EXPECT_GT(outcome.rows.back().dt, std::max(allowed / 16, first / 25)) << step;
  }
}

TEST(DefaultStep, ErrorsShortenItAtMostSixteenfold) {
  const StepSize rule(channel({4, 3, 12, 10, tanh_faces(24, 1.5)}, 0));
  for (const Peaks& peaks : {Peaks{}, Peaks{.speed = 100}, Peaks{.eddies = 100}}) {
    for (const auto error : {&Peaks::energy_error, &Peaks::scalar_error}) {
      Peaks wrong = peaks;
      wrong.*error = 1e30;
      EXPECT_DOUBLE_EQ(16 * rule.choose(wrong, 0), rule.choose(peaks, 0));
    }
  }
}

// The force takes a fluid at rest past the limit of stability only in the step's last third.
TEST_P(EachScheme, AStepWhoseLastStageGoesWrongIsTakenAgain) {
  Case settings = driven_by_gradient(channel({8, 8, 8, 8, tanh_faces(8, 0)}, 1e-4, 0), 1);
  settings.initial.kind = StartKind::rest;
  settings.time.cfl = 18 * kDefaultCfl;
  const Row row = simulate(settings, {GetParam(), 1}).rows.front();
  EXPECT_EQ(row.dt, StepSize(settings).longest() / 2);
  EXPECT_NEAR(row.bulk_velocity, row.dt, 1e-3);
}

}  // namespace
}  // namespace millrace
