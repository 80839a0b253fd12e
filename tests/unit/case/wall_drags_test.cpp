#include "case/terms/wall_drags.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "base/json.hpp"
#include "case/case_file.hpp"
#include "case/reached_flow.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"

namespace millrace {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

constexpr Index kCells = 40;
constexpr std::string_view kOpen = "walls = {top = \"free-slip\"}\ngrid = {size = [4, 1, 4], ";
constexpr std::string_view kClosed = "grid = {size = [4, 2, 4], ";

Case channel(std::string_view kind, std::string_view more = "") {
  return parse_case(fmt::format("{}cells = [40, 40, 40], stretch = 0}}\ntime = {{steps = 1}}\n"
                                "flow = {{re_bulk = 3000}}\n{}",
                                kind, more),
                    "case.toml");
}

// `drag` takes the height above the lower wall, x and z.
Case with_drag(Case settings, const auto& drag, const char* name = "quadratic_drag") {
  std::vector<float> values;
  for (Index j = 0; j < kCells; ++j)
    for (Index k = 0; k < kCells; ++k)
      for (Index i = 0; i < kCells; ++i)
        values.push_back(
            static_cast<float>(drag(1 + settings.grid.y(j), 0.1 * static_cast<double>(i) + 0.05,
                                    0.1 * static_cast<double>(k) + 0.05)));
  const CellMap map({{0, kCells}, {0, kCells}, {0, kCells}}, values);
  settings.own.edit<terms::Forces::Settings>().all.push_back({{{name, map}}});
  terms::survey_walls(settings);
  expect_velocities(settings);
  return settings;
}

// Of the lower wall, and of the upper.
std::array<double, 2> shares_in(const Case& settings, const auto& drag) {
  const Case surveyed = with_drag(settings, drag);
  std::array<double, 2> shares{};
  for (const terms::Cover& cover : terms::wall_survey_of(surveyed).covers)
    shares.at(cover.side) += cover.share;
  return shares;
}

auto are(double lower, double upper) {
  return ElementsAre(DoubleNear(lower, 0.01), DoubleNear(upper, 0.01));
}

double forest(double y, double /*x*/, double /*z*/) { return y < 0.2 ? 3 : 0; }

TEST(WallDrags, AWallHoldsWhatStandsOnIt) {
  for (const Case& in : {channel(kOpen), channel(kClosed)}) {
    EXPECT_THAT(shares_in(in, forest), are(1, 0));
    const auto hedge = [](double y, double x, double) { return y < 0.4 && x < 0.2; };
    EXPECT_THAT(shares_in(in, hedge), are(1, 0));
    const auto fading = [](double y, double, double) { return std::exp(-y / 0.25); };
    EXPECT_THAT(shares_in(in, fading), are(1, 0));
    const auto crowns = [](double y, double x, double) { return y > 0.2 && y < 0.4 && x < 2; };
    EXPECT_THAT(shares_in(in, crowns), are(1, 0));
    const auto orchard = [](double y, double x, double z) {
      const double out = std::hypot(std::remainder(x - 0.05, 1), std::remainder(z - 0.05, 1));
      return std::hypot(out, y - 0.4) < 0.22 ? 3 : (out < 0.01 && y < 0.4) * 0.5;
    };
    EXPECT_THAT(shares_in(in, orchard), are(1, 0));
  }
  const auto reeds = [](double, double, double) { return 1; };
  EXPECT_THAT(shares_in(channel(kOpen), reeds), are(1, 0));
  const auto both = [](double y, double, double) {
    return 3 * std::exp(-y / 0.1) + std::exp((y - 2) / 0.1);
  };
  EXPECT_THAT(shares_in(channel(kClosed), both), are(0.75, 0.25));
}

TEST(WallDrags, NoWallHoldsWhatStandsInTheStream) {
  for (const Case& in : {channel(kOpen), channel(kClosed)}) {
    const auto screen = [](double, double x, double) { return x < 0.2; };
    EXPECT_THAT(shares_in(in, screen), are(0, 0));
    const auto disc = [](double y, double x, double z) {
      return std::exp(-std::pow((x - 2) / 0.1, 2) - std::pow(std::hypot(y - 0.35, z - 2) / 0.2, 8));
    };
    EXPECT_THAT(shares_in(in, disc), are(0, 0));
    const auto faint_trees_and_disc = [&](double y, double x, double z) {
      return 0.002 * std::exp(-y / 0.02) + 100 * disc(y, x, z);
    };
    EXPECT_LT(shares_in(in, faint_trees_and_disc)[0], 0.05);
    const auto slab = [](double y, double, double) { return std::abs(y - 1) < 0.2; };
    EXPECT_THAT(shares_in(in, slab), are(0, 0));
    const auto beside_trees = [](double y, double x, double z) {
      return x < 2 ? forest(y, x, z) : (x > 3 && x < 3.2 && y > 0.15 && y < 0.55) * 15.0;
    };
    EXPECT_THAT(shares_in(in, beside_trees), are(0.5, 0));
  }
  const auto porous = [](double, double, double) { return 1; };
  EXPECT_THAT(shares_in(channel(kClosed), porous), are(0, 0));
}

// Of one map's drag, as the statistics sum it.
double held_in(const Case& settings, Index force = 0) {
  double held = 0;
  for (const terms::Cover& cover : terms::wall_survey_of(settings).covers)
    if (cover.force == force) held += cover.amount;
  return held;
}

TEST(WallDrags, ASmoothRotorIsNoTreeThoughItsFringeReachesThem) {
  const Case in = channel(kOpen);
  for (const double trees : {0.0, 0.5, 3.0, 30.0})
    for (const double yaw : {0.0, 0.5})
      for (const double edge : {0.01, 0.03, 0.05}) {
        const double top = trees > 0 ? 0.1 : 0;
        const auto wood = [&](double y, double, double) { return trees * (y < top); };
        const auto rotor = [&](double y, double x, double z) {
          return 8 * std::exp(-std::pow((x - 2 - yaw * (z - 2)) / 0.1, 2)) /
                 (1 + std::exp((std::hypot(y - top - 0.43, z - 2) - 0.35) / edge));
        };
        const auto both = [&](double y, double x, double z) {
          return wood(y, x, z) + rotor(y, x, z);
        };
        const double of_rotor = with_drag(in, rotor)
                                    .own.of<terms::Forces::Settings>()
                                    .all[0]
                                    .maps.begin()
                                    ->second.mean();
        EXPECT_NEAR(held_in(with_drag(in, both)), trees * top, 0.03 * of_rotor)
            << trees << " " << yaw << " " << edge;
        EXPECT_LT(held_in(with_drag(with_drag(in, rotor), wood)), 0.03 * of_rotor);
      }
}

TEST(WallDrags, AForestMayBeSplitOverSeveralMaps) {
  const auto orchard = [](double y, double x, double z) {
    const double out = std::hypot(std::remainder(x - 0.05, 1), std::remainder(z - 0.05, 1));
    return std::hypot(out, y - 0.4) < 0.22 ? 3 : (out < 0.01 && y < 0.4) * 0.5;
  };
  const auto tall = [](double y, double, double) { return 3.0 * (y < 0.8); };
  const auto hedge = [](double y, double x, double) { return 3.0 * (y < 0.4 && x < 0.2); };
  const auto expect_whole = [](const auto& drag, double cut) {
    for (const Case& in : {channel(kOpen), channel(kClosed)}) {
      const Case split = with_drag(
          with_drag(in, [&](double y, double x, double z) { return drag(y, x, z) * (y < cut); }),
          [&](double y, double x, double z) { return drag(y, x, z) * (y > cut); });
      EXPECT_NEAR(held_in(split, 0) + held_in(split, 1), held_in(with_drag(in, drag)), 1e-9) << cut;
    }
  };
  expect_whole(orchard, 0.15);
  expect_whole(tall, 0.4);
  expect_whole(hedge, 0.2);
  const auto upper = [](double y, double, double) { return y > 0.4 && y < 0.8; };
  EXPECT_NEAR(held_in(with_drag(channel(kOpen, "canopy = {height = 0.4, drag = 1}"), upper)), 0.4,
              1e-9);
}

TEST(WallDrags, AFlowSlowsOnlyInTimeUnderAForestThatGrows) {
  Case bare = channel(kOpen);
  bare.flow.bulk_velocity.reset();
  bare.flow.pressure_gradient = 0.004;
  expect_velocities(bare);
  const Case wooded = with_drag(bare, forest);
  Case growing = wooded;
  growing.own.edit<terms::Forces::Settings>().all[0].factor =
      Polyline::through({{50, 0}, {50.1, 1}});
  const auto speed = [](const Case& of) { return of.flow.expected_bulk_velocity; };
  EXPECT_NEAR(speed(flow_reached_at(growing, 50.2)) / speed(bare), 0.99, 0.01);
  EXPECT_NEAR(speed(flow_reached_at(growing, 2000)) / speed(wooded), 1, 0.01);
}

TEST(WallDrags, TheGroundHoldsTheTreesOnItsHill) {
  const Case hill =
      channel(kOpen, "surface = {shape = \"sinusoid\", height = 0.3, spacing = [4, 0]}");
  const auto tree_at = [](double place) {
    return [=](double y, double x, double z) {
      return y > 0.3 && y < 0.5 && std::abs(x - place) < 0.06 && z < 0.1;
    };
  };
  EXPECT_THAT(shares_in(hill, tree_at(0.05)), are(1, 0));
  EXPECT_THAT(shares_in(hill, tree_at(2.05)), are(0, 0));
  const auto crowns = [](double y, double x, double /*z*/) {
    return std::abs(y - 0.15 * (1 + std::cos(std::numbers::pi * x / 2)) - 0.3) < 0.04;
  };
  EXPECT_THAT(shares_in(hill, crowns), are(1, 0));
}

TEST(WallDrags, AForestIsExpectedToHaveTheFrictionOfThatCanopy) {
  const auto friction = [](const Case& of) { return of.flow.expected_friction_velocity; };
  for (const std::string_view kind : {kOpen, kClosed}) {
    const double canopy = friction(channel(kind, "canopy = {height = 0.2, drag = 3}"));
    EXPECT_NEAR(friction(with_drag(channel(kind), forest)), canopy, 1e-12);
    EXPECT_GT(friction(with_drag(channel(kind), forest, "linear_drag")), canopy);
  }
  const auto above = [](double y, double x, double z) { return forest(2 - y, x, z); };
  EXPECT_NEAR(friction(with_drag(channel(kClosed), above)),
              friction(with_drag(channel(kClosed), forest)), 1e-12);
}

TEST(WallDrags, AreStoredOnlyWhereAWallHoldsAny) {
  const Case wooded = with_drag(channel(kOpen), forest);
  EXPECT_EQ(Json(wooded).get<Case>(), wooded);
  EXPECT_EQ(Json(wooded).at("version"), 5);
  EXPECT_FALSE(Json(channel(kOpen)).contains("wall_survey"));
}

}  // namespace
}  // namespace millrace
