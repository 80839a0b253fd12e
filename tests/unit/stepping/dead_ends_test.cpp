// Ground whose slopes cross several flat cells in y for one in x.
#include "case/dead_ends.hpp"

#include <gtest/gtest.h>

#include <random>

#include "base/json.hpp"
#include "case/case_file.hpp"
#include "case/ground.hpp"
#include "stepping/cell_work.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

Case hills(std::string_view spacing, std::string_view flow, std::string_view start) {
  return parse_case(fmt::format(R"(
    grid = {{ size = [2, 1, 1], cells = [16, 32, 8], stretch = 1.4 }}
    walls.top = "free-slip"
    flow = {{ {} }}
    initial.kind = "{}"
    surface = {{ shape = "sinusoid", height = 0.2, spacing = {} }}
    time.steps = 1)",
                                flow, start, spacing),
                    "a.toml");
}

// As 0.5.0 stored it.
Case from_earlier_release(const Case& settings) {
  Json stored = settings;
  EXPECT_EQ(stored["surface"].erase("closes_dead_ends"), 1);
  return stored.get<Case>();
}

Index solid_points(const Case& settings) {
  const auto ground = ground_of(settings);
  Index count = 0;
  for (const Ground::Component& component : ground->components)
    for (Index j = 0; j < ground->planes; ++j)
      for (Index k = 0; k < settings.grid.nz; ++k)
        for (Index i = 0; i < settings.grid.nx; ++i)
          count += *component.rates.from(j, k, i) == kRateInSolid ? 1 : 0;
  return count;
}

// Two planes of six cells. The lower one has a roof over all but its first and fourth.
TEST(DeadEnds, ACorridorIsClosedUpToItsMouthUnlessItHasTwo) {
  constexpr float kSolid = kRateInSolid, kShut = kClosedFace;
  FaceRates rates{{{kSolid, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0},
                   {0, 0, 0, 0, 0, 0, 0, kSolid, kSolid, 0, kSolid, kSolid},
                   std::vector<float>(12, kSolid)}};
  FaceRates wanted = rates;
  wanted[kU][4] = wanted[kU][5] = kShut;
  close_dead_ends({{0, 2}, {0, 1}, {0, 6}}, rates);
  EXPECT_EQ(rates, wanted);
}

TEST(DeadEnds, AStoredJobKeepsThemAndEachPlaneKeepsItsFluid) {
  const Case now = hills("[2, 1]", "re_bulk = 300", "laminar"), stored = from_earlier_release(now);
  EXPECT_EQ(Json(now)["version"], 5);
  EXPECT_EQ(Json(now).get<Case>(), now);
  EXPECT_FALSE(relief_of(continue_case(stored, "", now)).closes_dead_ends);
  EXPECT_LT(solid_points(stored), solid_points(now));
  const auto closed = ground_of(now), open = ground_of(stored);
  for (const int c : {kU, kW}) {
    EXPECT_EQ(closed->components.at(c).open_share, open->components.at(c).open_share);
    double missing = 0;
    for (Index j = 0; j < now.grid.ny(); ++j)
      missing += now.grid.dy(j) * (closed->components.at(c).volume_share[j] -
                                   open->components.at(c).volume_share[j]);
    EXPECT_NEAR(missing, 0, 1e-7);
  }
}

// So the closed faces, which may lie above the surface, are just those that could pass no flow.
TEST(DeadEnds, RandomGroundKeepsNoneAndLosesNoOtherFace) {
  constexpr Index kCells = 6;
  const Box cells{{0, kCells}, {0, kCells}, {0, kCells}};
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    FaceRates given;
    for (auto& rates : given)
      for (Index n = 0; n < cells.size(); ++n)
        rates.push_back(n < cells.size() - kCells * kCells && random() % 3 > 0 ? kRateInSolid : 0);
    FaceRates rates = given;
    close_dead_ends(cells, rates);
    // A face between two cells that have other open faces must be open too.
    std::vector<int> open(cells.size());
    const auto for_each_face = [&](const auto& visit) {
      for (Index n = 0; n < cells.size(); ++n) {
        const Index i = n % kCells, k = n / kCells % kCells;
        visit(kU, n, n - i + wrap(i - 1, kCells));
        visit(kW, n, n + kCells * (wrap(k - 1, kCells) - k));
        if (n >= kCells * kCells) visit(kV, n, n - kCells * kCells);
      }
    };
    for_each_face([&](int c, Index cell, Index behind) {
      if (rates.at(c)[cell] == 0) ++open[cell], ++open[behind];
    });
    EXPECT_EQ(std::ranges::count(open, 1), 0);
    for_each_face([&](int c, Index cell, Index behind) {
      if (rates.at(c)[cell] == given.at(c)[cell]) return;
      EXPECT_EQ(given.at(c)[cell], 0);
      EXPECT_EQ(std::min(open[cell], open[behind]), 0);
    });
  }
}

TEST(DeadEnds, ClosingThemLeavesTheFlowOfAVanishingStep) {
  const auto gap_with = [](double dt) {
    Case settings = hills("[2, 0]", "viscosity = 0.02, bulk_velocity = 1", "laminar");
    settings.time.dt = dt;
    const Plan plan{.scheme = Scheme::rk3_one_solve, .steps = std::lround(1 / dt)};
    Outcome closed = simulate(settings, plan),
            open = simulate(from_earlier_release(settings), plan);
    EXPECT_NEAR(closed.rows.back().wall_stress / open.rows.back().wall_stress, 1, dt);
    return error_in(closed, settings, "u", [&](double x, double y, double) {
      const Grid& grid = settings.grid;
      const Index j = std::ranges::upper_bound(grid.y_faces, y) - grid.y_faces.begin() - 1;
      return View(open.arrays["u"])(j, 0, std::lround(x / grid.dx()));
    });
  };
  EXPECT_LT(gap_with(0.002), 0.3 * gap_with(0.02));
}

TEST(DeadEnds, NoLongerSetTheStepOfTurbulence) {
  const auto steps = [](const Case& settings) {
    return simulate_until(settings, Scheme::rk3_one_solve, 4).rows.size();
  };
  const Case settings = hills("[2, 0]", "re_bulk = 2800", "synthetic");
  EXPECT_LT(3 * steps(settings), steps(from_earlier_release(settings)));
}

TEST(Seepage, NeitherMoreOfTheSameNorQuietGroundMovesIt) {
  const auto of_points = [](double count, double speed) {
    return Seepage{count * std::pow(speed, 2), count * std::pow(speed, 4)};
  };
  Seepage wall = of_points(100, 3);
  wall.add(of_points(1e5, 3e-3));
  EXPECT_NEAR(wall.typical(), 3, 0.01);
  EXPECT_DOUBLE_EQ(of_points(1e9, 3).typical(), 3);
  EXPECT_EQ(Seepage{}.typical(), 0);
}

}  // namespace
}  // namespace millrace
