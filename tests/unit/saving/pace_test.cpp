#include "saving/pace.hpp"

#include <gtest/gtest.h>

namespace millrace::inline saving::storage {
namespace {

constexpr Index kFrameBytes = 128 << 10;
// Of 4 million points.
constexpr Index kShardBytes = 168'000'000;
constexpr Index kFragmentBytes = 210'000'000;

// When a sender with an instant link, which starts at `now`, has sent `bytes`.
double time_to_send(Pace& pace, Index bytes, double step_seconds, double now = 0) {
  for (Index sent = 0; sent < bytes; sent += kFrameBytes)
    now += pace.pause_after(kFrameBytes, step_seconds, now);
  return now;
}

TEST(Pace, SpreadsAShardOverThirtyTwoQuickSteps) {
  Pace pace(kShardBytes, kFragmentBytes, 0);
  EXPECT_NEAR(time_to_send(pace, kFragmentBytes, 0.1), 3.2, 0.01);
}

TEST(Pace, SendsFourMillionPointsWithinEightSecondsWhateverTheStepsAndTheCode) {
  for (const double step : {0.5, 5.0, 500.0}) {
    for (const Index bytes : {kFragmentBytes, 3 * kShardBytes}) {
      Pace pace(kShardBytes, bytes, 0);
      EXPECT_NEAR(time_to_send(pace, bytes, step), 7.5, 0.1);
    }
  }
}

TEST(Pace, GivesALargerShardLongerRatherThanMoreOfTheLink) {
  Pace pace(6 * kShardBytes, 6 * kFragmentBytes, 0);
  EXPECT_NEAR(time_to_send(pace, 6 * kFragmentBytes, 2.5), 41.4, 0.1);
}

TEST(Pace, ASmallShardIsNotHeldToTheTimeOfALargeOne) {
  Pace pace(kShardBytes / 10, kFragmentBytes / 10, 0);
  EXPECT_NEAR(time_to_send(pace, kFragmentBytes / 10, 2.5), 1, 0.1);
}

TEST(Pace, MakesUpForALateStartWithoutABurst) {
  Pace pace(kShardBytes, kFragmentBytes, 0);
  const double first_tenth = time_to_send(pace, kFragmentBytes / 10, 1, 2);
  EXPECT_NEAR(first_tenth, 2 + 0.75 / 1.5, 0.03);
  EXPECT_LT(time_to_send(pace, kFragmentBytes / 10 * 9, 1, first_tenth), 8);
}

TEST(Pace, NeverWaitsWhileNothingStepsAndOwesNothingForThatAfterwards) {
  Pace pace(kShardBytes, kFragmentBytes, 0);
  EXPECT_EQ(time_to_send(pace, kFragmentBytes / 2, 0), 0);
  EXPECT_LT(time_to_send(pace, kFragmentBytes / 2, 1), 4);
}

}  // namespace
}  // namespace millrace::inline saving::storage
