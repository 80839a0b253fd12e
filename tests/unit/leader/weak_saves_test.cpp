// What a job keeps while its saves are weak, and for how long.
#include "leader/weak_saves.hpp"

#include "cluster/leader/data/datasets.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

INSTANTIATE_TEST_SUITE_P(Both, WeakSavesEitherWay, testing::Bool());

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

TEST_F(WeakSaves, AWorkerWhoseSaveHasAFallbackCanBeRemoved) {
  save_alone();
  world_.ask("cancel", job_);
  swap_own_disk_for_others();
  world_.run_for(30);
  EXPECT_EQ(world_.ask("remove", "w0000").status, 200);
}

TEST_P(WeakSavesEitherWay, ALostSnapshotIsMadeAgainThoughTheJobIsCancelledOrItsWorkersStop) {
  save_alone(with_output(GetParam() ? kEndless : 600));
  world_.run_for(150);
  lose_copies(DatasetKind::save, Step(70));
  start_others();
  world_.run_until([&] { return rebuild_attempts() > 0; }, 300);
  if (GetParam()) {
    world_.ask("cancel", job_);
  } else {
    stop_others();
    world_.run_for(20);
    start_others();
  }
  expect_whole(GetParam() ? "cancelled" : "finished");
}

TEST_F(WeakSaves, AWorkerThatReturnsForAMomentCostsNothingThatWasMadeAgain) {
  finish_alone(with_output(400));
  begin_rebuild();
  // Nothing of it can be repaired while it is back.
  fill_others(12);
  world_.machines.start(world_.machine(0));
  world_.run_for(10);
  lose_own_disk();
  expect_whole();
}

TEST_F(WeakSaves, OutputThatWasMadeAgainAsWeaklyDoesNotCostTheOld) {
  start(with_output(200));
  stop_others(2);
  world_.run_until(job_, "finished", 100);
  // A third worker makes it all again by itself, and is then lost with the fallback.
  for (const Index number : {0, 1}) world_.crash(world_.machine(number));
  for (const Index number : {2, 3, 4}) world_.machines.start(world_.machine(number));
  await_rebuild();
  world_.run_for(1);
  for (const Index number : {3, 4}) world_.crash(world_.machine(number));
  world_.run_for(200);
  for (Index number = 2; number < 6; ++number) world_.machines.wipe(world_.machine(number));
  lose_copies(DatasetKind::save, Step(20));
  start_others(0);
  expect_whole();
}

TEST_F(WeakSaves, ABreakCostsNoFallbackAndAReplayOverItRecordsEachStepOnce) {
  save_alone(with_output(kEndless));
  // It shows steps with a flipped bit, which it cannot compute again.
  world_.run_until([&] { return world_.seen[job_].step == saved() + 3; }, 10);
  world_.machine(0).flips_a_bit = true;
  world_.run_for(0.75);
  world_.machines.start(world_.machine(0));
  world_.run_until([&] { return !status()["breaks"].empty(); }, 30);
  await_weak_save(40);
  pause();
  const auto before = results();
  swap_own_disk_for_others();
  world_.run_for(200);
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(status()["breaks"].size(), 1);
  EXPECT_EQ(results(), before);
}

TEST_F(WeakSaves, AFallbackGivesWayToSavesThatLackRoomButStaysOnTheWorkersThatAreDown) {
  start();
  const DatasetId first{job_, Attempt(1), Step(20)};
  stop_others();
  await_weak_save(40);
  // The disk has room for a new save only beside one other, and keeps its reserve.
  Machine& own = world_.machine(0);
  own.hides_fullness = true;
  own.foreign_bytes = own.info.disk_bytes - (Index{256} << 20) - 1;
  world_.watchers.emplace_back([&own, first](bool /*is_shown*/) {
    own.full_until = own.disk.contains({first, Rank(0)}) ? kForEver : 0;
  });
  for (Index round = 0; round < 5; ++round) await_a_new_save(20);
  EXPECT_FALSE(own.disk.contains({first, Rank(0)}));
  EXPECT_EQ(world_.leader().workers()[0]["damaged"], 0);
  swap_own_disk_for_others();
  await_a_new_save(200);
}

// Who of that rack returns while the disks are still full.
enum class Early { nobody, one_with_room, one_without };
class RackIsOff : public testing::TestWithParam<Early> {};
INSTANTIATE_TEST_SUITE_P(Each, RackIsOff,
                         testing::Values(Early::nobody, Early::one_with_room, Early::one_without));

TEST_P(RackIsOff, AFallbackThatWasRepairedWithoutItStaysThereThoughSavesLackRoom) {
  World world(8, 1, 2);
  Case settings = small_case(2, kEndless);
  settings.resources.min_workers = 2;
  const JobId job = world.submit(settings);
  world.run_until([&] { return world.seen[job].saved_step >= 20; }, 30);
  const auto in_rack = [&](Index rack, const auto& act) {
    for (Index number = rack; number < 8; number += 2) act(world.machine(number));
  };
  in_rack(1, [&](Machine& machine) { world.crash(machine); });
  world.run_for(60);
  const DatasetId safe = progress_of(world.store, job)->fallbacks.at(0).save.value();
  ASSERT_FALSE(leader::has_copy(*world.store.manifest(safe), "w0001"));

  in_rack(0, [](Machine& machine) {
    leave_room(machine, 0);
    machine.hides_fullness = true;
    machine.full_until = kForEver;
  });
  world.run_for(700);
  in_rack(0, [&](Machine& machine) {
    EXPECT_EQ(std::ranges::count(machine.disk, safe, &CopyId::dataset), 0);
  });
  if (GetParam() != Early::nobody) {
    if (GetParam() == Early::one_without) leave_room(world.machine(1), 0);
    // It takes nothing yet, so the last save stays as weak.
    world.machine(1).hides_fullness = true;
    world.machine(1).full_until = world.now + 700;
    world.machines.start(world.machine(1));
    world.run_for(700);
    EXPECT_GT(std::ranges::count(world.machine(1).disk, safe, &CopyId::dataset), 0);
    world.machine(1).foreign_bytes = 0;
  }
  in_rack(0, [&](Machine& machine) {
    world.crash(machine);
    world.machines.wipe(machine);
    machine.full_until = 0;
    machine.foreign_bytes = 0;
  });
  for (auto& [name, machine] : world.machines.all) world.machines.start(machine);
  const Index later = world.seen[job].step + 20;
  world.run_until([&] { return world.seen[job].saved_step > later; }, 2000);
}

TEST_P(WeakSavesEitherWay, LostOutputIsWorthTenMinutesOfWaitingForRoomForAThirdSave) {
  const bool gets_room = GetParam();
  finish_and_lose_records(60, Step(50));
  world_.run_for(20);
  const double cramped_until = gets_room ? world_.now + 500 : kForEver;
  world_.watchers.emplace_back([&, cramped_until](bool /*is_shown*/) {
    const bool has_two = !progress_of(world_.store, job_)->fallbacks.empty();
    for (auto& [name, machine] : world_.machines.all)
      leave_room(machine, has_two && world_.now < cramped_until ? 0 : machine.info.disk_bytes / 2);
  });
  world_.run_for(3);
  world_.ask("extend", job_, {{"steps", 100}});
  world_.run_until(job_, "finished", 800);
  if (gets_room) return expect_whole();
  EXPECT_EQ(saved(), 100);
  EXPECT_EQ(protection(), -1) << "the probes are still lost, and that is shown";
}

TEST_F(WeakSaves, AFinishedJobKeepsTheWayToLostOutputHoweverLongItLacksRoom) {
  finish_and_lose_records(100, Step(50));
  world_.run_for(20);
  for (auto& [name, machine] : world_.machines.all) leave_room(machine, 0);
  world_.run_for(2000);
  for (auto& [name, machine] : world_.machines.all) machine.foreign_bytes = 0;
  world_.run_for(400);
  expect_whole();
}

TEST_F(WeakSaves, TheSafeOneServesAfterAMillionStepsWhoseRowsTheLeaderNoLongerHolds) {
  start(small_case(1, 20));
  world_.run_until(job_, "finished", 10);
  stop_others();
  world_.machines.seconds_per_cell /= 2000;
  ASSERT_EQ(world_.ask("amend", job_, {{"settings", small_case(1, 1'000'100, 100'000)}}).status,
            200);
  world_.run_until(job_, "finished", 1000);
  world_.run_for(5);
  const auto before = results();
  EXPECT_TRUE(world_.store.state.unsaved_rows[job_].empty());
  lose_own_disk();
  world_.replace_leader(1);
  start_others();
  world_.run_until([&] { return rebuild_attempts() > 0 && protection() == 3 && !has_rebuild(); },
                   300);
  EXPECT_EQ(results(), before);
  EXPECT_EQ(status()["breaks"], Json::array());
}

TEST_F(WeakSaves, AJobThatIsAmendedWithoutEndHasABoundedRecordAndKeepsTheSafeOne) {
  Case settings = with_output(kEndless);
  save_alone(settings);
  for (Index number = 0; number < 215; ++number) {
    settings.output.probes = {{1 + static_cast<double>(number % 2), 0, 1}};
    ASSERT_EQ(world_.ask("amend", job_, {{"settings", settings}}).status, 200);
    world_.run_for(2);
  }
  const Bytes& record = world_.store.state.files.at(std::string(leader::kAttemptPrefix) + job_);
  EXPECT_LT(leader::unpack<leader::AttemptRecord>(record).recipes.size(), 205);
  swap_own_disk_for_others();
  world_.run_for(30);
  EXPECT_EQ(status()["state"], "paused");
  expect_offer_of_branch(20);
}

TEST(Room, WhatAWorkerHoldsOfAJobsLastSaveCountsThoughItHadNoRank) {
  World world(4, 1);
  Case settings = small_case(4, 20);
  settings.resources.min_workers = 2;
  const Index save = estimate(settings, *choose_layout(settings, 4, {}), {}).save_disk_bytes;
  world.crash(world.machine(3));
  world.run_for(20);
  const JobId job = world.submit(settings);
  world.run_until(job, "finished", 60);
  world.machines.start(world.machine(3));
  world.run_until([&] { return world.status(job)["protection"]["workers"] == 3; }, 100);
  for (auto& [name, machine] : world.machines.all) {
    leave_room(machine, 2 * save - 1);
    machine.stored_bytes = save;
  }
  world.run_for(5);
  ASSERT_EQ(world.ask("extend", job, {{"steps", 40}}).status, 200);
  world.run_until(job, "finished", 60);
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

TEST_F(WeakSaves, TheSafeOneOutlastsAShutdownOfOverAWeekAfterWhichOneWorkerIsEarly) {
  start();
  stop_others(0);
  world_.run_for(15);
  world_.clock_offset += 8 * 24 * 3600;
  world_.replace_leader(1);
  world_.run_for(5);
  world_.machines.start(world_.machine(0));
  await_weak_save(200);
  swap_own_disk_for_others();
  await_a_new_save(200);
  EXPECT_EQ(protection(), 3);
}

TEST_F(WeakSaves, AFirstSaveDoesNotCostTheStart) {
  stop_others();
  job_ = world_.submit(small_case(1, kEndless));
  await_weak_save(40);
  swap_own_disk_for_others();
  await_a_new_save(60);
}

TEST_F(WeakSaves, RecordsThatAreSafeDoNotHideThatTheirShardIsRefused) {
  start(with_output(kEndless));
  world_.machine(0).takes_only_records = true;
  world_.run_for(20);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("cannot store on w0000: the disk is full"));
}

TEST_F(WeakSaves, TheMachineOfOneIsAwaitedThoughOutputHasBeenMissedForLonger) {
  finish_alone(with_output(100));
  lose_copies(DatasetKind::records, Step(80));
  world_.run_until([&] { return protection() < 0; }, 60);
  world_.machine(0).isolated_until = kForEver;
  start_others();
  world_.run_for(20);
  world_.crash(world_.machine(0));
  EXPECT_GE(world_.run_until([&] { return has_rebuild(); }, 60), 15);
}

TEST_F(WeakSaves, TheWaitForOneFollowsThePaceOfItsStepsAndNotThatOfASlowStartSince) {
  save_alone();
  world_.run_until([&] { return saved() > 400; }, 200);
  const double due = 0.5 * 400 * status()["seconds_per_step"].get<double>();
  pause();
  world_.machine(0).speed = 0.25;
  world_.ask("resume", job_);
  world_.run_until([&] { return world_.seen[job_].step > saved() + 2; }, 30);
  world_.crash(world_.machine(0));
  start_others();
  EXPECT_NEAR(world_.run_until([&] { return has_rebuild(); }, 600), due, 5);
}

TEST_F(WeakSaves, VainTriesToReadOneDoNotPutOffItsRebuild) {
  start();
  stop_others(2);
  world_.run_until([&] { return saved() > 600; }, 200);
  world_.crash(world_.machine(1));
  world_.longest_commit_seconds = world_.longest_message_seconds = 1;
  world_.machines.wipe(world_.machine(0));
  world_.machines.start(world_.machine(0));
  start_others(2);
  world_.run_for(100);
  EXPECT_TRUE(has_rebuild());
}

TEST_P(WeakSavesEitherWay, ANeededOneCommitsIfOnlyItsOwnShardsFitAndTheSafeOneIsKept) {
  const bool pauses = GetParam();
  start(small_case(1, pauses ? kEndless : 60));
  for (auto& [name, machine] : world_.machines.all) {
    leave_room(machine, 0);
    machine.takes_only_records = name != "w0000";
  }
  const DatasetId safe = *progress_of(world_.store, job_)->save;
  if (pauses) world_.ask("pause", job_);
  world_.run_until(job_, pauses ? "paused" : "finished", 40);
  world_.run_for(700);
  EXPECT_EQ(status()["step"], saved());
  EXPECT_EQ(protection(), 0);
  ASSERT_NE(world_.store.manifest(safe), nullptr);
  EXPECT_TRUE(world_.machines.is_whole(*world_.store.manifest(safe)));
  for (auto& [name, machine] : world_.machines.all) {
    machine.foreign_bytes = 0;
    machine.takes_only_records = false;
  }
  world_.run_until([&] { return protection() == 3; }, 60);
}

TEST_F(WeakSaves, TheSafeOneIsKeptWhileSomeWorkersAreDownAndOthersDraining) {
  start();
  stop_others(3);
  for (const char* name : {"w0001", "w0002", "w0003"}) world_.ask("drain", name);
  await_a_new_save(60);
  world_.run_for(5);
  ASSERT_EQ(protection(), 2);
  const auto has_fallback = [&] { return !progress_of(world_.store, job_)->fallbacks.empty(); };
  EXPECT_TRUE(has_fallback());
  start_others(4);
  world_.run_until([&] { return !has_fallback(); }, 60);
  EXPECT_EQ(protection(), 3);
}

}  // namespace
}  // namespace millrace::model
