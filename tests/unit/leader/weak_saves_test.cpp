// Saves that are less well protected than the one before them.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

constexpr double kForEver = 1e9;

// A job on the first of six workers, which has a save that survives any three.
class WeakSaves : public testing::Test {
 protected:
  void start(const Case& settings = small_case(1, kEndless)) {
    job_ = world_.submit(settings);
    world_.run_until([&] { return saved() >= 20; }, 30);
    ASSERT_EQ(protection(), 3);
  }
  Json status() { return world_.status(job_); }
  Index saved() { return world_.seen[job_].saved_step; }
  Index protection() { return status()["protection"]["workers"]; }
  void fill_others(double seconds) {
    for (Index number = 1; number < 6; ++number)
      world_.machine(number).full_until = world_.now + seconds;
  }
  void stop_others() {
    for (Index number = 1; number < 6; ++number) world_.crash(world_.machine(number));
  }
  void start_others() {
    for (Index number = 1; number < 6; ++number) world_.machines.start(world_.machine(number));
  }
  void await_weak_save(double limit) {
    const Index later = world_.seen[job_].step + 60;
    world_.run_until([&] { return saved() > later; }, limit);
    ASSERT_EQ(protection(), 0);
  }
  void lose_own_disk() {
    world_.crash(world_.machine(0));
    world_.machines.wipe(world_.machine(0));
  }
  void await_a_new_save(double limit) {
    const Index later = world_.seen[job_].step + 20;
    world_.run_until([&] { return saved() > later; }, limit);
  }
  void leave_only_the_old_save_in_mid_replay() {
    Case settings = small_case(1, 400);
    settings.output.snapshot_times = {70};
    start(settings);
    stop_others();
    world_.run_until(job_, "finished", 150);
    world_.crash(world_.machine(0));
    start_others();
    world_.run_until([&] { return status()["attempt"] > 1; }, 100);
    world_.run_for(25);
    stop_others();
    world_.machines.start(world_.machine(0));
    world_.run_for(30);
  }

  World world_{6, 1};
  JobId job_;
};

TEST_F(WeakSaves, RoutineOnesArePutOffWhileDisksAreFullAndStatusSaysSo) {
  start();
  fill_others(200);
  for (const double end = world_.now + 190; world_.now < end; world_.tick())
    ASSERT_EQ(protection(), 3);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("less well protected"));
  await_a_new_save(30);
  EXPECT_EQ(status()["attempt"], 1);
  EXPECT_EQ(status()["warnings"], Json::array());
}

TEST_F(WeakSaves, AClusterThatStaysSmallerSavesAgainAndKeepsTheSafeOneUntilItIsAsSafe) {
  start();
  fill_others(700);
  await_weak_save(630);
  world_.run_for(10);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("is kept meanwhile"));
  EXPECT_FALSE(world_.machine(1).disk.empty());
  world_.ask("pause", job_);
  world_.run_for(200);
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(world_.store.manifests.size(), 1);
}

TEST_F(WeakSaves, OneThatIsLostIsComputedAgainFromTheSafeOneAndNoOlderIsShown) {
  start();
  stop_others();
  await_weak_save(40);
  lose_own_disk();
  world_.replace_leader(1);
  start_others();
  world_.run_until([&] { return world_.has_leader() && status()["attempt"] > 1; }, 40);
  EXPECT_EQ(world_.ask("hold", job_).status, 503);
  world_.replace_leader(1);
  await_a_new_save(60);
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(status()["lineage"], 1);
  EXPECT_EQ(world_.ask("hold", job_).status, 200);
}

TEST_F(WeakSaves, AFinishedJobGetsItsLastSaveSnapshotsAndRecordsBack) {
  Case settings = small_case(1, 100);
  settings.output.probes = {{1, 0, 1}};
  settings.output.snapshot_times = {10, 70};
  start(settings);
  fill_others(40);
  world_.run_until(job_, "finished", 39);
  ASSERT_EQ(protection(), 0);
  const auto field = world_.store.manifest({job_, Attempt(1), Step(100)})->header.scalars;
  lose_own_disk();
  world_.machines.start(world_.machine(0));
  world_.run_until([&] { return status()["attempt"] > 1; }, 20);
  world_.run_until(job_, "finished", 100);
  world_.run_for(60);
  EXPECT_EQ(status()["snapshots"], Json({10, 70}));
  EXPECT_EQ(protection(), 3);
  const Json held = world_.ask("hold", job_).body;
  EXPECT_EQ(held["records"].size(), 10);
  EXPECT_EQ(world_.store.manifest(held["save"])->header.scalars, field);
}

TEST_F(WeakSaves, OutputThatIsLostIsComputedAgainThoughTheLastSaveIsSound) {
  for (const bool is_running : {true, false}) {
    World world(6, 1);
    Case settings = small_case(1, 600);
    settings.output.probes = {{1, 0, 1}};
    const JobId job = world.submit(settings);
    world.run_for(10);
    for (Index number = 1; number < 6; ++number) world.machine(number).full_until = world.now + 30;
    world.run_for(25);
    // Its records of that time lose their only copy before any can be repaired.
    std::erase_if(world.machine(0).disk, [](const CopyId& copy) {
      return copy.dataset.kind == DatasetKind::records && copy.dataset.step == Step(100);
    });
    if (!is_running) world.ask("pause", job);
    world.run_for(100);
    world.ask("resume", job);
    world.run_until(job, "finished", 400);
    world.run_for(70);
    EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
    const std::vector<DatasetId> records = world.ask("hold", job).body["records"];
    for (const DatasetId& id : records)
      EXPECT_TRUE(world.machines.is_whole(*world.store.manifest(id))) << id.text();
  }
}

TEST_F(WeakSaves, AfterAChangeOfOutputOnlyAUserCanMakeTheJobGoBack) {
  for (const bool returns : {true, false}) {
    World world(6, 1);
    Case settings = small_case(1, 200);
    settings.output.probes = {{1, 0, 1}};
    const JobId job = world.submit(settings);
    world.run_for(10);
    for (Index number = 1; number < 6; ++number) world.crash(world.machine(number));
    world.run_for(15);
    settings.output.probes = {{2, 0, 1}};
    ASSERT_EQ(world.ask("amend", job, {{"settings", settings}}).status, 200);
    world.run_until(job, "finished", 100);
    const Json records = world.ask("hold", job).body["records"];
    world.crash(world.machine(0));
    for (Index number = 1; number < 6; ++number) world.machines.start(world.machine(number));
    world.run_for(200);
    EXPECT_EQ(world.status(job)["attempt"], 2);
    EXPECT_THAT(world.status(job)["warnings"].dump(), HasSubstr("--new-realisation"));
    if (returns)
      world.machines.start(world.machine(0));
    else
      world.ask("resume", job, {{"new_realisation", true}});
    world.run_for(100);
    EXPECT_EQ(world.status(job)["state"], "finished");
    EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
    EXPECT_EQ(world.status(job)["breaks"].size(), returns ? 0 : 1);
    EXPECT_EQ(world.ask("hold", job).body["records"] == records, returns);
  }
}

TEST_F(WeakSaves, AWorkerWhoseSaveHasAFallbackCanBeRemoved) {
  start();
  stop_others();
  await_weak_save(40);
  world_.ask("cancel", job_);
  lose_own_disk();
  start_others();
  world_.run_for(30);
  EXPECT_EQ(world_.ask("remove", "w0000").status, 200);
}

TEST_F(WeakSaves, ANewJobCanStartFromTheFallbackOfACancelledOne) {
  start();
  stop_others();
  await_weak_save(40);
  world_.ask("cancel", job_);
  lose_own_disk();
  start_others();
  Case settings = small_case(1, 20);
  settings.initial.kind = StartKind::job;
  settings.initial.job = job_;
  settings.initial.step = world_.store.manifests.begin()->second.id.step;
  for (const auto& [key, manifest] : world_.store.manifests)
    settings.initial.step = std::min(*settings.initial.step, manifest.id.step);
  world_.run_until(world_.submit(settings), "finished", 30);
}

TEST_F(WeakSaves, AJobThatStartedFromOneThatIsLostTakesTheNewOne) {
  start(small_case(1, 100));
  stop_others();
  world_.run_until(job_, "finished", 60);
  Case settings = small_case(1, 20);
  settings.initial.kind = StartKind::job;
  settings.initial.job = job_;
  job_ = world_.submit(settings);
  world_.run_until(job_, "finished", 30);
  lose_own_disk();
  start_others();
  world_.run_until([&] { return status()["attempt"] > 1 && status()["state"] == "finished"; }, 150);
  EXPECT_EQ(protection(), 3);
}

TEST_F(WeakSaves, OneThatReturnsCountsWithAllItsRecordsThoughSomeWereMadeAgain) {
  for (const bool is_cancelled : {true, false}) {
    World world(6, 1);
    Case settings = small_case(1, 400);
    settings.output.probes = {{1, 0, 1}};
    const JobId job = world.submit(settings);
    world.run_for(10);
    for (Index number = 1; number < 6; ++number) world.crash(world.machine(number));
    world.run_until(job, "finished", 150);
    const Json before = world.ask("hold", job).body;
    world.crash(world.machine(0));
    for (Index number = 1; number < 6; ++number) world.machines.start(world.machine(number));
    world.run_until([&] { return world.status(job)["attempt"] > 1; }, 100);
    world.run_for(20);
    if (is_cancelled) world.ask("cancel", job);
    world.replace_leader(1);
    world.machines.start(world.machine(0));
    world.run_for(100);
    const Json after = world.ask("hold", job).body;
    EXPECT_EQ(after.at("save"), before["save"]);
    EXPECT_EQ(after.at("records"), before["records"]);
    EXPECT_EQ(world.status(job)["state"], is_cancelled ? "cancelled" : "finished");
    EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
  }
}

TEST_F(WeakSaves, ASnapshotThatWasMadeAgainIsNotGivenUpForTheLostOne) {
  for (const bool is_cancelled : {true, false}) {
    World world(6, 1);
    Case settings = small_case(2, 600);
    settings.output.snapshot_times = {70};
    const JobId job = world.submit(settings);
    world.run_for(10);
    for (Index number = 2; number < 6; ++number) world.crash(world.machine(number));
    world.run_until(job, "finished", 250);
    for (const Index number : {0, 1})
      std::erase_if(world.machine(number).disk,
                    [](const CopyId& copy) { return copy.dataset.step == Step(70); });
    for (Index number = 2; number < 6; ++number) world.machines.start(world.machine(number));
    const auto has_made = [&](Step from, Step to) {
      return std::ranges::any_of(world.store.manifests, [&](const auto& entry) {
        const auto& manifest = entry.second;
        return manifest.id.attempt > Attempt(1) && from <= manifest.id.step &&
               manifest.id.step <= to && world.machines.is_whole(manifest);
      });
    };
    world.run_until([&] { return has_made(Step(100), Step(200)); }, 300);
    if (is_cancelled) {
      world.ask("cancel", job);
    } else {
      for (Index number = 1; number < 6; ++number) world.crash(world.machine(number));
      world.run_for(20);
      for (Index number = 1; number < 6; ++number) world.machines.start(world.machine(number));
    }
    world.run_for(300);
    EXPECT_TRUE(has_made(Step(70), Step(70)));
    EXPECT_EQ(world.status(job)["snapshots"], Json({70}));
    EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
  }
}

TEST_F(WeakSaves, AWorkerThatReturnsForAMomentCostsNothingThatWasMadeAgain) {
  Case settings = small_case(1, 400);
  settings.output.probes = {{1, 0, 1}};
  settings.output.snapshot_times = {70};
  start(settings);
  stop_others();
  world_.run_until(job_, "finished", 150);
  world_.crash(world_.machine(0));
  start_others();
  world_.run_until([&] { return status()["attempt"] > 1; }, 100);
  world_.run_for(25);
  // Nothing of it can be repaired while it is back.
  fill_others(12);
  world_.machines.start(world_.machine(0));
  world_.run_for(10);
  lose_own_disk();
  world_.run_for(300);
  EXPECT_EQ(status()["state"], "finished");
  EXPECT_EQ(status()["snapshots"], Json({70}));
  EXPECT_EQ(protection(), 3);
}

TEST_F(WeakSaves, KnownIssueAJobWithoutItsWorkersDoesNotTakeASaveThatHasReturned) {
  leave_only_the_old_save_in_mid_replay();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status()["state"], "finished"), "finished");
}

TEST_F(WeakSaves, WhatWasMadeAgainIsKeptWhileItsWorkersAreOnlyOff) {
  leave_only_the_old_save_in_mid_replay();
  lose_own_disk();
  start_others();
  world_.run_for(300);
  EXPECT_EQ(status()["state"], "finished");
  EXPECT_EQ(status()["snapshots"], Json({70}));
  EXPECT_EQ(protection(), 3);
}

TEST_F(WeakSaves, AFallbackThatIsNoSaferHereGivesWayToSavesThatLackRoom) {
  start();
  stop_others();
  await_weak_save(40);
  // The disk has room for a new save only beside one other, and keeps its reserve.
  world_.machine(0).hides_fullness = true;
  world_.machine(0).foreign_bytes = world_.machine(0).info.disk_bytes - (Index{256} << 20) - 1;
  world_.watchers.emplace_back([&](bool /*is_shown*/) {
    world_.machine(0).full_until = world_.store.manifests.size() > 1 ? kForEver : 0;
  });
  for (Index round = 0; round < 5; ++round) await_a_new_save(20);
}

TEST_F(WeakSaves, APausedJobIsPausedAgainOnceItsSaveIsBack) {
  start();
  stop_others();
  await_weak_save(40);
  world_.ask("pause", job_);
  world_.run_until(job_, "paused", 10);
  lose_own_disk();
  start_others();
  world_.run_until([&] { return status()["attempt"] > 1; }, 30);
  world_.run_until(job_, "paused", 60);
  EXPECT_EQ(status()["saved_step"], status()["step"]);
  EXPECT_EQ(protection(), 3);
}

TEST_F(WeakSaves, TheSafeOneIsKeptThoughARepairHasMovedItToTheFewWorkersThatAreUp) {
  start();
  for (Index number = 0; number < 6; ++number) world_.crash(world_.machine(number));
  for (const Index early : {0, 1}) world_.machines.start(world_.machine(early));
  world_.run_for(60);
  for (const Index early : {0, 1}) world_.machines.wipe(world_.machine(early));
  for (Index number = 0; number < 6; ++number) world_.machines.start(world_.machine(number));
  await_a_new_save(150);
}

TEST_F(WeakSaves, AFirstSaveDoesNotCostTheStart) {
  stop_others();
  job_ = world_.submit(small_case(1, kEndless));
  await_weak_save(40);
  lose_own_disk();
  start_others();
  await_a_new_save(60);
}

TEST_F(WeakSaves, OneWhoseMachineReturnsIsTakenUpAgain) {
  start();
  stop_others();
  world_.run_for(200);
  world_.crash(world_.machine(0));
  start_others();
  world_.run_for(60);
  EXPECT_EQ(status()["attempt"], 1) << "it is worth waiting for";
  world_.run_until([&] { return status()["attempt"] > 1; }, 60);
  world_.machines.start(world_.machine(0));
  await_a_new_save(30);
}

TEST_F(WeakSaves, StepsOfSeveralLayoutsAreComputedAgainOnTrial) {
  for (const double spread : {1e-12, 0.1}) {
    World world(6, 1);
    world.machines.spread = spread;
    Case settings = small_case(2, kEndless);
    settings.resources.min_workers = 1;
    const JobId job = world.submit(settings);
    world.run_for(10);
    for (Index number = 1; number < 6; ++number) world.machine(number).full_until = kForEver;
    world.ask("resize", job, {{"workers", 1}});
    world.run_until([&] { return world.status(job)["lineage"] == 2; }, 200);
    world.run_for(10);
    world.machines.wipe(world.machine(0));
    world.machines.start(world.machine(0));
    for (auto& [name, machine] : world.machines.all) machine.full_until = 0;
    const Index shown = world.seen[job].step;
    world.run_for(200);
    if (spread == 0.1) {
      EXPECT_THAT(world.status(job).value("reason", ""), HasSubstr("--new-realisation"));
      world.ask("resume", job, {{"new_realisation", true}});
    }
    world.run_until([&] { return world.seen[job].saved_step > shown + 20; }, 30);
    EXPECT_EQ(world.status(job)["breaks"].size(), spread == 0.1 ? 1 : 0);
  }
}

TEST_F(WeakSaves, NoJobStartsFromAnOlderOneWhileTheLatestIsComputedAgain) {
  start();
  stop_others();
  await_weak_save(40);
  lose_own_disk();
  start_others();
  world_.run_until([&] { return status()["attempt"] > 1; }, 40);
  Case child = small_case(1, 10);
  child.initial.kind = StartKind::job;
  child.initial.job = job_;
  EXPECT_EQ(world_.ask("submit", "", world_.submission(child, "ada").body).status, 503);
}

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
