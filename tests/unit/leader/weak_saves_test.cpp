// Saves that are less well protected than the one before them.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "leader/protection_audit.hpp"
#include "leader/running_job.hpp"
#include "planning/planner.hpp"
#include "saving/copy_file.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

constexpr double kForEver = 1e9;

Case with_output(Index steps, Index workers = 1) {
  Case settings = small_case(workers, steps);
  settings.resources.min_workers = 1;
  settings.output.probes = {{1, 0, 1}};
  settings.output.snapshot_times = {70};
  return settings;
}

// Beside the reserve, which copies never take.
void leave_room(Machine& machine, Index bytes) {
  machine.foreign_bytes = room_for_copies(machine.info.disk_bytes, machine.info.disk_bytes) - bytes;
}

// A job on the first of six workers, which has a save that survives any three.
class WeakSaves : public testing::Test {
 protected:
  WeakSaves() { world_.machines.spread = 0.1; }

  void start(const Case& settings = small_case(1, kEndless)) {
    job_ = world_.submit(settings);
    world_.run_until([&] { return saved() >= 20; }, 30);
    ASSERT_EQ(protection(), 3);
  }
  Json status() { return world_.status(job_); }
  Index saved() { return world_.seen[job_].saved_step; }
  Index protection() { return status()["protection"]["workers"]; }
  Json exported() { return world_.ask("hold", job_).body; }
  void fill_others(double seconds) {
    for (Index number = 1; number < 6; ++number)
      world_.machine(number).full_until = world_.now + seconds;
  }
  void stop_others(Index first = 1) {
    for (Index number = first; number < 6; ++number) world_.crash(world_.machine(number));
  }
  void start_others(Index first = 1) {
    for (Index number = first; number < 6; ++number) world_.machines.start(world_.machine(number));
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
  void lose_copies(DatasetKind kind, Step step) {
    for (auto& [name, machine] : world_.machines.all)
      std::erase_if(machine.disk, [&](const CopyId& copy) {
        return copy.dataset.kind == kind && copy.dataset.step == step;
      });
  }
  void await_a_new_save(double limit) {
    const Index later = world_.seen[job_].step + 20;
    world_.run_until([&] { return saved() > later; }, limit);
  }
  void await_replay() {
    const Json attempt = status()["attempt"];
    world_.run_until([&] { return status()["attempt"] != attempt; }, 150);
  }
  void finish_alone(const Case& settings) {
    start(settings);
    stop_others();
    world_.run_until(job_, "finished", 250);
  }
  // The job's worker is off, and the others have made a quarter of its steps again.
  void begin_replay() {
    world_.crash(world_.machine(0));
    start_others();
    await_replay();
    world_.run_for(25);
  }
  // Gives the job time to come to rest with all that `with_output` asks for, once each.
  void expect_whole(std::string_view state = "finished") {
    world_.run_for(400);
    ASSERT_EQ(status()["state"], state);
    ASSERT_EQ(protection(), 3);
    EXPECT_EQ(status()["snapshots"], Json({70}));
    EXPECT_EQ(status()["breaks"], Json::array());
    const Json held = exported();
    EXPECT_TRUE(progress_of(world_.store, job_)->fallbacks.empty());
    EXPECT_EQ(world_.store.kept.size(), held.at("records").size() + 1);
    Step reached;
    for (const DatasetId id : held.at("records"))
      EXPECT_EQ(recorded_in(*world_.store.manifest(id)).first, std::exchange(reached, id.step));
    EXPECT_EQ(reached.value, saved());
  }
  // The field that an export has, and where the probe was at each step.
  std::pair<Bytes, std::vector<std::pair<Index, double>>> results() {
    const Json held = exported();
    std::vector<std::pair<Index, double>> probes;
    for (const DatasetId id : held.at("records"))
      for (auto [step, probe] = recorded_in(*world_.store.manifest(id)); step < id.step;)
        probes.emplace_back((++step).value, probe);
    return {world_.store.manifest(held.at("save"))->header.scalars.at("field"), probes};
  }
  void give_others_a_new_build() {
    for (Index number = 1; number < 6; ++number) world_.machine(number).info.build = "b";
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

class WeakSavesEitherWay : public WeakSaves, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Both, WeakSavesEitherWay, testing::Bool());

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
  lose_own_disk();
  start_others();
  expect_whole();
  EXPECT_EQ(results(), before);
  EXPECT_EQ(status()["lineages"], lineages);
}

TEST_P(WeakSavesEitherWay, WithoutItsBuildOnlyAUserCanMakeAJobGoBackOverAChangeOfOutput) {
  const bool returns = GetParam();
  Case settings = with_output(200);
  start(settings);
  stop_others();
  world_.run_for(15);
  settings.output.probes = {{2, 0, 1}};
  ASSERT_EQ(world_.ask("amend", job_, {{"settings", settings}}).status, 200);
  world_.run_until(job_, "finished", 100);
  const Json records = exported()["records"];
  world_.crash(world_.machine(0));
  give_others_a_new_build();
  start_others();
  world_.run_for(200);
  EXPECT_EQ(status()["attempt"], 2);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("--new-realisation"));
  if (returns)
    world_.machines.start(world_.machine(0));
  else
    world_.ask("resume", job_, {{"new_realisation", true}});
  world_.run_for(100);
  EXPECT_EQ(status()["state"], "finished");
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(status()["breaks"].size(), returns ? 0 : 1);
  EXPECT_EQ(exported()["records"] == records, returns);
}

TEST_F(WeakSaves, ACancelledJobGetsItsResultsBackAndGoesNoFurther) {
  start(with_output(kEndless));
  stop_others();
  await_weak_save(40);
  world_.run_for(1);
  world_.ask("cancel", job_);
  const auto before = results();
  const Index step = world_.seen[job_].step;
  world_.watchers.emplace_back([&](bool) { ASSERT_EQ(world_.seen[job_].state, "cancelled"); });
  lose_own_disk();
  start_others();
  expect_whole("cancelled");
  EXPECT_EQ(results(), before);
  EXPECT_EQ(status()["step"], step);
  EXPECT_EQ(world_.ask("resume", job_).status, 400);
}

TEST_F(WeakSaves, ACancelStopsTheMakingOfLostOutputAndLeavesTheLastSaveWithinReach) {
  finish_alone(with_output(400));
  lose_copies(DatasetKind::records, Step(300));
  start_others();
  await_replay();
  world_.run_for(10);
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
  finish_alone(with_output(400));
  lose_copies(DatasetKind::records, Step(300));
  start_others();
  await_replay();
  world_.run_for(10);
  world_.ask("pause", job_, {{"at_once", true}});
  world_.run_for(5);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("probes before step 300"));
  for (Index minute = 0; minute < 9; ++minute, world_.run_for(60))
    ASSERT_EQ(exported().at("save").at("step"), 400);
  expect_whole();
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

TEST_P(WeakSavesEitherWay, AJobThatStartedFromOneThatIsLostTakesTheNewOne) {
  finish_alone(small_case(1, 105));
  Case settings = small_case(1, 20);
  settings.initial = {.kind = StartKind::job, .job = job_};
  const JobId parent = std::exchange(job_, world_.submit(settings));
  world_.run_until(job_, "finished", 30);
  if (GetParam()) world_.ask("extend", parent, {{"steps", 200}});
  world_.run_for(40);
  lose_own_disk();
  start_others();
  await_replay();
  world_.run_until(job_, "finished", 30);
  EXPECT_EQ(protection(), 3);
}

TEST_F(WeakSaves, AJobThatWaitsForOneThatIsComputedAgainStartsOnceThatHasFinished) {
  finish_alone(with_output(400));
  begin_replay();
  Case settings = small_case(1, 20);
  settings.initial = {.kind = StartKind::job, .job = job_};
  Json body = world_.submission(settings, "ada").body;
  body["after"] = job_;
  world_.run_until(world_.ask("submit", "", body).body.at("job"), "finished", 200);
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
  Case settings = with_output(kEndless);
  settings.time.until_converged = 0.01;
  world_.machines.converges_at = Step(400);
  finish_alone(settings);
  begin_replay();
  if (GetParam()) world_.machines.start(world_.machine(0));
  expect_whole();
  EXPECT_EQ(status()["step"], 400);
}

TEST_F(WeakSaves, AJobThatHadConvergedCanBeExtendedWhileItIsComputedAgain) {
  Case settings = with_output(kEndless);
  settings.time.until_converged = 0.01;
  world_.machines.converges_at = Step(400);
  finish_alone(settings);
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
  finish_alone(with_output(200));
  lose_copies(DatasetKind::records, Step(100));
  start_others();
  world_.run_for(2);
  for (Index number = 0; number < 6; ++number) world_.submit(small_case(1, kEndless));
  world_.ask("extend", job_, {{"steps", 300}});
  world_.run_for(100);
  EXPECT_EQ(exported().at("save").at("step"), 200);
}

TEST_F(WeakSaves, AStartThatMayReturnIsNotReplacedByOneWithOtherBits) {
  world_.machines.spread = 1e-12;
  finish_alone(small_case(1, 105));
  Case settings = small_case(1, kEndless, 1000);
  settings.initial = {.kind = StartKind::job, .job = job_};
  const JobId child = world_.submit(settings);
  world_.run_for(10);
  const DatasetId start = start_of(world_.store, child)->id;
  world_.crash(world_.machine(0));
  give_others_a_new_build();
  start_others();
  world_.run_for(20);
  world_.ask("resume", job_, {{"new_realisation", true}});
  await_replay();
  world_.run_until(job_, "finished", 100);
  world_.run_for(100);
  EXPECT_EQ(start_of(world_.store, child)->id, start);
  world_.machines.start(world_.machine(0));
  world_.run_until([&, shown = world_.seen[child].step] { return world_.seen[child].step > shown; },
                   60);
}

TEST_F(WeakSaves, AJobThatIsCancelledJustAfterABreakCanBeExported) {
  start(with_output(kEndless));
  stop_others();
  await_weak_save(40);
  world_.crash(world_.machine(0));
  give_others_a_new_build();
  start_others();
  world_.run_for(20);
  world_.ask("resume", job_, {{"new_realisation", true}});
  world_.run_until([&] { return !status()["breaks"].empty(); }, 60);
  world_.ask("cancel", job_);
  world_.run_for(10);
  EXPECT_EQ(exported().at("save").at("step"), 20);
  EXPECT_EQ(protection(), 3);
}

TEST_P(WeakSavesEitherWay, ASnapshotThatWasMadeAgainIsNotGivenUpForTheLostOne) {
  finish_alone(with_output(600));
  lose_copies(DatasetKind::save, Step(70));
  start_others();
  world_.run_until([&] { return world_.store.kept.contains({job_, Attempt(2), Step(70)}); }, 300);
  if (GetParam()) {
    world_.ask("cancel", job_);
  } else {
    stop_others();
    world_.run_for(20);
    start_others();
  }
  expect_whole(status()["state"] == "cancelled" ? "cancelled" : "finished");
}

TEST_F(WeakSaves, AWorkerThatReturnsForAMomentCostsNothingThatWasMadeAgain) {
  finish_alone(with_output(400));
  begin_replay();
  // Nothing of it can be repaired while it is back.
  fill_others(12);
  world_.machines.start(world_.machine(0));
  world_.run_for(10);
  lose_own_disk();
  expect_whole();
}

TEST_F(WeakSaves, AJobWithoutItsWorkersTakesASaveThatHasReturnedAndKeepsWhatTheyMade) {
  finish_alone(with_output(400));
  begin_replay();
  stop_others();
  world_.machines.start(world_.machine(0));
  world_.run_for(30);
  EXPECT_EQ(status()["state"], "finished");
  EXPECT_EQ(exported().at("save").at("step"), 400);
  lose_own_disk();
  start_others();
  expect_whole();
  EXPECT_GT(status()["history"].back()["from_step"], 70);
}

TEST_F(WeakSaves, OutputThatWasMadeAgainAsWeaklyDoesNotCostTheOld) {
  start(with_output(200));
  stop_others(2);
  world_.run_until(job_, "finished", 100);
  // A third worker makes it all again by itself, and is then lost with the fallback.
  for (const Index number : {0, 1}) world_.crash(world_.machine(number));
  for (const Index number : {2, 3, 4}) world_.machines.start(world_.machine(number));
  await_replay();
  world_.run_for(1);
  for (const Index number : {3, 4}) world_.crash(world_.machine(number));
  world_.run_until(job_, "finished", 100);
  world_.run_for(100);
  for (Index number = 2; number < 6; ++number) world_.machines.wipe(world_.machine(number));
  lose_copies(DatasetKind::save, Step(20));
  start_others(0);
  expect_whole();
}

TEST_F(WeakSaves, ABreakCostsNoFallbackAndAReplayOverItRecordsEachStepOnce) {
  start(with_output(kEndless));
  stop_others();
  await_weak_save(40);
  // It shows steps with a flipped bit, which it cannot compute again.
  world_.run_until([&] { return world_.seen[job_].step == saved() + 3; }, 10);
  world_.machine(0).flips_a_bit = true;
  world_.run_for(0.75);
  world_.machines.start(world_.machine(0));
  world_.run_until(job_, "paused", 30);
  world_.ask("resume", job_, {{"new_realisation", true}});
  await_weak_save(40);
  world_.ask("pause", job_);
  world_.run_until(job_, "paused", 10);
  const auto before = results();
  lose_own_disk();
  start_others();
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
  lose_own_disk();
  start_others();
  await_a_new_save(200);
}

TEST_P(WeakSavesEitherWay, LostOutputIsWorthTenMinutesOfWaitingForRoomForAThirdSave) {
  const bool gets_room = GetParam();
  finish_alone(with_output(60));
  lose_copies(DatasetKind::records, Step(50));
  start_others();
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
  finish_alone(with_output(100));
  lose_copies(DatasetKind::records, Step(50));
  start_others();
  world_.run_for(20);
  for (auto& [name, machine] : world_.machines.all) leave_room(machine, 0);
  world_.run_for(2000);
  for (auto& [name, machine] : world_.machines.all) machine.foreign_bytes = 0;
  world_.run_for(400);
  expect_whole();
}

// Expected to fail. `resume` takes a cancelled job only once it has gone back.
TEST_F(WeakSaves, KnownIssueACancelledJobCannotBeToldToGoBackAMillionSteps) {
  start(small_case(1, 20));
  world_.run_until(job_, "finished", 10);
  stop_others();
  world_.machines.seconds_per_cell /= 2000;
  world_.ask("amend", job_, {{"settings", small_case(1, 5'000'000, 100'000)}});
  world_.run_until([&] { return saved() > 1'000'020; }, 1000);
  world_.ask("cancel", job_);
  world_.run_for(5);
  lose_own_disk();
  start_others();
  world_.run_for(300);
  const int answer = world_.ask("resume", job_, {{"new_realisation", true}}).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, 200), "answer");
}

TEST_P(WeakSavesEitherWay, TheSafeOneOutlastsAMillionStepsAndOnlyAUserMakesTheJobGoBackSoFar) {
  const bool returns = GetParam();
  start(small_case(1, 20));
  world_.run_until(job_, "finished", 10);
  stop_others();
  world_.machines.seconds_per_cell /= 2000;
  ASSERT_EQ(world_.ask("amend", job_, {{"settings", small_case(1, 1'000'100, 100'000)}}).status,
            200);
  world_.run_until(job_, "finished", 1000);
  world_.run_for(5);
  ASSERT_TRUE(world_.store.manifest({job_, Attempt(1), Step(20)}));
  EXPECT_TRUE(world_.store.state.unsaved_rows[job_].empty());
  world_.crash(world_.machine(0));
  world_.replace_leader(1);
  start_others();
  world_.run_for(300);
  EXPECT_EQ(status()["attempt"], 2);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("--new-realisation"));
  EXPECT_EQ(world_.ask("remove", "w0000").status, 400);
  world_.ask("extend", job_, {{"steps", 1'100'000}});
  if (returns)
    world_.machines.start(world_.machine(0));
  else
    world_.ask("resume", job_, {{"new_realisation", true}});
  world_.run_for(20);
  world_.replace_leader(1);
  world_.run_for(100);
  EXPECT_EQ(status()["state"], "finished");
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(status()["breaks"].size(), returns ? 0 : 1);
  EXPECT_TRUE(progress_of(world_.store, job_)->fallbacks.empty());
}

TEST_F(WeakSaves, AJobThatIsAmendedWithoutEndHasABoundedRecordAndKeepsTheSafeOne) {
  Case settings = with_output(kEndless);
  start(settings);
  stop_others();
  await_weak_save(40);
  for (Index number = 0; number < 215; ++number) {
    settings.output.probes = {{1 + static_cast<double>(number % 2), 0, 1}};
    ASSERT_EQ(world_.ask("amend", job_, {{"settings", settings}}).status, 200);
    world_.run_for(2);
  }
  const Bytes& record = world_.store.state.files.at(std::string(leader::kAttemptPrefix) + job_);
  EXPECT_LT(leader::unpack<leader::AttemptRecord>(record).legs.size(), 205);
  lose_own_disk();
  start_others();
  world_.run_for(30);
  world_.ask("resume", job_, {{"new_realisation", true}});
  await_a_new_save(60);
  ASSERT_EQ(status()["breaks"].size(), 1);
  EXPECT_EQ(status()["breaks"][0]["saved_step"], 20);
}

TEST_F(WeakSaves, ACancelledJobWhoseTrialIsRefutedCanGiveItsLostStepsUp) {
  start();
  stop_others();
  await_weak_save(40);
  world_.ask("cancel", job_);
  const Index step = status()["step"];
  lose_own_disk();
  give_others_a_new_build();
  start_others();
  world_.run_for(15);
  ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  world_.run_for(200);
  ASSERT_EQ(world_.ask("hold", job_).status, 503);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("--new-realisation"));
  const Json attempt = status()["attempt"];
  world_.ask("resume", job_, {{"new_realisation", true}});
  world_.run_for(100);
  EXPECT_EQ(exported().at("save").at("step"), 20);
  EXPECT_EQ(status()["state"], "cancelled");
  EXPECT_EQ(status()["attempt"], attempt);
  EXPECT_EQ(status()["step"], step);
}

TEST_P(WeakSavesEitherWay, TheTrialOfAJobThatHasEndedStopsAtItsLostSave) {
  const bool blows_up = GetParam();
  world_.machines.spread = 1e-12;
  world_.machines.saves_each_snapshot = true;
  Case settings = with_output(kEndless);
  settings.output.snapshot_times = {43, 57, 70};
  start(settings);
  stop_others();
  if (blows_up) world_.machines.blow_up_at = Step(108);
  world_.run_until([&] { return world_.seen[job_].step >= 106; }, 60);
  if (!blows_up) world_.ask("cancel", job_);
  world_.run_for(5);
  const Json before = status();
  ASSERT_GT(before["step"], before["saved_step"]);
  lose_own_disk();
  give_others_a_new_build();
  start_others();
  world_.run_for(15);
  ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  world_.run_for(200);
  EXPECT_EQ(exported().at("save").at("step"), before["saved_step"]);
  EXPECT_EQ(protection(), 3);
  for (const char* key : {"state", "step", "snapshots"}) EXPECT_EQ(status()[key], before[key]);
}

TEST_P(WeakSavesEitherWay, ALostSnapshotGoesOnlyIfATrialHasTakenItAStepSooner) {
  const bool is_sooner = GetParam();
  world_.machines.spread = 1e-12;
  world_.machines.saves_each_snapshot = true;
  finish_alone(with_output(100));
  lose_own_disk();
  give_others_a_new_build();
  world_.machines.snapshot_lead = is_sooner ? 1 : 2;
  start_others();
  world_.run_for(15);
  ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  world_.run_for(200);
  EXPECT_EQ(status()["snapshots"], is_sooner ? Json({69}) : Json({68, 70}));
  EXPECT_EQ(protection(), is_sooner ? 3 : -1);
}

TEST_P(WeakSavesEitherWay, APausedJobOutwaitsABusyClusterAndItsReasonStaysTrue) {
  const bool loses_save = GetParam();
  start(with_output(kEndless));
  stop_others();
  await_weak_save(40);
  world_.ask("pause", job_);
  world_.run_until(job_, "paused", 10);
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

TEST_P(WeakSavesEitherWay, ABranchFollowsAParentThatCameBackOnTrial) {
  const bool is_removed = GetParam();
  world_.machines.spread = 1e-12;
  finish_alone(small_case(1, 105));
  // The branch's own build stays, so only its start keeps it from the same bits.
  Machine& own = world_.machine(0);
  own.info.build = "b";
  world_.machines.start(own);
  Case settings = small_case(1, 40);
  settings.initial = {.kind = StartKind::job, .job = job_};
  const JobId parent = std::exchange(job_, world_.submit(settings));
  world_.run_until(job_, "finished", 60);
  lose_own_disk();
  give_others_a_new_build();
  start_others();
  world_.run_for(20);
  if (is_removed) {
    ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  } else {
    for (const JobId& job : {parent, job_}) world_.ask("resume", job, {{"new_realisation", true}});
  }
  world_.run_for(200);
  EXPECT_EQ(status()["state"], "finished");
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(status()["breaks"], Json::array());
  EXPECT_EQ(status()["lineage"], 2) << "it was a trial";
}

// Expected to fail. A trial makes no save on its way, so none at the step of the branch's start.
TEST_F(WeakSaves, KnownIssueABranchStaysLostIfItsParentWentOnAndCameBackOnTrial) {
  world_.machines.spread = 1e-12;
  finish_alone(small_case(1, 105));
  Case settings = small_case(1, 40);
  settings.initial = {.kind = StartKind::job, .job = job_};
  const JobId parent = std::exchange(job_, world_.submit(settings));
  world_.run_until(job_, "finished", 60);
  world_.ask("extend", parent, {{"steps", 130}});
  world_.run_for(100);
  lose_own_disk();
  give_others_a_new_build();
  start_others();
  world_.run_for(20);
  ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  world_.run_for(400);
  ASSERT_EQ(world_.status(parent)["protection"]["workers"], 3);
  const bool is_whole = status()["protection"]["workers"] == 3;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_whole), "is_whole");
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

TEST_P(WeakSavesEitherWay, StepsOfABuildThatHasGoneAreComputedAgainOnTrial) {
  const bool has_drifted = GetParam();
  world_.machines.spread = has_drifted ? 0.1 : 1e-12;
  start();
  stop_others();
  await_weak_save(40);
  lose_own_disk();
  give_others_a_new_build();
  start_others();
  world_.run_for(15);
  ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  const Index shown = world_.seen[job_].step;
  world_.run_for(200);
  if (has_drifted) {
    EXPECT_THAT(status().value("reason", ""), HasSubstr("--new-realisation"));
    world_.ask("resume", job_, {{"new_realisation", true}});
  }
  world_.run_until([&] { return saved() > shown + 20; }, 30);
  EXPECT_EQ(status()["breaks"].size(), has_drifted ? 1 : 0);
}

TEST_P(WeakSavesEitherWay, StepsOfSeveralLayoutsWhoseBuildHasGoneAreComputedAgainOnTrial) {
  const bool has_drifted = GetParam();
  world_.machines.spread = has_drifted ? 0.1 : 1e-12;
  Case settings = small_case(2, kEndless);
  settings.resources.min_workers = 1;
  start(settings);
  fill_others(kForEver);
  world_.ask("resize", job_, {{"workers", 1}});
  world_.run_until([&] { return status()["lineage"] == 2; }, 200);
  world_.run_for(10);
  lose_own_disk();
  stop_others();
  give_others_a_new_build();
  fill_others(0);
  start_others();
  world_.run_for(15);
  ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  const Index shown = world_.seen[job_].step;
  world_.run_for(200);
  if (has_drifted) {
    EXPECT_THAT(status().value("reason", ""), HasSubstr("--new-realisation"));
    world_.ask("resume", job_, {{"new_realisation", true}});
  }
  world_.run_until([&] { return saved() > shown + 20; }, 30);
  EXPECT_EQ(status()["breaks"].size(), has_drifted ? 1 : 0);
}

TEST_F(WeakSaves, TheRecordOfAJobThatHasGoneBackHasAFormatThatEarlierReleasesRefuse) {
  const auto format = [&] {
    const std::string key = std::string(leader::kProgressPrefix) + job_;
    return parse_cbor(world_.store.state.records.at(key)).at("format").get<Index>();
  };
  finish_alone(with_output(400));
  EXPECT_EQ(format(), 1);
  begin_replay();
  EXPECT_EQ(format(), 3);
  world_.machines.start(world_.machine(0));
  expect_whole();
  EXPECT_EQ(format(), 1);
}

TEST_F(WeakSaves, KnownIssueATrialThatFailsAmongUnsavedStepsCostsTheSavedOnesThatAgreed) {
  world_.machines.spread = 1e-12;
  start();
  stop_others();
  await_weak_save(40);
  world_.run_until([&] { return world_.seen[job_].step == saved() + 8; }, 10);
  const Step lost(saved());
  lose_own_disk();
  give_others_a_new_build();
  start_others();
  world_.run_for(15);
  ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  world_.run_until(
      [&] {
        const leader::Progress progress = *progress_of(world_.store, job_);
        return progress.attempt > Attempt(1) && progress.verified > lost;
      },
      100);
  world_.machines.spread = 0.1;
  world_.run_until(job_, "paused", 30);
  world_.ask("resume", job_, {{"new_realisation", true}});
  await_a_new_save(60);
  const Step kept = status()["breaks"].at(0).at("saved_step");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(kept.value, lost.value), "lost");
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
