#include <gmock/gmock.h>

#include "cluster/leader/state/records.hpp"
#include "leader/timed_job.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

TEST(Takeovers, NeedNoSave) {
  Timed run(8, 1);
  const Json saved = run.status()["saved_step"];
  run.world.ask("drain", "w0000");
  run.world.run_for(10);
  EXPECT_EQ(run.status()["nodes"][0], "w0008");
  EXPECT_EQ(run.status()["saved_step"], saved);
  EXPECT_EQ(run.status()["takeovers"][0]["seconds"], run.world.machines.handover_seconds);
  EXPECT_THAT(run.world.leader().logs(run.job)->dump(), HasSubstr("copying 1.00 s"));
}

TEST(Takeovers, AWorkerThatIsToldToStopLeavesASaveBehind) {
  Timed run(8, 1);
  run.world.machine(2).leaving = true;
  run.world.run_for(10);
  EXPECT_EQ(run.status()["saved_step"], run.status()["takeovers"][0]["step"]);
  EXPECT_EQ(run.status()["attempt"], 1);
}

// The first spare is lost before the takeover is ordered, or after that but before the ranks stop.
TEST(Takeovers, OneThatIsCalledOffLeavesNoTrace) {
  for (const bool was_ordered : {false, true}) {
    Timed run(8, 2);
    const Json before = run.status();
    run.world.machine(3).speed = 1.0 / 3;
    run.world.run_until([&] { return !run.world.machine(8).solvers.empty(); }, 30);
    if (was_ordered) {
      Solver& first = run.world.machine(0).solvers.front();
      run.world.run_until([&] { return first.duty.directive.takeover.has_value(); }, 5);
    }
    run.world.crash(run.world.machine(8));
    run.world.tick();
    run.world.tick();
    for (const char* field : {"nodes", "takeovers", "history", "workers"})
      EXPECT_EQ(run.status()[field], before[field]);
    EXPECT_EQ(leader::unpack<leader::Progress>(run.world.store.state.records.at("job/" + run.job))
                  .pauses_repaid,
              0);
    // Nor is the evidence spent.
    run.world.run_until([&] { return run.status()["nodes"][3] == "w0009"; }, 6);
    EXPECT_EQ(run.status()["attempt"], 1);
  }
}

TEST(Takeovers, ASuccessorThatTheRanksHaveLostIsPassedOver) {
  Timed run(8, 2);
  Solver& first = run.world.machine(0).solvers.front();
  first.machine->protect_seconds = 25;  // the takeover waits for this save
  run.world.run_until([&] { return !first.report.notices.empty(); }, 60);
  run.world.ask("drain", "w0003");
  run.world.run_until([&] { return first.duty.directive.takeover.has_value(); }, 5);
  first.report.status.called_off = {1, Rank(3)};
  run.world.run_until([&] { return run.changes() > 0; }, 60);
  EXPECT_EQ(run.status()["nodes"][3], "w0009");
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(Takeovers, ASuccessorThatTheLeaderHasGivenUpNeverKeepsTheRank) {
  Timed run(8, 2);
  run.world.machines.handover_seconds = 2;
  run.world.machine(0).protect_seconds = 25;  // the takeover waits for this save
  run.world.run_until([&] { return run.status()["step"] > 200; }, 60);
  run.world.ask("drain", "w0003");
  run.world.run_for(3);
  run.world.machine(8).mute_until = run.world.machine(8).deaf_until = 1e9;
  run.world.machine(0).deaf_until = run.world.now + 15;
  run.world.run_until([&] { return run.status()["saved_step"] > 400; }, 200);
  EXPECT_EQ(run.status()["nodes"][3], "w0009");
}

// It falls silent at every moment from the order until after the save that follows the handover.
TEST(Takeovers, ASuccessorThatVanishesDuringASaveCostsNoSaveAndNoBits) {
  for (const Index rank : {0, 3})
    for (double delay = 0; delay < 10; delay += 0.5) {
      SCOPED_TRACE(fmt::format("rank {}, after {} s", rank, delay));
      Timed run(8, 2);
      World& world = run.world;
      for (auto& [name, machine] : world.machines.all) machine.protect_seconds = 5;
      const Solver& first = world.machine(0).solvers.front();
      world.run_until([&] { return !first.report.notices.empty(); }, 60);
      world.machine(rank).leaving = true;
      world.run_until([&] { return first.duty.directive.takeover.has_value(); }, 3);
      world.run_for(delay);
      world.machine(8).frozen_until = 1e9;
      world.run_until([&] { return world.seen[run.job].saved_step >= 400; }, 200);
      const Json status = run.status();
      EXPECT_EQ(status["nodes"][rank], "w0009");
      EXPECT_EQ(status["lineage"], 1);
      EXPECT_LE(status["attempt"], 3);
    }
}

TEST(Takeovers, AJobThatIsCatchingUpOnTooFewMachinesTakesOneThatReturns) {
  Timed run(8, 0);
  run.world.run_until([&] { return run.status()["step"] > 190; }, 60);
  run.world.crash(run.world.machine(2));
  run.world.run_until([&] { return run.status()["attempt"] == 2; }, 20);
  ASSERT_EQ(run.status()["workers"], 7);
  run.world.machines.start(run.world.machine(2));
  run.world.run_until([&] { return run.status()["workers"] == 8; }, 60);
  EXPECT_EQ(run.status()["attempt"], 2);
  run.world.run_for(120);
  EXPECT_EQ(run.status()["lineage"], 1);
}

TEST(Takeovers, ADrainThatComesAsAnAttemptStartsCostsNoFurtherAttempt) {
  for (double delay = 0; delay < 2; delay += 0.25) {
    Timed run(8, 2);
    run.world.run_until([&] { return run.status()["step"] > 190; }, 60);
    run.world.crash(run.world.machine(2));
    run.world.run_until([&] { return run.status()["attempt"] == 2; }, 20);
    run.world.run_for(delay);
    run.world.ask("drain", "w0005");
    run.world.run_for(90);
    EXPECT_EQ(run.status()["attempt"], 2) << delay;
    EXPECT_EQ(run.status()["takeovers"].size(), 1);
  }
}

TEST(Takeovers, ADrainNearTheEndDoublesUpRatherThanChangeTheBits) {
  Timed run(8, 0);
  run.world.ask("extend", run.job, {{"steps", run.status()["step"].get<Index>() + 60}});
  run.world.run_until([&] { return run.status()["attempt"] == 2; }, 10);
  run.world.run_for(3);
  run.world.ask("drain", "w0002");
  run.world.run_until([&] { return run.status()["workers"] == 7; }, 10);
  run.world.run_until(run.job, "finished", 60);
  EXPECT_EQ(run.status()["lineage"], 1);
}

TEST(Spares, OneThatIsReadyTakesTheRankOfAMachineThatCrashes) {
  Timed run(8, 3);
  run.world.ask("drain", "w0008");
  run.world.run_for(70);
  run.world.ask("drain", "w0008", {{"undo", true}});
  run.world.run_for(3);
  std::vector<NodeName> ready;
  for (const auto& [name, machine] : run.world.machines.all)
    if (machine.rehearses) ready.push_back(name);
  ASSERT_EQ(ready, std::vector<NodeName>{"w0009"});
  run.world.crash(run.world.machine(2));
  run.world.run_for(3);
  EXPECT_EQ(run.status()["nodes"][2], "w0009");
  run.world.ask("cancel", run.job);
  run.world.run_for(2);
  for (const auto& [name, machine] : run.world.machines.all) EXPECT_FALSE(machine.rehearses);
}

TEST(Takeovers, ASpareThatFailsBeforeItIsReadyCostsNothing) {
  Timed run(8, 2);
  run.world.machine(8).crashes_solvers = true;
  run.world.ask("drain", "w0000");
  run.world.run_until([&] { return run.status()["nodes"][0] == "w0009"; }, 10);
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(Takeovers, SurvivorsOfACrashKeepTheirSolversOnlyWhileTheJobIsAboutToStartAgain) {
  Timed run(8, 0);
  run.world.crash(run.world.machine(2));
  run.world.run_for(3);
  EXPECT_TRUE(run.world.machine(1).keeps_solver);
  run.world.ask("cancel", run.job);
  run.world.run_for(2);
  EXPECT_FALSE(run.world.machine(1).keeps_solver);
}

TEST(Spares, ALargeJobKeepsThemFromTheQueueForAWhile) {
  Timed run(32, 3);
  EXPECT_EQ(run.status()["spares"].size(), 2);
  const JobId first = run.world.submit(small_case(1, 1'000'000));
  const JobId second = run.world.submit(small_case(1, 1'000'000));
  run.world.run_until(first, "running", 10);
  run.world.run_for(300);
  EXPECT_EQ(run.world.status(second)["state"], "queued");
  run.world.run_until(second, "running", 320);
}

TEST(Spares, ThoseOfAJobThatOvertookTheHeadDoNotKeepItWaiting) {
  World world(40, 1);
  const JobId blocker = world.submit(small_case(2, 100));
  world.run_until(blocker, "running", 10);
  Case all = small_case(40, 1000);
  all.resources.min_workers = 40;
  const JobId head = world.submit(all);
  const JobId overtaker = world.submit(small_case(32, 1'000'000));
  world.run_until(overtaker, "running", 10);
  world.run_until(blocker, "finished", 60);
  EXPECT_LT(world.run_until(head, "running", 60), 10);
}

TEST(Spares, ALargeJobThatAsksForTheWholeClusterLeavesSomeUnlessItNeedsThemAll) {
  for (const bool needs_all : {false, true}) {
    World world(50, 1);
    Case settings = small_case(50, 1000);
    settings.grid = {6, 3, 512, 512, tanh_faces(128, 0)};
    if (needs_all) settings.resources.min_workers = 50;
    const JobId job = world.submit(settings);
    world.run_until(job, "running", 10);
    world.run_for(2);
    EXPECT_EQ(world.status(job)["workers"], needs_all ? 50 : 48);
    EXPECT_EQ(world.status(job)["spares"].size(), needs_all ? 0 : 2);
  }
}

}  // namespace
}  // namespace millrace::model
