// Lost saves and output are computed again, bit for bit.
#include "leader/weak_saves.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

TEST_F(WeakSaves, OneThatIsLostIsComputedAgainFromTheSafeOneAndNoOlderIsShown) {
  save_alone();
  lose_own_disk();
  world_.replace_leader(1);
  start_others();
  world_.run_until([&] { return world_.has_leader() && status()["attempt"] > 1; }, 40);
  EXPECT_EQ(world_.ask("hold", job_).status, 503);
  EXPECT_TRUE(world_.ask("hold", job_, {{"case_only", true}}).body.contains("edition"));
  world_.replace_leader(1);
  await_a_new_save(60);
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(status()["lineage"], 1);
  EXPECT_EQ(world_.ask("hold", job_).status, 200);
}

TEST_F(WeakSaves, AFinishedJobGetsItsLastSaveSnapshotsAndRecordsBack) {
  start(with_output(100));
  fill_others(40);
  world_.run_until(job_, "finished", 39);
  ASSERT_EQ(protection(), 0);
  const auto before = results();
  lose_own_disk();
  world_.machines.start(world_.machine(0));
  expect_whole();
  EXPECT_EQ(results(), before);
}

TEST_P(WeakSavesEitherWay, OutputThatIsLostIsComputedAgainThoughTheLastSaveIsSound) {
  start(with_output(600));
  fill_others(30);
  world_.run_for(25);
  lose_copies(DatasetKind::records, Step(100));
  if (GetParam()) world_.ask("pause", job_);
  world_.run_for(100);
  world_.ask("resume", job_);
  expect_whole();
}

TEST_F(WeakSaves, StepsComeBackWithEachOutputAndLayoutThatTheyHad) {
  Case settings = with_output(300, 2);
  start(settings);
  stop_others(2);
  world_.run_for(20);
  stop_others();
  world_.run_until([&] { return saved() > 150; }, 150);
  ASSERT_EQ(status()["lineage"], 2);
  settings.output.probes = {{2, 0, 1}};
  ASSERT_EQ(world_.ask("amend", job_, {{"settings", settings}}).status, 200);
  world_.run_until(job_, "finished", 200);
  const auto before = results();
  const Json lineages = status()["lineages"];
  swap_own_disk_for_others();
  expect_whole();
  EXPECT_EQ(results(), before);
  EXPECT_EQ(status()["lineages"], lineages);
}

TEST_F(WeakSaves, ACancelledJobGetsItsResultsBackAndGoesNoFurther) {
  save_alone(with_output(kEndless));
  world_.run_for(1);
  world_.ask("cancel", job_);
  const auto before = results();
  const Index step = world_.seen[job_].step;
  world_.watchers.emplace_back([&](bool) { ASSERT_EQ(world_.seen[job_].state, "cancelled"); });
  swap_own_disk_for_others();
  expect_whole("cancelled");
  EXPECT_EQ(results(), before);
  EXPECT_EQ(status()["step"], step);
  EXPECT_EQ(world_.ask("resume", job_).status, 400);
}

TEST_F(WeakSaves, ACancelStopsTheMakingOfLostOutputAndLeavesTheLastSaveWithinReach) {
  begin_replay_for_records();
  world_.ask("cancel", job_);
  const Json attempt = status()["attempt"];
  world_.run_for(300);
  EXPECT_EQ(status()["attempt"], attempt);
  EXPECT_EQ(exported().at("save").at("step"), 400);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("`millrace resume`"));
  world_.ask("resume", job_);
  expect_whole("cancelled");
}

TEST_F(WeakSaves, AReplayThatIsHeldUpLeavesTheLastSaveWithinReachForAWhile) {
  begin_replay_for_records();
  world_.ask("pause", job_, {{"at_once", true}});
  world_.run_for(5);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("probes before step 300"));
  for (Index minute = 0; minute < 9; ++minute, world_.run_for(60))
    ASSERT_EQ(exported().at("save").at("step"), 400);
  expect_whole();
}

TEST_P(WeakSavesEitherWay, OneThatReturnsCountsWithAllItsRecordsThoughSomeWereMadeAgain) {
  finish_alone(with_output(400));
  const Json before = exported();
  begin_replay();
  if (GetParam()) world_.ask("cancel", job_);
  world_.replace_leader(1);
  world_.machines.start(world_.machine(0));
  expect_whole(GetParam() ? "cancelled" : "finished");
  EXPECT_EQ(exported().at("save"), before["save"]);
  EXPECT_EQ(exported().at("records"), before["records"]);
}

TEST_P(WeakSavesEitherWay, AJobThatHadConvergedEndsWhereItDid) {
  finish_alone(converging_at_400());
  begin_replay();
  if (GetParam()) world_.machines.start(world_.machine(0));
  expect_whole();
  EXPECT_EQ(status()["step"], 400);
}

TEST_F(WeakSaves, AJobThatHadShownItsConvergedStepWithoutSavingItEndsThere) {
  save_alone(converging_at_400());
  world_.run_until([&] { return saved() == 390; }, 200);
  world_.machine(0).full_until = kForEver;
  world_.run_until([&] { return world_.seen[job_].step == 400; }, 10);
  swap_own_disk_for_others();
  expect_whole();
  EXPECT_EQ(status()["step"], 400);
}

TEST_F(WeakSaves, AJobThatHadConvergedCanBeExtendedWhileItIsComputedAgain) {
  finish_alone(converging_at_400());
  begin_replay();
  world_.ask("extend", job_, {{"steps", 500}});
  expect_whole();
  EXPECT_EQ(status()["step"], 500);
}

TEST_F(WeakSaves, AReplayWaitsForBusyWorkersRatherThanGiveOtherBits) {
  world_.machines.spread = 1e-12;
  const Case settings = with_output(200, 2);
  // Each machine has the memory for only one pencil.
  const Index need = estimate(settings, *choose_layout(settings, 2, {}), {}).memory_bytes;
  for (auto& [name, machine] : world_.machines.all) machine.info.memory_bytes = need * 3 / 2;
  start(settings);
  stop_others(2);
  world_.run_until(job_, "finished", 100);
  const auto before = results();
  lose_copies(DatasetKind::records, Step(100));
  start_others(2);
  world_.run_for(2);
  JobId rival;
  for (Index number = 0; number < 5; ++number) rival = world_.submit(small_case(1, 1000));
  world_.run_until(rival, "finished", 400);
  world_.run_for(300);
  expect_whole();
  EXPECT_EQ(results(), before);
}

TEST_F(WeakSaves, AReplayThatGetsNoWorkersLeavesTheLastSaveWithinReach) {
  finish_and_lose_records(200, Step(100));
  world_.run_for(2);
  for (Index number = 0; number < 6; ++number) world_.submit(small_case(1, kEndless));
  world_.ask("extend", job_, {{"steps", 300}});
  world_.run_for(100);
  EXPECT_EQ(exported().at("save").at("step"), 200);
}

TEST_F(WeakSaves, AJobWithoutItsWorkersTakesASaveThatHasReturnedAndKeepsWhatTheyMade) {
  finish_alone(with_output(400));
  begin_replay();
  stop_others();
  world_.machines.start(world_.machine(0));
  world_.run_for(30);
  EXPECT_EQ(status()["state"], "finished");
  EXPECT_EQ(exported().at("save").at("step"), 400);
  swap_own_disk_for_others();
  expect_whole();
  EXPECT_GT(status()["history"].back()["from_step"], 70);
}

TEST_P(WeakSavesEitherWay, APausedJobOutwaitsABusyClusterAndItsReasonStaysTrue) {
  const bool loses_save = GetParam();
  save_alone(with_output(kEndless));
  pause();
  const auto before = results();
  lose_copies(DatasetKind::records, Step(70));
  if (loses_save) world_.crash(world_.machine(0));
  start_others();
  world_.run_for(3);
  std::vector<JobId> rivals;
  for (Index number = 0; number < 6; ++number)
    rivals.push_back(world_.submit(small_case(1, kEndless)));
  world_.run_for(100);
  if (!loses_save) {
    EXPECT_EQ(status()["reason"], "paused on request");
  }
  for (const JobId& rival : rivals) world_.ask("cancel", rival);
  world_.run_for(700);
  EXPECT_EQ(status()["state"], "paused");
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(results(), before);
}

TEST_F(WeakSaves, AReplayFromTheStartNeedsRoomOnlyForItsSaves) {
  stop_others();
  Case settings = small_case(1, 10'000);
  settings.output.snapshot_interval = 10;
  const Index save = estimate(settings, *choose_layout(settings, 1, {}), {}).save_disk_bytes;
  job_ = world_.submit(settings);
  await_weak_save(40);
  world_.ask("cancel", job_);
  lose_own_disk();
  for (auto& [name, machine] : world_.machines.all) leave_room(machine, 3 * save);
  start_others();
  world_.run_for(200);
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(world_.ask("hold", job_).status, 200);
}

TEST_F(WeakSaves, APausedJobIsPausedAgainOnceItsSaveIsBack) {
  save_alone();
  pause();
  swap_own_disk_for_others();
  world_.run_until([&] { return status()["attempt"] > 1; }, 30);
  world_.run_until(job_, "paused", 60);
  EXPECT_EQ(status()["saved_step"], status()["step"]);
  EXPECT_EQ(protection(), 3);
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

TEST_F(WeakSaves, APausedJobWhoseSolversKeepCrashingGivesItsReplayUpAndStaysPaused) {
  save_alone();
  pause();
  for (auto& [name, machine] : world_.machines.all) machine.crashes_solvers = true;
  swap_own_disk_for_others();
  world_.run_for(300);
  EXPECT_EQ(status()["attempt"], 4);
  EXPECT_EQ(status()["state"], "paused");
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("when the job is resumed"));
}

TEST_P(WeakSavesEitherWay, APausedJobSaysThatItsReplayLacksRoomAndMakesItOnceThereIsSome) {
  save_alone();
  pause();
  for (Index number = 1; number < 6; ++number) {
    if (GetParam())
      leave_room(world_.machine(number), -world_.machine(number).info.disk_bytes);
    else
      world_.machine(number).full_until = kForEver;
  }
  swap_own_disk_for_others();
  world_.run_for(15);
  ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  world_.run_for(200);
  EXPECT_EQ(status()["state"], "paused");
  EXPECT_THAT(status().value("reason", ""), HasSubstr("waiting for room"));
  for (auto& [name, machine] : world_.machines.all) machine.full_until = machine.foreign_bytes = 0;
  world_.run_for(400);
  EXPECT_EQ(status()["reason"], "paused on request");
  EXPECT_EQ(protection(), 3);
}

TEST_P(WeakSavesEitherWay, TheReplayOfAPausedJobOutlastsARestartOfAllWorkersUnlessItIsStopped) {
  const bool is_stopped = GetParam();
  start();
  stop_others();
  world_.run_for(100);
  pause();
  swap_own_disk_for_others();
  // They go one by one, and each of the first three costs it an attempt.
  for (Index loss = 0; loss < 3; ++loss) {
    world_.run_until([&] { return !status()["nodes"].empty(); }, 150);
    Machine& member = world_.machines.all.at(status()["nodes"][0]);
    world_.crash(member);
    await_replay();
    world_.machines.start(member);
  }
  stop_others();
  world_.run_for(60);
  EXPECT_THAT(status().value("reason", ""), HasSubstr("more of these machines return"));
  EXPECT_GT(status().value("unsaved_steps", 0), 0);
  if (is_stopped) world_.ask("pause", job_, {{"at_once", true}});
  world_.replace_leader(1);
  start_others();
  world_.run_for(400);
  EXPECT_EQ(status()["state"], "paused");
  EXPECT_EQ(status()["waits"], false);
  EXPECT_EQ(world_.ask("hold", job_).status, is_stopped ? 503 : 200);
  if (is_stopped) world_.ask("pause", job_);
  world_.run_for(400);
  EXPECT_EQ(protection(), 3);
}

}  // namespace
}  // namespace millrace::model
