#include "cluster/worker/save_brake.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace millrace {
namespace {

constexpr double kStep = 0.25;
constexpr double kPlannedSeconds = 7.5;

// The steps during a save that takes `cost` seconds of the slowest machine's only core.
std::vector<double> steps_during_save(SaveBrake& brake, double cost) {
  for (int step = 0; step < 100; ++step) brake.on_steps(kStep, false);
  std::vector<double> steps;
  for (double sent = 0; sent < 1;) {
    const double spread = kPlannedSeconds * brake.stretch();
    steps.push_back(kStep / (1 - cost / spread));
    sent += steps.back() / spread;
    brake.on_steps(steps.back(), true);
  }
  return steps;
}

TEST(SaveBrake, LeavesACheapSaveAlone) {
  SaveBrake brake;
  steps_during_save(brake, 2);
  EXPECT_EQ(brake.stretch(), 1);
}

TEST(SaveBrake, HoldsTheStepsOfADearSaveUnderTwiceTheUsual) {
  SaveBrake brake;
  const auto is_long = [](double step) { return step > 2 * kStep; };
  EXPECT_LE(std::ranges::count_if(steps_during_save(brake, 5), is_long), 2);
  EXPECT_EQ(std::ranges::count_if(steps_during_save(brake, 5), is_long), 0);
  EXPECT_LT(brake.stretch(), 2.3);
}

TEST(SaveBrake, IsNotMisledByASlowFirstStep) {
  SaveBrake brake;
  brake.on_steps(1e6, false);
  steps_during_save(brake, 5);
  EXPECT_GT(brake.stretch(), 1.8);
}

TEST(SaveBrake, LetsGoOnceSavesAreCheapAgain) {
  SaveBrake brake;
  steps_during_save(brake, 5);
  for (int save = 0; save < 2; ++save) steps_during_save(brake, 1);
  EXPECT_EQ(brake.stretch(), 1);
}

}  // namespace
}  // namespace millrace
