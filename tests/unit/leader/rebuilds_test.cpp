// Lost saves and output are computed again, bit for bit, while the record of their job stays as it
// is.
#include "leader/failing_repairs.hpp"
#include "leader/weak_saves.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

TEST_F(WeakSaves, OneThatIsLostIsComputedAgainFromTheSafeOneAndNoOlderIsShown) {
  save_alone();
  lose_own_disk();
  world_.replace_leader(1);
  start_others();
  await_rebuild();
  world_.run_for(1);
  EXPECT_EQ(status()["state"], "paused");
  EXPECT_THAT(status().value("reason", ""), HasSubstr("meanwhile it is computed again"));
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
  const Json held = exported();
  world_.watchers.emplace_back([&](bool) { ASSERT_EQ(world_.seen[job_].state, "finished"); });
  lose_own_disk();
  world_.machines.start(world_.machine(0));
  expect_whole();
  EXPECT_EQ(results(), before);
  for (const char* key : {"save", "snapshots", "records"}) EXPECT_EQ(exported().at(key), held[key]);
  EXPECT_EQ(status()["attempt"], 1);
}

TEST_F(WeakSaves, ARebuildIsNoJobToUsersButItsWorkersAndEventsAreShownAsTheJobs) {
  finish_alone(small_case(1, 400));
  begin_rebuild();
  const JobId rebuild = world_.store.rebuilds.begin()->first;
  EXPECT_EQ(world_.leader().queue().size(), 1);
  EXPECT_FALSE(world_.leader().status(rebuild));
  EXPECT_EQ(world_.ask("cancel", rebuild).status, 404);
  EXPECT_TRUE(world_.store.logs[rebuild].empty());
  const Json workers = world_.leader().workers();
  EXPECT_EQ(std::ranges::count_if(workers, [&](auto& each) { return each["job"] == job_; }), 1);
  EXPECT_THAT(warnings(), HasSubstr("has reached step"));
  EXPECT_THAT(world_.leader().logs(job_)->dump(), HasSubstr("rebuild: attempt 1 starts"));
  world_.run_for(200);
  for (auto event = world_.leader().next_announcement(); event;
       event = world_.leader().next_announcement()) {
    EXPECT_EQ(event->job, job_);
    world_.ask("announced", event->job, event->number);
  }
}

TEST_F(WeakSaves, ARebuildGoesOnFromItsOwnCheckpointAfterLossesAndUnderANewLeader) {
  finish_alone(small_case(1, 400));
  begin_rebuild();
  world_.replace_leader(1);
  world_.run_for(10);
  EXPECT_EQ(rebuild_attempts(), 1);
  for (auto& [name, machine] : world_.machines.all)
    if (!machine.solvers.empty()) world_.crash(machine);
  await_rebuild();
  EXPECT_GT(progress_of(world_.store, world_.store.rebuilds.begin()->first)->saved(), Step(100));
  world_.run_until([&] { return protection() == 3; }, 100);
}

TEST_F(WeakSaves, AWrongBitInARebuildCostsOnlyTime) {
  finish_alone(small_case(1, 400));
  const auto before = results();
  begin_rebuild();
  for (auto& [name, machine] : world_.machines.all) machine.flips_a_bit = !machine.solvers.empty();
  world_.run_for(400);
  EXPECT_EQ(world_.store.rebuilds.size(), 2);
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(results(), before);
}

TEST_F(WeakSaves, StepsThatWereAcceptedOnTrialComeBackWithTheSizesThatTheyWereGiven) {
  world_.machines.spread = 1e-12;
  save_alone(small_case(1, kEndless, 50));
  world_.run_until([&] { return world_.seen[job_].step == saved() + 20; }, 60);
  give_others_a_new_build();
  world_.machine(0).info.build = "b";
  world_.machines.start(world_.machine(0));
  world_.run_until([&] { return status()["lineage"] == 2; }, 60);
  await_a_new_save(60);
  pause();
  const Bytes& record = world_.store.state.files.at(std::string(leader::kAttemptPrefix) + job_);
  EXPECT_FALSE(leader::unpack<leader::AttemptRecord>(record).recipes.at(1).sizes.packed.empty());
  const auto before = results();
  world_.machine(1).info.build = "a";
  swap_own_disk_for_others();
  world_.run_for(300);
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(results(), before);
}

TEST_F(WeakSaves, AnExportIsToldToWaitFromTheLossOfOutputUntilThatIsBack) {
  finish_and_lose_records(200, Step(100));
  world_.run_until([&] { return warnings().find("cannot be made whole") != std::string::npos; },
                   30);
  while (protection() < 0) {
    const Reply reply = world_.ask("hold", job_);
    ASSERT_TRUE(reply.status == 503 || protection() >= 0) << world_.now;
    ASSERT_LT(world_.now, 300);
  }
  expect_whole();
}

TEST_F(WeakSaves, APauseWaitsForTheRebuildAndThenSavesTheStepsThatWereShown) {
  save_alone();
  world_.run_until([&] { return world_.seen[job_].step == saved() + 5; }, 10);
  swap_own_disk_for_others();
  await_rebuild();
  world_.ask("pause", job_);
  world_.run_until([&] { return status()["pausing"] == false; }, 100);
  EXPECT_EQ(status()["state"], "paused");
  EXPECT_EQ(status()["saved_step"], status()["step"]);
}

TEST_F(WeakSaves, AJobRunsOnWhileItsLostOutputIsMadeAgain) {
  save_alone(with_output(kEndless));
  lose_copies(DatasetKind::records, Step(70));
  start_others();
  world_.run_until([&] { return rebuild_attempts() > 0 && protection() == 3; }, 200);
  EXPECT_EQ(status()["attempt"], 1);
  EXPECT_EQ(status()["state"], "running");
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

TEST_F(WeakSaves, AJobThatBlewUpGetsItsResultsBackAndStaysFailed) {
  world_.machines.blow_up_at = Step(108);
  start(with_output(kEndless));
  stop_others();
  world_.run_until(job_, "failed", 100);
  ASSERT_EQ(protection(), 0);
  const Json before = status();
  const auto made = results();
  swap_own_disk_for_others();
  world_.run_until([&] { return rebuild_attempts() > 0 && protection() == 3; }, 200);
  world_.run_until([&] { return !has_rebuild(); }, 5);
  EXPECT_EQ(results(), made);
  for (const char* key : {"state", "step", "saved_step", "snapshots", "attempt"})
    EXPECT_EQ(status()[key], before[key]) << key;
}

TEST_P(WeakSavesEitherWay, ARebuildEndsWhenWhatItMakesIsGivenUp) {
  begin_rebuild_for_records();
  Step step(400);  // at which the lost records end
  for (const DatasetId& id : world_.store.kept)
    if (id.step >= Step(300)) step = std::min(step, id.step);
  const Reply reply =
      GetParam() ? world_.ask("delete", job_) : world_.ask("forget", job_, {{"records_to", step}});
  ASSERT_EQ(reply.status, 200);
  world_.run_until([&] { return !has_rebuild(); }, 10);
  world_.run_for(70);
  for (const auto& [name, machine] : world_.machines.all) {
    EXPECT_TRUE(machine.solvers.empty());
    for (const CopyId& copy : machine.disk) EXPECT_TRUE(!GetParam() && copy.dataset.job == job_);
  }
}

TEST_P(WeakSavesEitherWay, OneThatReturnsCountsWithAllItsRecordsThoughSomeWereMadeAgain) {
  finish_alone(with_output(400));
  const Json before = exported();
  begin_rebuild();
  if (GetParam()) world_.replace_leader(1);
  world_.machines.start(world_.machine(0));
  expect_whole();
  EXPECT_EQ(exported().at("save"), before["save"]);
  EXPECT_EQ(exported().at("records"), before["records"]);
}

TEST_P(WeakSavesEitherWay, AJobThatHadConvergedEndsWhereItDid) {
  finish_alone(converging_at_400());
  begin_rebuild();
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
  begin_rebuild();
  world_.ask("extend", job_, {{"steps", 500}});
  expect_whole();
  EXPECT_EQ(status()["step"], 500);
}

TEST_F(WeakSaves, ARebuildWaitsForBusyWorkersRatherThanGiveOtherBits) {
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

TEST_F(WeakSaves, ARebuildThatGetsNoWorkersLeavesTheLastSaveWithinReach) {
  finish_and_lose_records(200, Step(100));
  world_.run_for(2);
  for (Index number = 0; number < 6; ++number) world_.submit(small_case(1, kEndless));
  world_.ask("extend", job_, {{"steps", 300}});
  world_.run_for(100);
  EXPECT_EQ(exported().at("save").at("step"), 200);
}

TEST_F(WeakSaves, AJobWithoutItsWorkersTakesASaveThatHasReturnedAndKeepsWhatTheyMade) {
  finish_alone(with_output(400));
  begin_rebuild();
  stop_others();
  world_.machines.start(world_.machine(0));
  world_.run_for(30);
  EXPECT_EQ(status()["state"], "finished");
  EXPECT_EQ(exported().at("save").at("step"), 400);
  swap_own_disk_for_others();
  expect_whole();
  EXPECT_EQ(std::ranges::count_if(world_.notes,
                                  [](const std::string& note) {
                                    return note.find("starts from step 20 ") != std::string::npos;
                                  }),
            1);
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

TEST_F(WeakSaves, ARebuildFromTheStartNeedsRoomOnlyForItsSaves) {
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

TEST_F(WeakSaves, APausedJobStaysPausedAndGetsItsSaveBack) {
  save_alone();
  pause();
  swap_own_disk_for_others();
  world_.watchers.emplace_back([&](bool) { ASSERT_EQ(world_.seen[job_].state, "paused"); });
  await_rebuild();
  world_.run_until([&] { return protection() == 3; }, 60);
  EXPECT_EQ(status()["saved_step"], status()["step"]);
}

TEST_F(WeakSaves, OneWhoseMachineReturnsIsTakenUpAgain) {
  start();
  stop_others();
  world_.run_for(200);
  world_.crash(world_.machine(0));
  start_others();
  world_.run_for(60);
  EXPECT_EQ(rebuild_attempts(), 0) << "it is worth waiting for";
  world_.run_until([&] { return rebuild_attempts() > 0; }, 60);
  world_.machines.start(world_.machine(0));
  await_a_new_save(30);
  EXPECT_FALSE(has_rebuild());
}

TEST_F(WeakSaves, RebuildsWhoseSolversKeepCrashingAreGivenUpUntilTheJobIsResumed) {
  save_alone();
  pause();
  for (auto& [name, machine] : world_.machines.all) machine.crashes_solvers = true;
  swap_own_disk_for_others();
  world_.run_for(900);
  EXPECT_EQ(rebuild_attempts(), 3 * 8);
  EXPECT_FALSE(has_rebuild());
  EXPECT_EQ(status()["state"], "paused");
  EXPECT_THAT(warnings(), HasSubstr("`millrace resume 1` tries again"));
  for (auto& [name, machine] : world_.machines.all) machine.crashes_solvers = false;
  world_.ask("resume", job_);
  await_a_new_save(100);
}

TEST_P(WeakSavesEitherWay, APausedJobSaysThatItsRebuildLacksRoomAndMakesItOnceThereIsSome) {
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
  EXPECT_THAT(warnings(),
              testing::ContainsRegex("waiting for (room|machines with the memory and disk)"));
  for (auto& [name, machine] : world_.machines.all) machine.full_until = machine.foreign_bytes = 0;
  world_.run_for(400);
  EXPECT_EQ(status()["reason"], "paused on request");
  EXPECT_EQ(protection(), 3);
}

TEST_F(WeakSaves, ARebuildThatWaitsForWorkersFollowsAResizeOfItsJob) {
  Case settings = small_case(3, kEndless);
  settings.resources.min_workers = 3;
  start(settings);
  stop_others(3);
  world_.run_for(30);
  for (const Index number : {0, 1, 2}) world_.crash(world_.machine(number));
  start_others(3);
  world_.run_for(5);
  world_.ask("drain", "w0005");
  world_.run_for(60);
  ASSERT_TRUE(has_rebuild());
  ASSERT_EQ(rebuild_attempts(), 0);
  ASSERT_EQ(world_.ask("resize", job_, {{"workers", 2}, {"min_workers", 2}}).status, 200);
  await_a_new_save(150);
}

TEST_P(WeakSavesEitherWay, AJobThatStartsBetweenALossAndItsRebuildMakesWayForThat) {
  save_alone();
  if (GetParam()) pause();
  for (auto& [name, machine] : world_.machines.all) world_.crash(machine);
  world_.machines.wipe(world_.machine(0));
  start_others(0);
  world_.run_for(2);
  Case settings = small_case(6, kEndless);
  settings.resources.min_workers = 6;
  const JobId later = world_.submit(settings, "bo");
  world_.run_until(later, "running", 10);
  world_.replace_leader(1);
  await_rebuild();
  world_.run_until([&] { return protection() == 3; }, 100);
  if (GetParam())
    world_.run_until(later, "running", 30);
  else
    await_a_new_save(60);
}

TEST_F(WeakSaves, AJobThatIsExtendedWhileItsLastSaveIsLostGoesOnOnceThatIsBack) {
  finish_alone(small_case(1, 100));
  swap_own_build_for_a_new_one();
  world_.run_until(job_, "paused", 300);
  ASSERT_EQ(world_.ask("extend", job_, {{"steps", 120}}).status, 200);
  world_.machines.start(world_.machine(0));
  world_.run_until([&] { return saved() == 120; }, 60);
}

TEST_F(WeakSaves, ARebuildThatOnlyWaitsItsTurnAdvisesNoBranch) {
  save_alone();
  pause();
  fail_repairs(world_, progress_of(world_.store, job_)->save);
  start_others();
  world_.run_for(5);
  Case settings = small_case(6, kEndless);
  settings.resources.min_workers = 5;
  world_.run_until(world_.submit(settings, "bo"), "running", 30);
  lose_own_disk();
  world_.run_for(60);
  EXPECT_THAT(warnings(), HasSubstr("which has no workers now"));
  EXPECT_THAT(warnings(), testing::Not(HasSubstr("to branch")));
}

TEST_F(WeakSaves, APauseHoldsNoWorkerBackFromTheRebuildThatItWaitsFor) {
  save_alone();
  world_.run_until([&] { return world_.seen[job_].step > saved() + 3; }, 10);
  swap_own_disk_for_others();
  world_.run_for(12);
  ASSERT_EQ(rebuild_attempts(), 0);
  for (Index number = 2; number < 6; ++number)
    world_.ask("drain", world_.machine(number).info.name);
  world_.ask("pause", job_);
  world_.run_until([&] { return saved() == world_.seen[job_].step; }, 150);
}

TEST_F(WeakSaves, ARebuildBesideItsJobHoldsUpNoHeadAndStartsOnTheJobsMinimum) {
  world_.machines.add("other");
  for (Index number = 0; number < 6; ++number) world_.machine(number).info.rack = "own";
  world_.run_for(5);
  world_.crash(world_.machine(6));
  Case settings = with_output(kEndless, 4);
  settings.resources.min_workers = 4;
  start(settings);
  world_.run_until([&] { return saved() > 80; }, 60);
  lose_copies(DatasetKind::save, Step(70));
  world_.run_until([&] { return has_rebuild(); }, 200);
  const JobId first = world_.submit(small_case(1, kEndless));
  world_.run_until(first, "running", 10);
  const JobId head = world_.submit(small_case(2, kEndless));
  world_.run_until(world_.submit(small_case(1, kEndless)), "running", 10);
  world_.ask("cancel", first);
  world_.run_until(head, "running", 20);

  world_.ask("cancel", head);
  world_.ask("resize", job_, {{"workers", 4}, {"min_workers", 2}});
  await_rebuild();
}

TEST_F(WeakSaves, AParentCannotBeDeletedWhileItsBranchReliesOnItsFallback) {
  finish_alone(small_case(1, 100));
  const JobId parent = turn_to_branch(small_case(1, 10));
  world_.run_until(job_, "finished", 60);
  ASSERT_EQ(world_.ask("delete", parent).status, 400);
  start_others();
  world_.run_for(30);
  EXPECT_EQ(world_.ask("delete", parent).status, 200);
}

TEST_F(WeakSaves, StatusWarnsOfAFirstSaveThatIsWeak) {
  world_.run_for(5);
  stop_others();
  job_ = world_.submit(small_case(1, 10));
  world_.run_until(job_, "finished", 60);
  EXPECT_THAT(warnings(), HasSubstr("not all fully protected, so its start is kept"));
}

TEST_F(WeakSaves, ARebuildOutlastsLossesAndARestartOfAllWorkers) {
  start();
  stop_others();
  world_.run_for(100);
  pause();
  swap_own_disk_for_others();
  await_rebuild();
  for (Index loss = 0; loss < 3; ++loss) {
    world_.run_for(2);
    Machine& member = std::ranges::find_if(world_.machines.all, [](const auto& entry) {
                        return !entry.second.solvers.empty();
                      })->second;
    world_.crash(member);
    await_rebuild();
    world_.machines.start(member);
  }
  stop_others();
  world_.run_for(60);
  EXPECT_THAT(warnings(), HasSubstr("cannot be made whole"));
  world_.replace_leader(1);
  start_others();
  world_.run_for(400);
  EXPECT_EQ(status()["state"], "paused");
  EXPECT_EQ(status()["waits"], false);
  EXPECT_EQ(world_.ask("hold", job_).status, 200);
  EXPECT_EQ(protection(), 3);
}

}  // namespace
}  // namespace millrace::model
