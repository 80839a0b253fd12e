// Every table in time delivers its integral, whatever the step.
#include <numbers>
#include <random>

#include "case/drives.hpp"
#include "case/terms/forces.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

constexpr double kEnd = 1;  // every table is 0 by then

// Its segments range from a ten-thousandth of a step to several steps.
Polyline random_table(std::mt19937& random, double size) {
  std::uniform_real_distribution<double> draw;
  std::vector<Polyline::Point> points{{0.1 * draw(random), 0}};
  while (points.back()[0] < 0.6)
    points.push_back({points.back()[0] + 0.3 * std::pow(1e-4, draw(random)), size * draw(random)});
  points.back()[1] = 0;
  return Polyline::through(points);
}

double integral_of(const Polyline& table) {
  double sum = 0;
  for (auto to = table.points().begin() + 1; to != table.points().end(); ++to)
    sum += (to[0][0] - to[-1][0]) * (to[0][1] + to[-1][1]) / 2;
  return sum;
}

CellMap everywhere(float value) { return {{{0, 1}, {0, 1}, {0, 1}}, std::vector{value}}; }

// Of weight(y) times the plane's mean, over the height.
double total_of(Outcome& end, const Grid& grid, const std::string& name, const auto& weight) {
  const View values = end.arrays[name];
  double sum = 0;
  for (Index j = 0; j < grid.ny(); ++j)
    for (Index k = 0; k < grid.nz; ++k)
      for (Index i = 0; i < grid.nx; ++i) sum += grid.dy(j) * weight(grid.y(j)) * values(j, k, i);
  return sum / static_cast<double>(grid.nx * grid.nz);
}
double evenly(double /*y*/) { return 1; }

TEST_P(EachMethod, RandomTablesOfSourcesAndFluxesDeliverTheirIntegrals) {
  std::mt19937 random(1);
  for (const double stretch : {0.5, 3.0})
    for (const std::optional<double> dt : {std::optional<double>(), {0.03}, {0.11}}) {
      Case settings = channel({6, 3, 12, 12, tanh_faces(24, stretch)}, 1e-3);
      settings.time.dt = dt;
      const Polyline bottom = random_table(random, 1), top = random_table(random, -1),
                     factor = random_table(random, 1);
      settings.scalars = {{"a", 1, {}, {bottom, top}, 0, 0, 0}, {"b", 1, {}, {}, 0, 0, 0}};
      for (ScalarSettings& scalar : settings.scalars) scalar.initial = 0.0;
      settings.own.edit<terms::Forces::Settings>().all = {
          {{{"source", CellMap({{0, 1}, {0, 1}, {0, 4}}, std::vector{1.F, 1.F, 0.F, 0.F})}},
           factor,
           "b"}};
      Outcome end = simulate_until(settings, GetParam(), kEnd);
      const double allowed = GetParam().either(1e-12, 1e-6);
      EXPECT_NEAR(total_of(end, settings.grid, "scalar_a", evenly),
                  integral_of(bottom) + integral_of(top), allowed);
      EXPECT_NEAR(total_of(end, settings.grid, "scalar_b", evenly), integral_of(factor), allowed);
    }
}

// The frame turns so slowly that only the wind's own pressure gradient counts.
TEST_P(EachMethod, RandomTablesOfForcesAndWindsDeliverTheirImpulses) {
  std::mt19937 random(2);
  for (const std::optional<double> dt : {std::optional<double>(), {0.03}, {0.4}}) {
    Case settings = case_of("size = [8, 2, 8]\ncells = [4, 8, 4]", R"(
      [initial]
      kind = "rest"
      [flow]
      viscosity = 0
      pressure_gradient = 1e-20
      frame_velocity = 0)");
    settings.time.dt = dt;
    settings.flow.rotation[kV] = 1e-9;
    const Polyline factor = random_table(random, 1), wind = random_table(random, 1e9);
    settings.own.edit<Drives>().wind = {wind, 0};
    settings.own.edit<terms::Forces::Settings>().all = {{{{"force_x", everywhere(1)}}, factor}};
    Outcome end = simulate_until(settings, GetParam(), kEnd);
    EXPECT_NEAR(total_of(end, settings.grid, "u", evenly), 2 * integral_of(factor), 1e-6);
    EXPECT_NEAR(total_of(end, settings.grid, "w", evenly), -4e-9 * integral_of(wind), 1e-6);
  }
}

// While nothing has reached the far wall, a profile's first moment gains the diffusivity times the
// near wall's value.
TEST_P(EachMethod, RandomTablesOfAWallsValueAndVelocityDeliverTheirIntegrals) {
  constexpr double kViscosity = 1e-3;
  std::mt19937 random(3);
  for (const Index ny : {32, 400})  // diffusion is explicit throughout, and then implicit
    for (const double dt : {0.03, 0.11}) {
      Case settings = case_of(
          fmt::format("size = [8, 2, 8]\ncells = [4, {}, 4]\nstretch = 0", ny),
          fmt::format("[initial]\nkind = 'rest'\n[flow]\npressure_gradient = 1e-3\nviscosity = {}",
                      kViscosity));
      settings.time.dt = dt;
      const Polyline value = random_table(random, 1), velocity = random_table(random, 1);
      settings.scalars = {{"a", 1, {value, std::nullopt}, {}, 0, 0, 0}};
      settings.own.edit<Drives>().walls[0] = {0, velocity};
      Outcome end = simulate_until(settings, GetParam(), kEnd);
      const auto moment = [](double y) { return (y + 1) / kViscosity; };
      EXPECT_NEAR(total_of(end, settings.grid, "scalar_a", moment), integral_of(value), 1e-10);
      EXPECT_NEAR(total_of(end, settings.grid, "w", moment), integral_of(velocity), 1e-10);
    }
}

TEST(Timetables, AWallsTableDeliversItsIntegralInLongSteps) {
  constexpr double kViscosity = 1e-3, kStep = 0.05;
  Case settings = case_of(
      "size = [8, 2, 8]\ncells = [4, 400, 4]\nstretch = 0",
      fmt::format("[initial]\nkind = 'rest'\n[flow]\npressure_gradient = 1e-3\nviscosity = {}",
                  kViscosity));
  const Polyline ramp =
      Polyline::through({{0.07, 0}, {0.22, 0.6}, {0.23, 0.2}, {0.5, 1}, {0.53, 0}});
  settings.scalars = {{"a", 1, {ramp, std::nullopt}, {}, 0, 0, 0}};
  settings.own.edit<Drives>().walls[0] = {0, ramp};
  for (const double share : {0.3, 0.5, 1.0}) {
    Plan plan{.scheme = Scheme::rk3_one_solve, .sizes = {kStep}};
    Outcome now = simulate(settings, plan);
    for (plan.saved = &now; now.rows.back().time < 0.7; now = simulate(settings, plan))
      impose_long_share(now, kStep, now.rows.back().time < 0.4 ? share : 0);
    const auto moment = [](double y) { return (y + 1) / kViscosity; };
    EXPECT_NEAR(total_of(now, settings.grid, "scalar_a", moment), integral_of(ramp), 1e-11);
    EXPECT_NEAR(total_of(now, settings.grid, "w", moment), integral_of(ramp), 1e-11);
  }
}

TEST_P(EachMethod, ARowDoesNotDependOnTheCornersInTheNextStep) {
  std::mt19937 random(4);
  Case settings = channel({6, 3, 12, 12, tanh_faces(16, 2)}, 1e-3);
  settings.time.dt = 0.05;
  settings.own.edit<terms::Forces::Settings>().all = {
      {{{"linear_drag", everywhere(1)}}, random_table(random, 1)}};
  EXPECT_EQ(simulate(settings, {.scheme = GetParam(), .steps = 15}).rows,
            simulate(settings, {.scheme = GetParam(), .steps = 15, .settle_every = 1}).rows);
}

// It would do so by departures that are a part in ten million of it, and so mostly round-off.
TEST_P(EachMethod, AScalarThatRisesAsAWholeDoesNotSetTheStep) {
  const Case plain = case_of("size = [3, 2, 1.5]\ncells = [24, 48, 24]\nstretch = 2.5", R"(
    [flow]
    re_bulk = 2800
    [initial]
    kind = "synthetic"
    [[scalars]]
    name = "age"
    prandtl = 7)");
  Case heated = plain, mapped = plain;
  heated.scalars[0].source = 1;
  mapped.own.edit<terms::Forces::Settings>().all = {{{{"source", everywhere(1)}}, -1, "age"}};
  const auto time_of = [](const Case& settings) {
    return simulate(settings, {.scheme = GetParam(), .steps = 40}).rows.back().time;
  };
  const double expected = time_of(plain);
  EXPECT_NEAR(time_of(heated) / expected, 1, 1e-9);
  EXPECT_NEAR(time_of(mapped) / expected, 1, 1e-9);
  mapped.own.edit<terms::Forces::Settings>().all[0].factor = Polyline::through({{0, 1}, {0.3, 0}});
  Case unfed = mapped;
  unfed.own.edit<terms::Forces::Settings>().all[0].maps.at("source") = everywhere(0);
  EXPECT_NEAR(time_of(mapped) / time_of(unfed), 1, 1e-9);
}

TEST(Mixed, LayoutsAgreeOnAScalarWhoseWallsRiseWithItsSource) {
  const Case settings = case_of("size = [3, 2, 1.5]\ncells = [32, 48, 32]\nstretch = 1.7", R"(
    [flow]
    re_bulk = 2800
    [[scalars]]
    name = "heat"
    prandtl = 0.71
    source = 1
    initial = 0
    bottom_value = [[0, 0], [100, 100]]
    top_value = [[0, 0], [100, 100]])");
  EXPECT_LT(distance(simulate(settings, {kMixed, 100}).arrays,
                     simulate(settings, {kMixed, 100, 2}).arrays),
            1e-5);
}

// Three waves along 32 cells, about `mean`.
CellMap stripes(double mean) {
  std::vector<float> values(32);
  for (int i = 0; float& value : values)
    value = static_cast<float>(mean + std::sin(i++ * std::numbers::pi * 3 / 16));
  return {{{0, 1}, {0, 1}, {0, 32}}, values};
}

TEST(OneSolve, AScalarStillLimitsTheStepAfterAPuff) {
  for (const double mean : {1, 2}) {
    Case settings = case_of("size = [3, 2, 1.5]\ncells = [32, 16, 4]", R"(
      [flow]
      re_bulk = 2000
      [initial]
      kind = "laminar"
      [[scalars]]
      name = "dye"
      prandtl = 7
      initial = 0)");
    settings.flow.frame_velocity = 0;
    settings.own.edit<terms::Forces::Settings>().all = {
        {{{"source", stripes(mean)}}, Polyline::through({{0, 200}, {0.01, 0}}), "dye"}};
    const auto spread = [&] {
      const Outcome end = simulate_until(settings, Scheme::rk3_one_solve, 10);
      double squares = 0;
      for (const double dye : end.arrays.values().at("scalar_dye"))
        squares += (dye - mean) * (dye - mean);
      return std::sqrt(squares);
    };
    const double by_default = spread();
    settings.time.cfl = 0.3;
    EXPECT_NEAR(by_default / spread(), 1, 0.03) << mean;
  }
}

TEST_P(EachScheme, LayoutsAgreeOnConvectionThatAFaintMapSeeds) {
  Case settings = case_of("size = [4, 2, 2]\ncells = [32, 16, 8]", R"(
    [flow]
    viscosity = 5e-4
    [initial]
    kind = "rest"
    [[scalars]]
    name = "t"
    bottom_value = 301
    top_value = 300
    buoyancy = 1)");
  for (const auto& [name, scalar] : {std::pair{"force_y", ""}, {"source", "t"}}) {
    settings.own.edit<terms::Forces::Settings>().all = {{{{name, stripes(0)}}, 1e-10, scalar}};
    const Outcome cut = simulate(settings, {GetParam(), 100, 2});
    const double speed = std::sqrt(cut.rows.back().turbulent_energy);
    EXPECT_LT(distance(simulate(settings, {GetParam(), 100}).arrays, cut.arrays), 1e-10 * speed)
        << name;
  }
}

}  // namespace
}  // namespace millrace
