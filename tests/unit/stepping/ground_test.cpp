// Solid ground, and forces from maps.
#include <gmock/gmock.h>

#include <random>

#include "base/json.hpp"
#include "case/case_file.hpp"
#include "case/ground.hpp"
#include "case/idle_keys.hpp"
#include "case/map_keys.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

using testing::HasSubstr;

// Of value(k, i).
CellMap map_of(Index nz, Index nx, const std::function<double(double, double)>& value) {
  std::vector<float> values;
  for (Index k = 0; k < nz; ++k)
    for (Index i = 0; i < nx; ++i)
      values.push_back(static_cast<float>(value(static_cast<double>(k), static_cast<double>(i))));
  return {{{0, 1}, {0, nz}, {0, nx}}, values};
}
CellMap uniform(double value) {
  return map_of(1, 1, [&](double, double) { return value; });
}

// Every file that the text names holds these maps.
Case with_file(const std::string& text, const NamedMaps& maps = {}) {
  return parse_case(with_maps("time.steps = 1\n" + text, "a.toml",
                              [&](const std::string&, const auto&) { return maps; }),
                    "a.toml");
}

Case over(std::string_view surface, std::string_view flow = "re_bulk = 300") {
  return with_file(fmt::format(R"(
    grid = {{ size = [3, 2, 2], cells = [24, 24, 16], stretch = 1.5 }}
    flow = {{ {} }}
    surface = {{ {} }})",
                               flow, surface));
}

constexpr const char* kCubes = "shape = 'cubes', height = 0.375, spacing = 1";
constexpr const char* kSinusoid = "shape = 'sinusoid', height = 0.3, spacing = [1.5, 2]";
constexpr const char* kRiblets = "shape = 'riblets', height = 0.3, spacing = 1";

double fastest_in_ground(const Case& settings, Outcome& outcome) {
  const auto ground = ground_of(settings);
  const View u = outcome.arrays["u"];
  double fastest = 0;
  for (Index j = 0; j < ground->planes; ++j)
    for (Index k = 0; k < settings.grid.nz; ++k)
      for (Index i = 0; i < settings.grid.nx; ++i)
        if (*ground->components[kU].rates.from(j, k, i) == kRateInSolid)
          fastest = std::max(fastest, std::abs(u(j, k, i) + settings.flow.frame_velocity));
  return fastest;
}

TEST_P(EachMethod, AFloorBetweenFacesIsSecondOrder) {
  for (const double height : {0.02, 0.3125, 0.33})
    for (const int ny : {8, 16, 32}) {
      const Case settings = with_file(fmt::format(R"(
        grid = {{ size = [8, 2, 8], cells = [4, {}, 4] }}
        flow = {{ viscosity = 1, pressure_gradient = 2 }}
        surface = {{ shape = "sinusoid", height = {}, spacing = 0 }}
        initial.kind = "laminar")",
                                                  ny, height));
      Outcome outcome = simulate_until(settings, GetParam(), 3);
      const double floor = height - 1, dy = 2.0 / ny;
      const auto exact = [&](double, double y, double) {
        return std::max((y - floor) * (1 - y), 0.0);
      };
      EXPECT_LT(error_in(outcome, settings, "u", exact), 0.3 * dy * dy) << height << " " << ny;
      EXPECT_NEAR(outcome.rows.back().wall_stress, 2 - height, 1e-3) << height << " " << ny;
    }
}

TEST(Ground, RidgesThatCutTheCellsAtASlantAreSecondOrder) {
  const auto bulk_on = [](int cells) {
    const Case settings = with_file(fmt::format(R"(
      grid = {{ size = [8, 1, 4], cells = [4, {0}, {0}] }}
      walls.top = "free-slip"
      flow = {{ viscosity = 1, pressure_gradient = 1 }}
      surface = {{ shape = "sinusoid", height = 0.53, spacing = [0, 4] }}
      initial.kind = "laminar")",
                                                cells));
    return simulate_until(settings, Scheme::rk3_one_solve, 2.5).rows.back().bulk_velocity;
  };
  const double fine = bulk_on(48);
  EXPECT_GT((bulk_on(12) - fine) / (bulk_on(24) - fine), 4);  // 5 at second order, and 3 at first
}

TEST_P(EachMethod, TheGroundsDragAndWorkBalanceASteadyFlow) {
  for (const char* surface : {kCubes, kSinusoid, kRiblets}) {
    const Case settings = over(surface, "viscosity = 0.1, bulk_velocity = 1");
    const Row last = simulate_until(settings, GetParam(), 4).rows.back();
    const double fluid = 2 - relief_of(settings).mean_height;
    EXPECT_NEAR(2 * last.wall_stress / (last.pressure_gradient * fluid), 1, 1e-3) << surface;
    EXPECT_LT(std::abs(last.energy_residual), 5e-3 * last.dissipation) << surface;
  }
}

// The wind's pressure gradient drives only the fluid, and the Coriolis force turns the whole flow.
TEST_P(EachMethod, TheDragAndWorkOfCoarseCubesBalanceAnEkmanLayer) {
  const Case settings = with_file(R"(
    grid = { size = [1, 1, 1], cells = [4, 12, 4] }
    walls.top = "free-slip"
    flow = { viscosity = 0.3, geostrophic_wind = [1, 0], rotation = [0, 1, 0] }
    surface = { shape = "cubes", height = 0.5, spacing = 1 }
    initial.kind = "laminar")");
  Outcome outcome = simulate_until(settings, GetParam(), 8);
  Row& last = outcome.rows.back();
  EXPECT_NEAR(last["bottom_stress_z"] / (2 * (last.bulk_velocity - 0.875)), 1, 2e-3);
  EXPECT_LT(std::abs(last.energy_residual), 5e-3 * last.dissipation);
}

// Their sides lie on faces, on centres, between them, and so near a face that its points are solid.
TEST(Ground, CubesHaveTheirTrueVolumeWhereverTheirSidesLie) {
  for (const double side : {0.25, 0.3125, 0.29, 0.35, 0.37495})
    for (const auto& [in_x, in_z] : {InPlane{1, 1}, {0.75, 2.0 / 3}, {0, 1}, {1.5, 0}}) {
      const Case settings =
          over(fmt::format("shape = 'cubes', height = {}, spacing = [{}, {}]", side, in_x, in_z));
      const double mean = side * (in_x > 0 ? side / in_x : 1) * (in_z > 0 ? side / in_z : 1);
      EXPECT_NEAR(relief_of(settings).mean_height, mean, 1e-12) << side << " " << in_x;
      for (const int c : {kU, kW}) {
        double fluid = 0;
        for (Index j = 0; const double share : ground_of(settings)->components.at(c).volume_share)
          fluid += share * settings.grid.dy(j++);
        EXPECT_NEAR(fluid, 2 - mean, 1e-7) << side << " " << in_x << " " << c;
      }
    }
}

TEST(Ground, TheFlowThroughItFallsWithTheStep) {
  const auto seepage = [](double dt) {
    Case settings = over(kCubes);
    settings.time.dt = dt;
    Outcome outcome = simulate_until(settings, Scheme::rk3_one_solve, 3);
    return fastest_in_ground(settings, outcome);
  };
  const double at_long_step = seepage(0.04);
  EXPECT_LT(at_long_step, 0.02);
  EXPECT_LT(seepage(0.01), 0.3 * at_long_step);
}

Case open_channel_over(const CellMap& heights, std::string_view flow,
                       std::string_view surface = "") {
  return with_file(fmt::format(R"(
    grid = {{ size = [2, 1, 1], cells = [24, 16, 12] }}
    walls.top = "free-slip"
    flow = {{ {} }}
    initial.kind = "laminar"
    [surface]
    path = "a"
    {})",
                               flow, surface),
                   {{"height", heights}});
}

CellMap lone_wall() {
  return map_of(12, 24, [](double k, double i) { return k < 4 && i < 2 ? 0.25 : 0; });
}

TEST_P(EachMethod, UnderAHundredthOfTheFrictionVelocitySeepsThroughALoneWall) {
  const Case settings = open_channel_over(lone_wall(), "re_bulk = 500");
  Outcome end = simulate_until(settings, GetParam(), 3);
  EXPECT_LT(fastest_in_ground(settings, end), 0.01 * std::sqrt(end.rows.back().wall_stress));
}

TEST_P(EachMethod, NoMoreSeepsThroughAtASuddenChangeOfTheDrive) {
  for (const char* drive :
       {"bulk_velocity = [[1, 1], [1.3, 1.5]]", "pressure_gradient = [[1, 0.02], [1.001, 2]]",
        "bulk_velocity = 1, pulsation = { amplitude = 0.1, period = 0.5 }"}) {
    const Case settings =
        open_channel_over(lone_wall(), fmt::format("viscosity = 0.005, {}", drive));
    Outcome now = simulate_until(settings, GetParam(), 0.9);
    double fastest = 0, impulse = 0;
    while (now.rows.back().time < 1.4) {
      now = simulate(settings, {.scheme = GetParam(), .saved = &now});
      fastest = std::max(fastest, fastest_in_ground(settings, now));
      impulse += now.rows.back().dt * std::abs(now.rows.back().wall_stress);
    }
    EXPECT_LT(fastest, 0.01 * std::sqrt(impulse / 0.5)) << drive;
  }
}

// The most in any step until `end`, over the friction velocity of the settled flow.
double worst_seepage(const Case& settings, Method method, Outcome now, double end) {
  double fastest = 0;
  while (now.rows.back().time < end) {
    fastest = std::max(fastest, fastest_in_ground(settings, now));
    now = simulate(settings, {.scheme = method, .saved = &now});
  }
  return fastest / std::sqrt(std::abs(now.rows.back().wall_stress));
}

TEST_P(EachMethod, NoMoreSeepsThroughAtAJumpOfTheFlowRate) {
  for (const char* end : {"0.5001, 1.5", "0.500000001, 0.5"}) {
    const Case settings = open_channel_over(
        lone_wall(), fmt::format("viscosity = 0.005, bulk_velocity = [[0.5, 1], [{}]]", end));
    EXPECT_LT(worst_seepage(settings, GetParam(), simulate_until(settings, GetParam(), 0.49), 0.6),
              0.01)
        << end;
  }
}

TEST_P(EachMethod, NoMoreSeepsThroughInTheFirstSteps) {
  const CellMap tall = map_of(12, 24, [](double k, double i) { return k < 9 && i < 2 ? 0.5 : 0; });
  for (const CellMap& ground : {lone_wall(), tall})
    for (const StartKind kind : {StartKind::laminar, StartKind::synthetic}) {
      Case settings = open_channel_over(ground, "viscosity = 0.002, bulk_velocity = 1");
      settings.initial.kind = kind;
      EXPECT_LT(worst_seepage(settings, GetParam(), simulate(settings, {GetParam()}), 0.3), 0.01);
    }
}

TEST_P(EachMethod, NoMoreSeepsThroughAtAnImpulsiveStart) {
  const Case settings =
      open_channel_over(lone_wall(), "viscosity = 0.005, bulk_velocity = [[0, 0], [1e-9, 1]]");
  EXPECT_LT(worst_seepage(settings, GetParam(), simulate(settings, {GetParam()}), 0.1), 0.01);
}

TEST(Ground, AJumpOfTheFlowRateIsRefusedOnlyInMixedPrecision) {
  const auto check = [](double end, Precision precision) {
    Case settings = open_channel_over(
        lone_wall(), fmt::format("viscosity = 0.005, bulk_velocity = [[1, 1], [{}, 1.5]]", end));
    settings.solver.precision = precision;
    require_no_idle_keys(settings);
  };
  EXPECT_THROW(check(1.0001, Precision::mixed), BadInput);
  EXPECT_NO_THROW(check(1.0001, Precision::full));
  EXPECT_NO_THROW(check(1.02, Precision::mixed));
}

using Heights = std::function<double(double, double)>;
constexpr const char* kBlocks = "heights = 'blocks'";

Case over_heights(const Heights& height, std::string_view surface = "") {
  return open_channel_over(map_of(12, 24, height), "re_bulk = 200", surface);
}

// What a new job over them is refused for, if anything.
std::string doubt_of(const Heights& height, std::string_view surface = "") {
  try {
    require_no_idle_keys(over_heights(height, surface));
  } catch (const BadInput& error) {
    return error.what();
  }
  return "";
}

TEST(Ground, AFenceOfOneCellIsAskedAboutOnlyInANewJob) {
  for (const InPlane normal : {InPlane{1, 0}, {0, 1}, {1, 1}})
    for (const double base : {0.0, 0.125}) {
      const auto fence = [&](double cells) {
        return [=](double k, double i) {
          return base + (std::fmod(normal[0] * i + normal[1] * k, 12) < cells ? 0.25 : 0);
        };
      };
      EXPECT_THAT(doubt_of(fence(1)), HasSubstr("Set surface.heights"));
      EXPECT_NO_THROW(simulate(over_heights(fence(1)), {}));
      EXPECT_EQ(doubt_of(fence(1), kBlocks), "");
      EXPECT_EQ(doubt_of(fence(1), "heights = 'smooth'"), "");
      EXPECT_EQ(doubt_of(fence(2)), "");
    }
}

TEST(Ground, APostOrAFenceOfAnyLengthIsAskedAboutOnAFootingAndOnAHill) {
  for (const double length : {1, 2, 3, 7, 12})
    for (const double footing : {0.0, 0.1, 0.18, 0.3})
      for (const double hill : {0.0, 0.05}) {
        const auto height = [&](double k, double i) {
          const double fence = i == 5 ? 0.4 : std::abs(i - 5) == 1 ? footing : 0;
          return (k < length ? fence : 0) + hill * (1 + std::cos(M_PI * (i - 4) / 12));
        };
        EXPECT_THAT(doubt_of(height), HasSubstr("Set surface.heights"))
            << length << " " << footing << " " << hill;
      }
}

TEST(Ground, ALowPostIsAskedAboutBesideATallBody) {
  for (const double place : {2, 6, 15}) {
    const auto height = [&](double k, double i) {
      return k == 5 && i == place ? 0.1 : i >= 8 && i < 12 ? 0.8 : 0;
    };
    EXPECT_THAT(doubt_of(height), HasSubstr(fmt::format("at height[5, {}]", place)));
  }
}

// On the face before the cell (k, i), up to a height of 0.25.
bool stops_flow(const Case& settings, int component, Index k, Index i) {
  for (Index j = 0; settings.grid.y(j) + 1 < 0.25; ++j)
    if (*ground_of(settings)->components.at(component).rates.from(j, k, i) != kRateInSolid)
      return false;
  return true;
}

TEST(Ground, APostOfTwoCellsStopsTheFlowUpToItsCrest) {
  const auto post = [](double k, double i) { return k < 2 && i < 2 ? 0.25 : 0; };
  EXPECT_EQ(doubt_of(post), "");
  for (const int c : {kU, kW}) EXPECT_TRUE(stops_flow(over_heights(post), c, 1, 1)) << c;
}

TEST(Ground, APostAmongRoughnessIsAskedAboutAndAsABlockStopsTheFlowUpToItsCrest) {
  const auto height = [](double k, double i) {
    return k == 0 && i == 5 ? 0.25 : 0.05 * (1 + std::sin(3 * k * k + 7 * i * i + k * i));
  };
  EXPECT_THAT(doubt_of(height), HasSubstr("Set surface.heights"));
  const Case settings = over_heights(height, kBlocks);
  for (const Index side : {0, 1}) {
    EXPECT_TRUE(stops_flow(settings, kU, 0, 5 + side));
    EXPECT_TRUE(stops_flow(settings, kW, side, 5));
  }
}

TEST_P(EachMethod, AFenceOfOneBlockHoldsTheFlowAtItsFullHeight) {
  for (const double slant : {0, 1}) {
    const Case settings = over_heights(
        [&](double k, double i) { return std::fmod(i + slant * k, 12) == 5 ? 0.25 : 0; }, kBlocks);
    Outcome end = simulate_until(settings, GetParam(), 1);
    for (Index j = 0; settings.grid.y(j) + 1 < 0.25; ++j)
      for (const Index i : {5, 6})
        EXPECT_LT(std::abs(end.arrays["u"](j, 0, i)),
                  0.01 * std::sqrt(end.rows.back().wall_stress));
  }
}

TEST(Ground, AMapOfBlocksHasTheFlowAndTheDragOfTheSameCubes) {
  const auto steady = [](std::string_view surface) {
    const auto cubes = [](double k, double i) { return k < 3 && i < 3 ? 0.375 : 0; };
    return simulate_until(with_file(fmt::format(R"(
      grid = {{ size = [1, 1, 1], cells = [8, 10, 8] }}
      walls.top = "free-slip"
      flow = {{ viscosity = 0.5, pressure_gradient = 1 }}
      initial.kind = "laminar"
      surface = {{ {} }})",
                                                surface),
                                    {{"height", map_of(8, 8, cubes)}}),
                          Scheme::rk3, 4);
  };
  const Outcome cubes = steady(kCubes), blocks = steady("path = 'a', heights = 'blocks'");
  EXPECT_LT(distance(cubes.arrays, blocks.arrays), 1e-5);
  EXPECT_NEAR(blocks.rows.back().wall_stress, cubes.rows.back().wall_stress, 1e-4);
  EXPECT_NEAR(blocks.rows.back().wall_stress, 1 - std::pow(0.375, 3), 0.005);
}

// Slots of one cell leave some planes without an open point of u.
TEST(Ground, BlocksHaveTheirTrueVolume) {
  const std::array<Heights, 3> maps{
      [](double k, double i) { return 0.2 * (1 + std::sin(3 * k * k + 7 * i * i + k * i)); },
      [](double, double i) { return std::fmod(i, 2) * 0.33; },
      [](double k, double i) { return k == 0 && i == 23 ? 0.41 : 0; }};
  for (const Heights& height : maps) {
    const Case settings = over_heights(height, kBlocks);
    for (const int c : {kU, kW}) {
      double depth = 0;
      for (Index j = 0; j < settings.grid.ny(); ++j)
        depth += settings.grid.dy(j) * ground_of(settings)->components.at(c).volume_share[j];
      EXPECT_NEAR(depth, 1 - relief_of(settings).mean_height, 1e-7) << c;
    }
  }
}

TEST(Ground, BlocksAreStoredAndAStoredJobStaysSmooth) {
  const Heights post = [](double k, double i) { return k == 0 && i == 5 ? 0.25 : 0; };
  const Case blocks = over_heights(post, kBlocks);
  EXPECT_EQ(Json(blocks)["version"], 5);
  EXPECT_EQ(Json(blocks).get<Case>(), blocks);
  EXPECT_FALSE(Json(over_heights(post))["surface"].contains("has_blocks"));
  EXPECT_THROW(require_continuation(over_heights(post), blocks), BadInput);
  EXPECT_NO_THROW(require_continuation(
      over_heights(post), over_heights(post, "heights = 'smooth'\ntile = true\ntaper = 0")));
}

TEST(Ground, RidgesHillsAndThickBodiesNeedNoKey) {
  const std::vector<Heights> maps{
      [](double, double i) { return std::max(0.0, 0.45 - 0.15 * std::abs(i - 5)); },
      [](double, double i) { return 0.4 * std::exp(-std::abs(i - 12) / 2.4); },
      [](double k, double i) { return std::abs(k - 5) + std::abs(i - 5) <= 3 ? 0.4 : 0; },
      [](double k, double i) { return std::max(0.0, 0.6 - 0.2 * std::hypot(k - 5, i - 5)); },
      [](double k, double i) {
        return 0.2 * (1 + std::sin(M_PI * i / 4) * std::sin(M_PI * k / 6));
      },
      [](double k, double i) { return 0.5 / (1 + std::pow(std::hypot(k - 5, i - 10) / 2, 2)); },
      // These have a side on the map's edge.
      [](double, double i) { return i < 9 ? 0.3 : 0; },
      [](double k, double i) { return i < 2 + std::floor(k / 2) * 3 ? 0.3 : 0; },
      [](double, double i) { return 0.05 * std::fmod(i, 8); }};
  for (int n = 0; const Heights& height : maps) EXPECT_EQ(doubt_of(height), "") << n++;
}

TEST(Ground, EdgesThatDoNotMeetAreAskedAbout) {
  const auto expect_cliff = [](std::string_view axes, const Heights& height) {
    EXPECT_THAT(doubt_of(height), HasSubstr(fmt::format("do not meet along {}.", axes)));
    EXPECT_EQ(doubt_of(height, "taper = 0"), "");
    EXPECT_EQ(doubt_of(height, "taper = 0.3"), "");
  };
  expect_cliff("x", [](double, double i) { return 0.01 * i; });
  expect_cliff("z", [](double k, double i) { return 0.01 * (k + 1 + std::sin(M_PI * i / 12)); });
  expect_cliff("x and z", [](double k, double i) { return 0.005 * i + 0.02 * k; });
  // A hill that the edge cuts, and a town on a slope.
  expect_cliff("x", [](double k, double i) {
    return 0.4 * std::exp(-std::pow(std::hypot(k - 5.5, i - 1) / 3, 2));
  });
  expect_cliff("x", [](double k, double i) {
    return 0.006 * i + (std::fmod(k, 6) < 3 && std::fmod(i, 8) > 4 && i < 16 ? 0.4 : 0);
  });
}

TEST(Ground, ACliffIsNotHiddenByAStepOfItsSize) {
  const std::vector<Heights> maps{
      // A slope under a building, under a hill's side, and in terraces.
      [](double, double i) { return 0.01 * i + (i >= 8 && i < 14 ? 0.23 : 0); },
      [](double, double i) { return 0.002 * i + std::max(0.0, 0.24 - 0.046 * std::abs(i - 12)); },
      [](double, double i) { return 0.02 * std::floor(i / 2) + (i >= 9 && i < 15 ? 0.22 : 0); },
      [](double, double i) { return 0.05 * std::floor(i / 4); }};
  for (int n = 0; const Heights& height : maps)
    EXPECT_THAT(doubt_of(height), HasSubstr("do not meet along x.")) << n++;
}

TEST(Ground, BlocksOfUnlikeHeightsHaveNoCliff) {
  constexpr std::array kHeights{0.3, 0.05, 0.2, 0.13, 0.37, 0.0};
  EXPECT_EQ(doubt_of([&](double, double i) { return kHeights.at(std::size_t(i) / 4); }), "");
}

TEST(Ground, ATaperJoinsTheEdgesAndLeavesTheRest) {
  const auto height = [](double k, double i) { return 0.01 * i + 0.02 * k; };
  const Case settings = over_heights(height, "taper = [0.5, 0.25]");
  const CellMap &given = map_of(12, 24, height), &map = *relief_of(settings).map;
  for (Index k = 0; k < 12; ++k)
    for (Index i = 0; i < 24; ++i) {
      const bool is_inside = k >= 3 && k < 9 && i >= 6 && i < 18;
      EXPECT_TRUE(!is_inside || map.at(0, k, i) == given.at(0, k, i));
      EXPECT_LT(std::abs(map.at(0, k, i) - map.at(0, k, i - 1)), 0.23 * M_PI / (4 * 6));
      EXPECT_LT(std::abs(map.at(0, k, i) - map.at(0, k - 1, i)), 0.22 * M_PI / (4 * 3));
    }
  EXPECT_NEAR(map.mean(), given.mean(), 1e-7);
  EXPECT_EQ(relief_of(settings).crest, map.greatest());
  for (const char* wrong : {"taper = 0.6", "taper = 0.01", "taper = -1", "taper = [0.5]"})
    EXPECT_THROW(over_heights(height, wrong), BadInput) << wrong;
  EXPECT_THROW(over(fmt::format("{}, taper = 0.5", kCubes)), BadInput);
}

TEST(Ground, RandomRoughnessHasNoCliffAndStaysBilinear) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    const CellMap map = map_of(
        12, 24, [&](double, double) { return 0.3 * std::generate_canonical<double, 32>(random); });
    Case settings = open_channel_over(map, "re_bulk = 200", "heights = 'smooth'");
    EXPECT_NO_THROW(require_no_idle_keys(settings));
    settings.own.edit<Relief>().closes_dead_ends = false;
    const auto ground = ground_of(settings);
    for (Index j = 0; j < ground->planes; ++j)
      for (Index i = 0; i < 24; ++i) {
        if (*ground->components[kU].rates.from(j, 0, i) != kRateInSolid) continue;
        ASSERT_LT(settings.grid.y(j) + 1, (map.at(0, 0, i - 1) + map.at(0, 0, i)) / 2 + 0.01);
      }
  }
}

TEST_P(EachMethod, AStartFromASteadyFlowHasItsDragAtOnce) {
  Case settings = over(kSinusoid, "viscosity = 0.01, bulk_velocity = 1");
  settings.initial.kind = StartKind::laminar;
  Outcome parent = simulate_until(settings, GetParam(), 6);
  Outcome child = simulate(settings, {.scheme = GetParam(), .velocity = &parent.arrays});
  EXPECT_NEAR(child.rows[0]["surface_stress"] / parent.rows.back()["surface_stress"], 1, 0.01);
}

TEST(Ground, TheStressOverAMapKeepsItsSign) {
  const Case settings = open_channel_over(lone_wall(), "viscosity = 0.01, bulk_velocity = -1");
  Row last = simulate(settings, {.steps = 20}).rows.back();
  EXPECT_LT(last.wall_stress, 0);
  EXPECT_EQ(last.wall_stress, last["bottom_stress_x"]);
}

// Corners, slots and thin plates have the modes that the seepage must damp.
TEST_P(EachMethod, AFlowOverJaggedGroundSettlesOnAnyCells) {
  const auto jagged = [](double k, double i) {
    return std::sin(3 * k * k + 7 * i * i + k * i) > 0 ? 0.5 : 0.0;
  };
  for (const char* heights : {"smooth", "blocks"})
    for (const auto& [length, viscosity, stretch] :
         {std::tuple{1.0, 0.01, 0.0}, {4.0, 0.03, 3.0}, {16.0, 0.1, 1.0}, {16.0, 1.0, 0.0}}) {
      SCOPED_TRACE(heights);
      const Case settings = with_file(fmt::format(R"(
      grid = {{ size = [{0}, 1, {0}], cells = [8, 24, 8], stretch = {2} }}
      walls.top = "free-slip"
      flow = {{ viscosity = {1}, bulk_velocity = 0.2 }}
      initial.kind = "laminar"
      surface = {{ path = "a", heights = "{3}" }})",
                                                  length, viscosity, stretch, heights),
                                      {{"height", map_of(8, 8, jagged)}});
      const std::vector<Row> rows = simulate(settings, {.scheme = GetParam(), .steps = 800}).rows;
      EXPECT_NEAR(rows[795].wall_stress / rows.back().wall_stress, 1, 1e-3) << viscosity;
      EXPECT_GT(rows.back().dt, 0.5 * rows[100].dt) << viscosity;
      EXPECT_LT(std::abs(rows.back().energy_residual), 0.02 * rows.back().dissipation) << viscosity;
    }
}

TEST_P(EachMethod, GroundAndMapsKeepTheirBitsAndSuitAnyLayout) {
  const auto wavy = [](double k, double i) { return 0.2 + 0.1 * std::sin(k + i * i); };
  const Case mapped = with_file(R"(
    grid = { size = [3, 2, 2], cells = [24, 24, 16], stretch = 1.5 }
    flow.re_bulk = 300
    scalars = [{ name = "smoke" }]
    forces = [{ path = "a", factor = [[0, 0], [1, 1]] }])",
                                {{"force_y", map_of(8, 12, wavy)},
                                 {"quadratic_drag", map_of(1, 8, wavy)},
                                 {"source", map_of(16, 24, wavy)}});
  for (const Case& settings : {over(kCubes), over(kRiblets), mapped}) {
    Plan plan{.scheme = GetParam(), .steps = 20, .in_x = 3, .in_z = 2};
    const Outcome whole = simulate(settings, plan);
    EXPECT_LT(
        distance(whole.arrays, simulate(settings, {.scheme = GetParam(), .steps = 20}).arrays),
        GetParam().either(1e-11, 1e-4));
    plan.steps = 10;
    plan.threads = 2;
    plan.settle_every = 1;
    Outcome half = simulate(settings, plan);
    EXPECT_EQ(half.rows[5].wall_stress, whole.rows[5].wall_stress);
    plan.saved = &half;
    EXPECT_EQ(distance(simulate(settings, plan).arrays, whole.arrays), 0);
  }
}

// Far from the walls, a uniform force meets only the drags.
TEST_P(EachMethod, AMapsForceBalancesItsDrags) {
  const Case settings = with_file(
      R"(
    grid = { size = [8, 2, 8], cells = [4, 8, 4] }
    flow.viscosity = 1e-7
    initial.kind = "rest"
    forces = [{ path = "a", factor = 2 }])",
      {{"force_x", uniform(3)}, {"linear_drag", uniform(0.5)}, {"quadratic_drag", uniform(0.5)}});
  const Row last = simulate_until(settings, GetParam(), 4).rows.back();
  EXPECT_NEAR(last.bulk_velocity, 2, 1e-5);
  EXPECT_NEAR(last.energy_residual, 0, 1e-4);
}

// The rounding of that pressure is no sign of wrong bits, though nothing moves.
TEST(Maps, AForceThatThePressureBalancesLeavesTheFluidAtRest) {
  const Case settings = with_file(
      R"(
    grid = { size = [3, 2, 2], cells = [48, 16, 16] }
    flow.viscosity = 0.01
    solver.precision = "mixed"
    forces = [{ path = "a" }])",
      {{"force_x", map_of(1, 48, [](double, double i) { return 50 * std::sin(M_PI * i / 24); })}});
  const Row last =
      simulate(settings, {.scheme = kMixed, .steps = 100, .in_x = 3, .in_z = 2}).rows.back();
  EXPECT_LT(last.turbulent_energy, 1e-9);
}

// In a uniform stream of 1, the source cos x leaves sin x - sin(x - t).
TEST_P(EachMethod, AMapStaysInPlaceAtSecondOrderWhileTheGridMoves) {
  const auto error_on = [&](int nx) {
    Case settings = with_file(fmt::format(R"(
      grid = {{ size = [6.283185307179586, 2, 4], cells = [{}, 4, 4] }}
      flow = {{ viscosity = 0, bulk_velocity = 1 }}
      initial.kind = "rest"
      scalars = [{{ name = "smoke" }}]
      forces = [{{ path = "a" }}])",
                                          nx),
                              {{"source", map_of(1, nx, [&](double, double i) {
                                  return std::cos(2 * M_PI * (i + 0.5) / nx);
                                })}});
    settings.time.dt = 2.0 / nx;
    Outcome outcome = simulate(settings, {.scheme = GetParam(), .steps = nx});
    return error_in(outcome, settings, "scalar_smoke",
                    [](double x, double, double) { return std::sin(x) - std::sin(x - 2); });
  };
  EXPECT_LT(error_on(64), 3e-3);
  EXPECT_NEAR(error_on(32) / error_on(64), 4, 0.4);
}

constexpr const char* kPlain =
    "grid = { size = [3, 2, 2], cells = [600, 8, 400] }\nflow.re_bulk = 300\n";

TEST(Maps, CountOnlyTheValuesThatSaySomethingAndAreStoredWithTheCase) {
  const CellMap spot =
      map_of(400, 600, [](double k, double i) { return k == 7 && i > 590 ? i : 0; });
  const CellMap stripes = map_of(400, 600, [](double, double i) { return i; });
  EXPECT_EQ(spot.window().size(), 9);
  EXPECT_EQ(spot.at(3, 407, -1), 599);
  const Case settings = with_file(std::string(kPlain) + "forces = [{ path = 'a' }]",
                                  {{"force_x", spot}, {"force_z", stripes}});
  for (const Case& each : {settings, over(kCubes)}) EXPECT_TRUE(Json(each).get<Case>() == each);
}

TEST(Maps, AreRefusedWithTheCause) {
  const auto expect_refusal = [](const std::string& keys, const NamedMaps& maps,
                                 const char* cause) {
    EXPECT_THAT([&] { with_file(kPlain + keys, maps); },
                testing::ThrowsMessage<BadInput>(HasSubstr(cause)));
  };
  const auto rough = [](double k, double i) { return 1e-4 * (1 + k + i); };
  const std::string surface = "surface.path = 'a'\n", forces = "forces = [{ path = 'a' }]";
  const NamedMaps tile{{"height", map_of(40, 60, rough)}};
  expect_refusal(surface, {{"height", map_of(60, 40, rough)}}, "has the shape 60 by 40");
  expect_refusal(surface, {{"height", map_of(400, 600, rough)}}, "may have 65536");
  expect_refusal(surface, {{"height", uniform(-0.9)}}, "counts from the lower wall");
  expect_refusal(surface, {{"height", uniform(1.9)}}, "under two cells");
  expect_refusal(surface, {}, "no dataset height");
  expect_refusal(surface + "flow.frame_velocity = 0.5", tile, "varies along x");
  expect_refusal(surface + "scalars = [{ name = 'heat' }]", tile, "cannot go with");
  expect_refusal("surface = { shape = 'cubes', height = 0.1, spacing = 0.7 }", {}, "is 0.75");
  expect_refusal("surface = { shape = 'riblets', height = 0.1, spacing = 0.01 }", {},
                 "not resolved");
  expect_refusal(forces, {{"linear_drag", uniform(-1)}}, "0 or more");
  expect_refusal(forces, {{"source", uniform(1)}}, "no [[scalars]]");
  EXPECT_THAT([&] { parse_case(kPlain + surface, "a.toml"); },
              testing::ThrowsMessage<BadInput>(HasSubstr("data is not in the case")));
}

}  // namespace
}  // namespace millrace
