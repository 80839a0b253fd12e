#include "analysis/observed_run.hpp"
#include "case/map_keys.hpp"

namespace millrace {
namespace {

// Of a steady flow, in which all that the maps stir up counts as a fluctuation. The path "a" has
// every map, "bars" has those as ground, and any other has the map of its own name.
Case steady(std::string_view tables, std::string_view drive = "pressure_gradient = 1",
            std::string_view grid = "size = [4, 1, 4], cells = [8, 12, 4], stretch = 1",
            double viscosity = 0.2) {
  const std::vector<float> values{0.1F, 0.3F, 0.4F, 0.2F, 0, 0.1F, 0.2F, 0.1F};
  const auto read = [&](const std::string& path, std::span<const std::string_view> names) {
    NamedMaps maps;
    if (path == "bars")
      maps["height"] = CellMap({{0, 1}, {0, 1}, {0, 4}}, std::vector{0.F, 0.5F, 0.F, 0.F});
    for (const std::string_view name : names)
      if (path == "a" || path == name)
        maps[std::string(name)] = CellMap({{0, 1}, {0, 2}, {0, 4}}, values);
    return maps;
  };
  const std::string text = fmt::format(R"(
    grid = {{ {} }}
    walls.top = "free-slip"
    flow = {{ viscosity = {}, {}, frame_velocity = 0 }}
    time = {{ steps = 1, dt = 0.04 }}
    statistics.start_time = 36
    {})",
                                       grid, viscosity, drive, tables);
  return parse_case(with_maps(text, "steady.toml", read), "steady.toml");
}

Statistics statistics_of(const Case& settings) {
  return last_save(settings, {.last_step = 1000, .scheme = Scheme::rk3_one_solve})
      .statistics(settings);
}

void expect_closed(const Statistics& statistics, const std::string& budget, const char* term,
                   double share = 1e-4) {
  EXPECT_LT(largest(values(statistics, budget + "residual")),
            share * largest(values(statistics, budget + term)))
      << budget;
}

TEST(MappedForces, CloseTheBudgetsAndTheStressBalance) {
  const Case settings =
      steady("forces = [{ path = 'a' }]\nscalars = [{ name = 's', bottom_value = 0 }]");
  const Statistics statistics = statistics_of(settings);
  for (const char* budget :
       {"budgets/k/", "budgets/uv/", "scalars/s/budgets/variance/", "scalars/s/budgets/flux_y/"})
    expect_closed(statistics, budget, "forces");
  EXPECT_LT(statistics.convergence().stress_balance_error.value(), 1e-5);
}

TEST(SolidGround, TakesTheDriveOfTheFluidAndHasAveragesOverThatAlone) {
  const Case settings = steady("surface.path = 'a'");
  const Statistics statistics = statistics_of(settings);
  EXPECT_NEAR(values(statistics, "walls/stress_x")[0], 1 - 0.175, 1e-4);
  // The seepage leaves errors that vanish with the step.
  EXPECT_LT(statistics.convergence().stress_balance_error.value(), 1e-3);
  expect_closed(statistics, "budgets/k/", "surface", 3e-3);
  const double share = values(statistics, "fluid/share")[3];
  ASSERT_LT(share, 1);
  EXPECT_DOUBLE_EQ(share * values(statistics, "fluid/u_mean")[3], values(statistics, "u_mean")[3]);
  EXPECT_TRUE(std::isnan(values(statistics, "moments/pp")[3]));
  EXPECT_TRUE(std::isnan(values(statistics, "walls/roughness_function")[0]));
}

TEST(SolidGround, AForceCountsOnlyInTheFluid) {
  const Statistics statistics =
      statistics_of(steady("surface.path = 'a'\nforces = [{ path = 'force_x' }]"));
  EXPECT_LT(statistics.convergence().stress_balance_error.value(), 1e-3);
  expect_closed(statistics, "budgets/k/", "surface", 3e-3);
}

TEST(SolidGround, TheBudgetClosesUnderAGeostrophicWind) {
  expect_closed(statistics_of(steady("surface.path = 'a'",
                                     "geostrophic_wind = [1, 0], rotation = [0, 1, 0]")),
                "budgets/k/", "surface", 3e-3);
}

TEST(SolidGround, CoarseCubesAreInBalanceUnderRotationAboutAnyAxis) {
  const Statistics statistics =
      statistics_of(steady("surface = { shape = 'cubes', height = 0.5, spacing = 1 }",
                           "geostrophic_wind = [1, 0], rotation = [0.5, 1, 0.7]",
                           "size = [1, 1, 1], cells = [4, 12, 4]"));
  EXPECT_LT(statistics.convergence().stress_balance_error.value(), 1e-3);
  expect_closed(statistics, "budgets/k/", "surface", 3e-3);
}

// The floor cuts the lowest cells that its force reaches.
TEST(SolidGround, ATurbineCountsOnlyInTheFluid) {
  const Statistics statistics =
      statistics_of(steady(R"(
    surface = { shape = "sinusoid", height = 0.07, spacing = 0 }
    turbines = [{ position = [1, -0.42, 0.5], diameter = 0.76, thrust_coefficient = 4 }])",
                           "pressure_gradient = 1", "size = [1.5, 1, 1], cells = [8, 8, 8]", 0.05));
  EXPECT_LT(statistics.convergence().stress_balance_error.value(), 1e-4);
}

// More of the points of u than of w lie in these bars.
TEST(SolidGround, TheStressAlongZBalancesTheFluidThatWSees) {
  const Statistics statistics = statistics_of(
      steady("surface.path = 'bars'", "geostrophic_wind = [1, 0], rotation = [0, 0.05, 0]"));
  EXPECT_LT(statistics.convergence().stress_balance_error.value(), 3e-3);
}

// A turbulent start follows the law of the wall, from the ground's mean height.
TEST(SolidGround, AFlatFloorHasTheRoughnessOfASmoothWall) {
  const Case settings = parse_case(R"(
    grid = { size = [2, 1, 1], cells = [8, 200, 8] }
    walls.top = "free-slip"
    flow = { viscosity = 0.002, pressure_gradient = 1.25 }
    surface = { shape = "sinusoid", height = 0.201, spacing = 0 }
    initial.kind = "synthetic"
    time = { steps = 1, dt = 1e-5 }
    statistics = { start_time = 0, every_steps = 1 })",
                                   "floor.toml");
  const Statistics statistics = last_save(settings, {.last_step = 2}).statistics(settings);
  EXPECT_NEAR(values(statistics, "walls/roughness_function")[0], 0, 0.7);
  EXPECT_NEAR(values(statistics, "walls/roughness_length")[0] / 0.002, 0.12, 0.03);
}

}  // namespace
}  // namespace millrace
