#include "case/drives.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/json.hpp"
#include "case/case_file.hpp"
#include "case/conversion.hpp"
#include "case/expected_dt.hpp"

namespace millrace {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Case driven_by(std::string_view flow) {
  return parse_case(fmt::format("[time]\nsteps = 1\n[grid]\nsize = [6, 2, 3]\n"
                                "cells = [64, 64, 64]\n[flow]\nviscosity = 3.57e-4\n{}",
                                flow),
                    "case.toml");
}

TEST(Drives, AreStoredOnlyWhereTheyChange) {
  const Case gust = driven_by(R"(
    bulk_velocity = [[5, 1], [6, 2]]
    pulsation = { amplitude = 0.1, period = 3 }
    [walls]
    top_velocity = [[0, [0, 0]], [2, [1, 0.5]]])");
  EXPECT_EQ(Json(gust).get<Case>(), gust);
  EXPECT_EQ(Json(gust).at("version"), 4);
  EXPECT_EQ(wall_velocity_at(gust, 1, 1), (InPlane{0.5, 0.25}));
  EXPECT_EQ(Json(driven_by("bulk_velocity = [[0, 1], [2, 1]]")),
            Json(driven_by("bulk_velocity = 1")));
  EXPECT_EQ(Json(driven_by("bulk_velocity = 1")).at("version"), 2);
  EXPECT_THROW(require_continuation(driven_by("bulk_velocity = [[5, 1], [6, 2]]"),
                                    driven_by("bulk_velocity = [[5, 1], [7, 2]]")),
               BadInput);
}

TEST(Drives, KeepTheFrameBetweenTheWallsAndTheBulk) {
  const auto frame = [](std::string_view flow) { return driven_by(flow).flow.frame_velocity; };
  EXPECT_DOUBLE_EQ(frame("bulk_velocity = [[0, 1], [1, 1.1]]"), 0.77 * 1.1);
  EXPECT_EQ(frame("bulk_velocity = [[0, 1], [1, 3]]"), 1);
  EXPECT_EQ(frame("bulk_velocity = 1\npulsation = { amplitude = 2, period = 9 }"), 0);
  // Neither lasts long enough to change the speed much.
  EXPECT_NEAR(frame("pressure_gradient = 0.004\npulsation = { amplitude = 0.04, period = 9 }"), 0.8,
              0.05);
  EXPECT_NEAR(frame("pressure_gradient = [[1, 0.004], [2, -0.04], [3, 0.004]]"), 0.77, 0.05);
}

TEST(Drives, ArePlannedForByTheStrongestFlow) {
  const Case ramp = driven_by("bulk_velocity = [[0, 0], [1, 2]]");
  const Case fast = driven_by("bulk_velocity = 2\nframe_velocity = 0");
  EXPECT_EQ(greatest_friction_velocity(ramp), fast.flow.expected_friction_velocity);
  EXPECT_EQ(expected_dt(ramp), expected_dt(fast));
}

TEST(Drives, ConvertAFieldByTheDriveAtItsTime) {
  const Case gust = driven_by("bulk_velocity = [[5, 1], [7, 2]]");
  const Case steady = driven_by("bulk_velocity = 3");
  EXPECT_TRUE(factor_depends_on_time(gust, steady));
  EXPECT_FALSE(factor_depends_on_time(steady, gust));
  EXPECT_DOUBLE_EQ(conversion_between(gust, 6, 0, steady).factor, 2);
  EXPECT_DOUBLE_EQ(conversion_between(steady, 6, 0, gust).factor, 1.0 / 3);
}

TEST(Drives, AreRefusedWithTheCause) {
  const auto expect_refusal = [](std::string_view flow, const char* cause) {
    EXPECT_THAT([&] { driven_by(flow); }, ThrowsMessage<BadInput>(HasSubstr(cause)));
  };
  expect_refusal("bulk_velocity = [[2, 1], [1, 2]]", "must rise in time");
  expect_refusal("bulk_velocity = 1\nframe_velocity = [[0, 1], [1, 2]]", "cannot change in time");
  expect_refusal("bulk_velocity = 1\npulsation = { amplitude = 1 }", "period");
  expect_refusal("bulk_velocity = 1\n[walls]\ntop_velocity = [[0, 1], [1, 2]]", "for u and w");
  expect_refusal(
      "rotation = [0, 1, 0]\ngeostrophic_wind = [1, 0]\npulsation = { amplitude = 1, period = 1 }",
      "has an effect only on a flow rate");
  expect_refusal(R"(
    bulk_velocity = [[0, 1], [9, 11]]
    [walls]
    bottom_velocity = [[0, [0, 0]], [9, [10, 0]]]
    top_velocity = [[0, [0, 0]], [9, [10, 0]]])",
                 "the grid cannot follow");
}

}  // namespace
}  // namespace millrace
