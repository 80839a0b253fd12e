// Workers that are told to stop together.
#include <gtest/gtest.h>

#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

constexpr double kForEver = 1e9;

TEST(OrderlyStop, IdleWorkersAreAskedToStayOnlyUntilTheJobsThatStopWithThemHaveSaved) {
  Running run(4, small_case(4, kEndless, 1000));
  for (Index number = 0; number < 4; ++number) run.world.machine(number).protect_seconds = 8;
  for (Index number = 7; number >= 0; --number) {
    run.world.machine(number).leaving = true;
    run.world.run_for(0.25);
  }
  run.world.run_until([&] { return !run.world.machine(7).stays_for_saves; }, 30);
  EXPECT_EQ(run.status()["saved_step"], run.status()["step"]);

  Running other(4);
  other.world.machine(7).leaving = true;
  other.world.run_until([&] { return !other.world.machine(7).stays_for_saves; }, 6);
}

TEST(OrderlyStop, AJobSavesInTimeThoughNoSpareGetsReady) {
  Running run(2, small_case(4, kEndless, 1000));
  for (const Index spare : {4, 5}) Machines::cut(run.world.machine(spare), run.rank(0), kForEver);
  run.rank(3).leaving = true;
  run.world.run_until([&] { return run.world.seen[run.job].saved_step > 0; }, 60);
}

}  // namespace
}  // namespace millrace::model
