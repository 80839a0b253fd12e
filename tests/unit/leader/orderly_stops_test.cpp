// Workers that are told to stop together.
#include <gtest/gtest-spi.h>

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

TEST(OrderlyStop, AJobSavesInTimeThoughASpareHasJustFilled) {
  const auto saved_step = [](double full_until) -> Index {
    Case settings = small_case(4, kEndless, 1000);
    settings.resources.min_workers = 4;
    Running run(3, settings);
    run.world.machine(4).full_until = full_until;
    run.world.machine(4).hides_fullness = true;
    for (Index number = 0; number < 4; ++number) {
      run.world.machine(number).leaving = true;
      run.world.run_for(0.25);
    }
    run.world.run_for(75);
    return run.status()["saved_step"];
  };
  ASSERT_GT(saved_step(0), 0);
  EXPECT_GT(saved_step(kForEver), 0);
}

TEST(OrderlyStop, AClusterThatWindsDownSavesEveryShownStepAndStartsNothing) {
  for (const bool is_stopped : {false, true}) {
    Running run(1, small_case(4, kEndless, 1000));
    World& world = run.world;
    EXPECT_EQ(world.ask("wind-down", "", Json::object(), "ada").status, 403);
    EXPECT_EQ(world.ask("wind-down", "").body["saving"], Json::array({run.job}));
    const JobId late = world.submit(small_case(1, kEndless));
    while (!world.ask("wind-down", "").body["saving"].empty()) ASSERT_LT(world.now, 30);
    world.run_for(5);
    const Index step = run.status()["step"];
    EXPECT_EQ(run.status()["saved_step"], step);
    EXPECT_EQ(world.status(late)["step"], 0);
    EXPECT_FALSE(world.leader().next_announcement());
    if (is_stopped) {
      world.replace_leader(1);
      for (auto& [name, machine] : world.machines.all) world.machines.stop(machine);
      for (auto& [name, machine] : world.machines.all) {
        world.machines.start(machine);
        world.run_for(2);
      }
    }
    world.run_until([&] { return world.seen[run.job].step > step; }, 20);
    EXPECT_EQ(run.status()["lineage"], 1);
    EXPECT_EQ(run.status()["attempt"], 2);
  }
}

// Expected to fail. Steps that were shown need their layout, which has no use for more workers.
TEST(OrderlyStop, KnownIssueARaisedMinWorkersHoldsForStepsThatAreRepeated) {
  Running run(4, small_case(4, kEndless, 1000));
  run.world.crash(run.rank(0));
  run.world.ask("resize", run.job, {{"workers", 6}, {"min_workers", 6}});
  run.world.run_until([&] { return run.status()["workers"] == 6; }, 100);
  const Index workers = run.status()["history"][1]["workers"];
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(workers, 6), "workers");
}

}  // namespace
}  // namespace millrace::model
