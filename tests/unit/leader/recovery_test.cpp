#include <gmock/gmock.h>

#include "leader/protection_audit.hpp"
#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

TEST(Recovery, ASpareKeepsTheLayoutAndSurvivorsKeepTheirRanks) {
  Running run(1);
  Json nodes = run.status()["nodes"];
  run.world.crash(run.rank(1));
  EXPECT_LT(run.seconds_to_step_again(), 3);
  nodes[1] = "w0004";
  EXPECT_EQ(run.status()["nodes"], nodes);
  EXPECT_EQ(run.status()["lineage"], 1);
}

TEST(Recovery, AReportOfAnEarlierAttemptCountsForNothing) {
  Running run(1);
  run.world.crash(run.rank(1));
  run.seconds_to_step_again();
  const WorkerInfo survivor = run.rank(0).info;
  const auto outlasts_a_crash_in = [&](Attempt attempt) {
    Summary summary = first_summary(
        {.info = survivor,
         .free_disk_bytes = survivor.disk_bytes,
         .ranks = {{.id = {run.job, attempt}, .status = {.phase = SolverPhase::crashed}}}});
    summary.reports.front().number = 1'000'000 + attempt.value;  // so none has overtaken it
    run.world.leader().on_summary(run.world.now, summary);
    run.world.run_for(1);
    return run.status()["attempt"] == 2 && run.status()["state"] == "running";
  };
  EXPECT_TRUE(outlasts_a_crash_in(Attempt(1)));
  EXPECT_FALSE(outlasts_a_crash_in(Attempt(2)));
}

TEST(Recovery, ANewLeaderKeepsTheSpareForAJobWhoseLossItHasYetToFind) {
  Running run(1);
  Machine& lost = run.rank(1);
  run.world.replace_leader(1);
  run.world.machines.stop(lost);
  run.world.send(run.world.submission(small_case(1, kEndless), "bo"));
  run.world.run_for(2);
  run.seconds_to_step_again();
  EXPECT_EQ(run.status()["nodes"][1], "w0004");
  EXPECT_EQ(run.status()["lineage"], 1);
  EXPECT_EQ(run.world.status("2")["attempt"], 0);
}

TEST(Recovery, AJobThatIsPausingIsLeftASpareForASilentMachine) {
  Running run(1);
  run.rank(1).frozen_until = 1e9;
  run.world.run_for(4);
  run.world.ask("pause", run.job);
  run.world.submit(small_case(1, kEndless), "bo");
  run.world.run_until([&] { return run.status()["attempt"] == 2; }, 15);
  EXPECT_EQ(run.status()["nodes"][1], "w0004");
  run.world.run_until(run.job, "paused", 30);
  EXPECT_EQ(run.status()["saved_step"], run.status()["step"]);
}

TEST(Recovery, ASilentLossIsFoundWithinFifteenSeconds) {
  Running run(1);
  run.rank(2).frozen_until = 1e9;
  EXPECT_LT(run.seconds_to_step_again(), 15);
  EXPECT_EQ(run.status()["lineage"], 1);
}

TEST(Recovery, APauseOfFiveSecondsCostsNoRollback) {
  Running run(1);
  for (Index rank = 0; rank < 4; ++rank) {
    run.rank(rank).frozen_until = run.world.now + 5;
    run.world.run_for(7);
  }
  run.world.freeze_leader(60);
  run.world.run_for(70);
  EXPECT_EQ(run.status()["attempt"], 1);
  EXPECT_EQ(run.status()["state"], "running");
}

TEST(Recovery, ANewLeaderAdoptsAnAttemptWithASaveInFlight) {
  Running run(0);
  for (auto& [name, machine] : run.world.machines.all) machine.protect_seconds = 4;
  for (Index change = 0; change < 10; ++change) {
    const Index saved = run.world.seen[run.job].saved_step;
    run.world.replace_leader(static_cast<double>(change));
    run.world.run_until([&] { return run.world.seen[run.job].saved_step > saved; }, 30);
  }
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(Recovery, WithoutASpareItShrinksThenGrowsBackWithoutLosingSteps) {
  Running run(0);
  const Json layout = run.status()["layout_id"];
  Machine& lost = run.rank(0);
  run.world.crash(lost);
  EXPECT_GT(run.seconds_to_step_again(), 8);
  EXPECT_EQ(run.status()["workers"], 3);
  run.seconds_to_step_again();
  run.world.run_for(2);
  run.world.machines.start(lost);
  run.seconds_to_step_again();
  const Json status = run.status();
  EXPECT_EQ(status["layout_id"], layout);
  EXPECT_EQ(status["lineage"], 3);
  EXPECT_EQ(status["history"][3]["from_step"], status["lineages"][2]["first_step"].get<int>() - 1);
}

TEST(Recovery, APinnedLayoutPausesAndResumesByItself) {
  Case settings = small_case(4, kEndless);
  settings.resources.layout = {2, 2};
  Running run(0, settings);
  Machine& lost = run.rank(3);
  run.world.crash(lost);
  run.world.run_until(run.job, "paused", 15);
  EXPECT_THAT(run.reason(), HasSubstr("needs at least 4 workers, and 3 are healthy"));
  EXPECT_EQ(run.status()["waits"], true);
  EXPECT_EQ(run.world.ask("submit", "", run.world.submission(settings, "bo").body).status, 409);
  run.world.machines.start(lost);
  EXPECT_LT(run.seconds_to_step_again(), 5);
  EXPECT_EQ(run.status()["lineage"], 1);
}

TEST(Recovery, ASaveThatCannotBeMadeWholePausesUntilItsMachinesReturn) {
  Running run(8, small_case(1, kEndless));
  run.world.ask("pause", run.job);
  run.world.run_until(run.job, "paused", 10);
  const ShardRecord shard = run.world.store.manifests.rbegin()->second.shards[0];
  const Json saved = run.status()["saved_step"];
  std::vector<NodeName> lost = shard.placement.holders.to_vector();
  lost.resize(3);
  lost.push_back(shard.placement.owner);
  for (const NodeName& name : lost) run.world.crash(run.world.machines.all.at(name));
  run.world.ask("resume", run.job);
  run.world.run_for(60);
  EXPECT_EQ(run.status()["state"], "paused");
  EXPECT_THAT(run.reason(), HasSubstr(shard.placement.owner));
  run.world.machines.start(run.world.machines.all.at(lost[0]));
  run.seconds_to_step_again();
  EXPECT_EQ(run.status()["history"].back()["from_step"], saved);
}

TEST(Recovery, AMachineCutOffFromItsPeersIsTheOneReplaced) {
  for (Index rank = 0; rank < 4; ++rank) {
    Running run(1);
    Machine& cut_off = run.rank(rank);
    cut_off.isolated_until = 1e9;
    EXPECT_LT(run.seconds_to_step_again(), 15);
    const Index saved = run.world.seen[run.job].saved_step;
    run.world.run_for(200);
    EXPECT_EQ(run.status()["attempt"], 2);
    EXPECT_GT(run.status()["saved_step"], saved + 600);
  }
}

TEST(Recovery, AMachineThatCannotHearTheLeaderIsReplaced) {
  Running run(2);
  run.rank(0).deaf_until = run.world.machine(4).deaf_until = 1e9;
  run.world.run_until([&] { return run.world.seen[run.job].saved_step > 100; }, 70);
  EXPECT_EQ(run.status()["nodes"][0], "w0005");
}

TEST(Recovery, AFlappingMachineIsLeftOut) {
  Running run(0, small_case(4, kEndless, 100));
  Machine& flapping = run.rank(1);
  for (Index flap = 0; flap < 50; ++flap) {
    run.world.crash(flapping);
    run.world.run_for(3);
    run.world.machines.start(flapping);
    run.world.run_for(9);
  }
  EXPECT_LE(run.status()["attempt"], 5);
  EXPECT_GT(run.status()["saved_step"], 1400);
}

TEST(Recovery, SolversThatAlwaysCrashFailTheJobUntilItIsResumed) {
  World world(2, 1);
  for (auto& [name, machine] : world.machines.all) machine.crashes_solvers = true;
  const JobId job = world.submit(small_case(2, 10));
  world.run_until(job, "failed", 300);
  EXPECT_THAT(world.status(job)["reason"].get<std::string>(), HasSubstr("signal 11"));
  for (auto& [name, machine] : world.machines.all) machine.crashes_solvers = false;
  world.ask("resume", job);
  world.run_until(job, "finished", 30);
}

TEST(Recovery, TriesToReadASaveDoNotCountAsCrashes) {
  World world(2, 1);
  const JobId job = world.submit(small_case(1, kEndless));
  const auto await_attempt = [&](Index number) {
    world.run_until([&] { return world.status(job)["attempt"] >= number; }, 600);
  };
  world.run_until([&] { return world.seen[job].saved_step >= 20; }, 30);
  world.crash(world.machine(1));
  // It still has a file of the save, which is worth a try.
  world.machines.stop(world.machine(0));
  world.machine(0).disk = {{*progress_of(world.store, job)->save, Rank(1)}};
  world.machines.start(world.machine(0));
  await_attempt(11);
  EXPECT_EQ(world.leader().workers().dump().find("could not read"), std::string::npos);
  world.run_for(10);
  for (auto& [name, machine] : world.machines.all) machine.crashes_solvers = true;
  world.machines.start(world.machine(1));
  world.run_until(job, "failed", 600);
  EXPECT_EQ(world.status(job)["attempt"], 11 + 8);
}

TEST(Recovery, ABlowUpKeepsItsRowsAndIsNeverSavedAndIsFinalOnceItHasRepeated) {
  Running run(1);
  run.world.machines.blow_up_at = Step(40);
  run.world.run_until(run.job, "failed", 10);
  EXPECT_EQ(run.world.ask("resume", run.job).status, 400);
  run.world.run_for(60);
  EXPECT_EQ(run.status()["step"], 39);
  EXPECT_EQ(run.status()["saved_step"], 30);
  EXPECT_EQ(run.status()["attempt"], 2);
  for (const Json& worker : run.world.leader().workers()) EXPECT_EQ(worker["note"], "");
}

TEST(Recovery, ASpareWithOtherArithmeticNeverJoins) {
  Running run(1);
  run.world.machine(4).info.fingerprint = "odd";
  run.world.crash(run.rank(0));
  run.seconds_to_step_again();
  EXPECT_EQ(run.status()["workers"], 3);
}

TEST(Recovery, AnUpgradeOfEveryMachineBeginsANewLineage) {
  Running run(0);
  for (auto& [name, machine] : run.world.machines.all) {
    machine.info.build = "b";
    run.world.machines.start(machine);
  }
  run.seconds_to_step_again();
  EXPECT_EQ(run.status()["build"], "b");
  EXPECT_EQ(run.status()["lineage"], 2);
}

}  // namespace
}  // namespace millrace::model
