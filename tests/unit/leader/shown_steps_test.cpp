#include <gmock/gmock.h>

#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

// Far past its last save, in a flow that forgets its past at once.
struct Unsaved : Running {
  Unsaved() : Running(0, small_case(4, kEndless, 200), 0.1) {
    world.run_until([&] { return world.seen[job].step >= 350; }, 100);
  }
  Index shown() { return status()["step"]; }
  void leave_memory_for_one_rank() {
    const Case settings = small_case(4, kEndless);
    const Index need = estimate(settings, *choose_layout(settings, 4, {}), {}).memory_bytes;
    for (auto& [name, machine] : world.machines.all) machine.info.memory_bytes = need * 3 / 2;
    world.run_for(2);
  }
  void upgrade(const std::string& build) {
    for (auto& [name, machine] : world.machines.all) {
      machine.info.build = build;
      world.machines.start(machine);
    }
  }
};

TEST(ShownSteps, AreRecomputedInTheOldLayoutOnFewerMachinesBeforeTheJobShrinks) {
  Unsaved run;
  const Json layout = run.status()["layout_id"];
  run.world.crash(run.rank(2));
  run.seconds_to_step_again();
  const Index shown = run.shown();
  EXPECT_EQ(run.status()["layout_id"], layout);
  EXPECT_EQ(run.status()["workers"], 3);
  EXPECT_EQ(run.status()["nodes"].size(), 4);
  run.world.replace_leader(1);
  run.world.run_for(3);
  run.world.run_until([&] { return run.status()["lineage"] == 2; }, 90);
  const Json status = run.status();
  EXPECT_EQ(status["attempt"], 3);
  EXPECT_GE(status["saved_step"], shown);
  EXPECT_LT(status["saved_step"], shown + 10);
  EXPECT_EQ(status["lineages"][1]["first_step"], status["saved_step"].get<Index>() + 1);
  for (const Json& worker : run.world.leader().workers()) EXPECT_EQ(worker["slow"], nullptr);
}

TEST(ShownSteps, WithoutTheMemoryTheJobKeepsItsSaveAndWaitsForMachines) {
  Unsaved run;
  run.leave_memory_for_one_rank();
  Machine& lost = run.rank(2);
  run.world.crash(lost);
  run.world.run_until(run.job, "paused", 20);
  EXPECT_THAT(run.reason(), HasSubstr("once 4 machines of the old build, a, are up (3 now)"));
  EXPECT_EQ(run.status()["saved_step"], 200);
  run.world.ask("resume", run.job);
  run.world.run_for(60);
  EXPECT_EQ(run.status()["attempt"], 2);
  run.world.machines.start(lost);
  run.world.run_until([&] { return run.shown() > 400; }, 90);
  EXPECT_EQ(run.status()["lineages"].size(), 1);
}

TEST(ShownSteps, AnotherBuildSavesNothingUntilEveryRowHasAgreed) {
  Running run(0, small_case(4, kEndless, 5));
  for (auto& [name, machine] : run.world.machines.all) machine.protect_seconds = 1e9;
  run.world.run_for(20);
  const Json saved = run.status()["saved_step"];
  for (auto& [name, machine] : run.world.machines.all) {
    machine.info.build = "b";
    machine.protect_seconds = 0.3;
    run.world.machines.start(machine);
  }
  run.world.machines.blow_up_at = Step(90);
  run.world.run_until(run.job, "paused", 40);
  EXPECT_THAT(run.reason(), HasSubstr("step 90 came out differently"));
  EXPECT_EQ(run.status()["saved_step"], saved);
}

TEST(ShownSteps, ATrialThatLeftOutSavesIsRepeatedWithThemWhateverInterruptsIt) {
  Case settings = small_case(4, kEndless, 5);
  settings.output.snapshot_times = {30, 35};
  for (const bool is_crash : {false, true})
    for (double delay = 0; delay < 45; delay += 1.75) {
      SCOPED_TRACE(fmt::format("after {} s", delay));
      Running run(0, settings);
      World& world = run.world;
      world.run_until([&] { return world.seen[run.job].saved_step == 25; }, 5);
      for (auto& [name, machine] : world.machines.all) machine.protect_seconds = 1e9;
      world.run_for(15);
      const Index shown = run.status()["step"];
      for (auto& [name, machine] : world.machines.all) {
        machine.info.build = "b";
        machine.protect_seconds = 0.3;
        world.machines.start(machine);
      }
      world.run_for(delay);
      is_crash ? world.machines.start(world.machine(1)) : world.replace_leader(1);
      world.run_until([&] { return world.seen[run.job].saved_step > shown; }, 120);
      EXPECT_EQ(run.status()["snapshots"], Json({30, 35}));
      EXPECT_THAT(run.status()["history"].dump(), testing::Not(HasSubstr("differently")));
    }
}

TEST(ShownSteps, TheOldBuildCuresAnUpgradeThatCameTooSoon) {
  Unsaved run;
  run.upgrade("b");
  run.world.run_until(run.job, "paused", 20);
  run.upgrade("a");
  run.world.run_until([&] { return run.shown() > 400; }, 90);
  EXPECT_EQ(run.status()["lineage"], 1);
  EXPECT_EQ(run.status()["breaks"], Json::array());
}

TEST(ShownSteps, ANewBuildIsTriedAgainOnceItHasTheMachinesForTheOldLayout) {
  Unsaved run;
  run.leave_memory_for_one_rank();
  run.upgrade("b");
  run.world.crash(run.world.machine(3));
  run.world.run_until([&] { return run.status()["departed_step"] != nullptr; }, 20);
  run.world.machines.start(run.world.machine(3));
  run.world.run_for(60);
  EXPECT_EQ(run.status()["history"].back()["workers"], 4);
  EXPECT_EQ(run.status()["attempt"], 3);
  EXPECT_THAT(run.reason(), HasSubstr("--new-realisation"));
}

TEST(ShownSteps, ANewRealisationGoesOnFromTheLastRowAndSurvivesACrash) {
  Unsaved run;
  run.upgrade("b");
  run.world.run_until(run.job, "paused", 20);
  const Index shown = run.shown();
  for (int repeat = 0; repeat < 2; ++repeat)
    run.world.ask("resume", run.job, {{"new_realisation", true}});
  run.world.run_until([&] { return run.shown() > shown + 5; }, 10);
  run.world.machines.start(run.rank(1));
  run.world.run_until([&] { return run.world.seen[run.job].saved_step == 400; }, 40);
  const Json status = run.status();
  ASSERT_EQ(status["breaks"].size(), 1);
  EXPECT_EQ(status["breaks"][0]["saved_step"], 200);
  EXPECT_EQ(status["breaks"][0]["step"], shown);
  EXPECT_EQ(status["lineages"].back()["first_step"], shown + 1);
  EXPECT_THAT(status["warnings"].dump(), HasSubstr("new realisation"));
}

TEST(ShownSteps, LeaveToBreakIsNotUsedIfTheStepsCanBeRecomputed) {
  Unsaved run;
  run.world.crash(run.rank(0));
  run.world.ask("pause", run.job);
  run.world.ask("resume", run.job, {{"new_realisation", true}});
  run.world.run_until([&] { return run.shown() > 400; }, 150);
  EXPECT_EQ(run.status()["breaks"], Json::array());
}

TEST(ShownSteps, APauseSavesThemWheneverItComesInARecovery) {
  // Before the loss, while the job hopes for the machine's return, and during the catch-up.
  for (const double seconds : {-1, 1, 20}) {
    SCOPED_TRACE(seconds);
    Unsaved run;
    if (seconds < 0) {
      run.rank(2).frozen_until = 1e9;
    } else {
      run.world.crash(run.rank(2));
      run.world.run_for(seconds);
    }
    EXPECT_EQ(run.world.ask("pause", run.job).body["pausing"], true);
    const Index shown = run.shown();
    run.world.replace_leader(1);
    run.world.run_until(run.job, "paused", 150);
    EXPECT_EQ(run.status()["saved_step"], run.shown());
    EXPECT_LT(run.shown(), shown + 10);
    EXPECT_EQ(run.reason(), "paused on request");
  }
}

TEST(ShownSteps, APauseThatCannotSaveThemSaysSoAndCanBeRepeated) {
  Unsaved run;
  run.leave_memory_for_one_rank();
  Machine& lost = run.rank(2);
  run.world.crash(lost);
  run.world.ask("pause", run.job);
  run.world.run_until(run.job, "paused", 20);
  EXPECT_THAT(run.reason(), HasSubstr(fmt::format("201 to {} shown but not saved", run.shown())));
  run.world.machines.start(lost);
  run.world.run_for(30);
  EXPECT_EQ(run.status()["saved_step"], 200);
  run.world.ask("pause", run.job);
  run.world.run_until([&] { return run.status()["state"] == "paused"; }, 90);
  EXPECT_EQ(run.status()["saved_step"], run.shown());
}

TEST(ShownSteps, AJobThatHasYetToSaveThemForAPauseCannotBeDeleted) {
  Unsaved run;
  run.world.crash(run.rank(2));
  run.world.run_until(run.job, "recovering", 20);
  run.world.ask("pause", run.job);
  while (run.status()["pausing"] == true) {
    const Reply reply = run.world.ask("delete", run.job);
    ASSERT_EQ(reply.status, 400) << reply.body;
    run.world.run_for(0.1);
  }
  EXPECT_EQ(run.world.ask("delete", run.job).status, 200);
}

TEST(ShownSteps, SolversThatKeepCrashingDoNotHoldUpAPause) {
  Unsaved run;
  for (auto& [name, machine] : run.world.machines.all) machine.crashes_solvers = true;
  run.world.machines.start(run.rank(2));
  run.world.ask("pause", run.job);
  run.world.run_until(run.job, "paused", 20);
  EXPECT_EQ(run.status()["waits"], false);
}

TEST(ShownSteps, WorkersThatAreToldToEndHandTheJobOverAtASave) {
  Unsaved run;
  for (auto& [name, machine] : run.world.machines.all) machine.leaving = true;
  run.world.run_until([&] { return run.status()["workers"] == 0; }, 5);
  EXPECT_EQ(run.status()["saved_step"], run.shown());
  run.upgrade("b");
  run.world.run_until([&] { return run.shown() > 400; }, 30);
  EXPECT_EQ(run.status()["attempt"], 2);
}

}  // namespace
}  // namespace millrace::model
