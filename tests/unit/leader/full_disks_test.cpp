#include <gmock/gmock.h>

#include "cluster/leader/crews/staffing.hpp"
#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

constexpr double kForEver = 1e9;

// The parameter is whether a full disk still reports free space.
class FullDisks : public testing::TestWithParam<bool> {
 protected:
  void start(Index workers, const Case& settings) {
    world_.emplace(workers, 1);
    job_ = world_->submit(settings);
    world_->run_until([&] { return step() >= 25; }, 30);
  }
  void fill(Index number, double seconds = kForEver) {
    world_->machine(number).full_until = world_->now + seconds;
    world_->machine(number).hides_fullness = GetParam();
  }
  Index step() { return world_->seen[job_].step; }
  Json status() { return world_->status(job_); }
  void await_a_new_save(double limit) {
    const Index later = step() + 20;
    world_->run_until([&] { return world_->seen[job_].saved_step > later; }, limit);
  }
  void await_takeover() {
    world_->machines.handover_seconds = 2;
    world_->ask("drain", "w0001");
    world_->run_until([&] { return !world_->machine(4).solvers.empty(); }, 5);
  }

  std::optional<World> world_;
  JobId job_;
};

TEST_P(FullDisks, ASoundSpareTakesOverRatherThanAFullOne) {
  start(7, small_case(4, kEndless));
  fill(4);
  world_->run_for(2);
  world_->ask("drain", "w0001");
  await_a_new_save(30);
  EXPECT_THAT(status()["nodes"], Not(Contains("w0004")));
  EXPECT_LE(status()["attempt"], GetParam() ? 2 : 1);  // one that hides it must be tried
}

TEST_P(FullDisks, ATakeoverThatMeetsOneNamesItAndTheJobGoesOn) {
  for (const Index victim : {4, 2}) {  // the successor, and a member that stays
    start(6, small_case(4, kEndless));
    await_takeover();
    fill(victim);
    await_a_new_save(30);
    EXPECT_THAT(status()["history"][1].value("cause", ""),
                HasSubstr(world_->machine(victim).info.name));
  }
}

TEST_P(FullDisks, PauseIsObeyedThoughATakeoverHasMetOne) {
  for (const Index victim : {4, 2}) {
    start(5, small_case(4, kEndless));
    await_takeover();
    fill(victim);
    world_->run_for(2);
    world_->ask("pause", job_);
    world_->run_until(job_, "paused", 20);
    EXPECT_EQ(status()["saved_step"], step());
  }
}

TEST_P(FullDisks, AJobThatIsStoppingLeavesAFullMemberForASpare) {
  start(5, small_case(4, kEndless));
  fill(2);
  world_->ask("extend", job_, {{"steps", 2 * kEndless}});
  await_a_new_save(30);
  EXPECT_EQ(status()["nodes"][2], "w0004");
}

TEST_P(FullDisks, WithNoSpareAJobShrinksToFinish) {
  start(4, small_case(4, 60));
  fill(2);
  world_->run_until(job_, "finished", 120);
}

TEST_P(FullDisks, WithNoSpareAJobShrinksRatherThanNeverSave) {
  start(4, small_case(4, kEndless));
  fill(2);
  world_->run_until([&] { return status()["workers"] == 3; }, 700);
  world_->run_until([&] { return world_->seen[job_].saved_step > 40; }, 30);
}

TEST_P(FullDisks, SavesCommitOnTheRestHoweverManyAreFull) {
  for (const auto& [workers, full] : {std::pair(8, 4), {4, 2}, {2, 1}, {16, 12}}) {
    world_.emplace(workers, 1);
    for (Index number = workers - full; number < workers; ++number) fill(number);
    world_->run_for(2);
    job_ = world_->submit(small_case(1, 4));
    world_->run_until(job_, "finished", 40);
    world_->run_for(2);
    EXPECT_EQ(status()["protection"]["workers"], std::min(workers - full - 1, 3));
  }
}

TEST_P(FullDisks, AJobDoesNotPassBackAndForthBetweenTwo) {
  Case settings = small_case(2, 150);
  settings.resources.min_workers = 1;
  start(3, settings);
  fill(0);
  fill(2);
  world_->run_until(job_, "finished", 300);
  EXPECT_LE(status()["attempt"], 4);
}

TEST_P(FullDisks, NoJobMakesWayForOneThatStillCouldNotStart) {
  Case pinned = small_case(2, 60);
  pinned.resources.layout = {1, 2};
  start(2, pinned);
  fill(1);
  world_->run_until(job_, "paused", 700);
  EXPECT_THAT(status().value("reason", ""), testing::ContainsRegex("room|w0001"));
  const JobId small = world_->submit(small_case(1, 100), "bo");
  world_->run_until(small, "finished", 60);
  EXPECT_EQ(world_->status(small)["attempt"], 1);
}

INSTANTIATE_TEST_SUITE_P(Hidden, FullDisks, testing::Bool());

// A fragment fills such a disk, and the room is back once the fragment has been called off.
TEST(Room, NearlyFullDisksDoNotStartASaveAgainForEver) {
  World world(9, 1);
  world.machine(0).protect_seconds = 6;
  const JobId job = world.submit(small_case(1, 4));
  for (Index turn = 0; turn < 20; ++turn) {
    world.machine(6 + turn % 3).full_until = world.now + 2;
    world.run_for(3);
  }
  EXPECT_EQ(world.status(job)["state"], "finished");
  EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
}

// An owner goes on reporting a refusal until its next try has ended.
TEST(Room, ADiskThatHasRoomAgainIsNotShunnedForWhatItRefused) {
  World world(4, 1);
  const JobId job = world.submit(small_case(1, 10));
  world.run_until([&] { return world.seen[job].step >= 3; }, 30);
  for (Index number = 1; number < 4; ++number) world.machine(number).full_until = kForEver;
  world.run_until([&] { return world.machine(1).has_refused; }, 30);
  for (Index number = 1; number < 4; ++number) world.machine(number).full_until = 0;
  world.run_until(job, "finished", 30);
  for (const Json& worker : world.leader().workers())
    EXPECT_THAT(worker.dump(), Not(HasSubstr("cannot store")));
}

TEST(Room, DisksThatFillAndEmptyTogetherLeaveNoWeakSave) {
  World world(6, 1);
  const JobId job = world.submit(small_case(1, kEndless, 2));
  world.run_for(10);
  for (Index number = 5; number >= 0; --number) {
    world.machine(number).full_until = 40 + 0.5 * static_cast<double>(number);
    world.run_for(0.5);
  }
  for (; world.now < 55; world.tick())
    for (const auto& [key, manifest] : world.store.manifests)
      ASSERT_GE(manifest.shards[0].placement.holders.size(), 3) << world.now;
  EXPECT_GT(world.seen[job].saved_step, world.seen[job].step - 10);
}

TEST(Room, RecoveryIsQuickJustAfterEveryDiskWasFull) {
  World world(8, 1);
  world.machines.counts_bytes = true;
  Case settings = small_case(4, kEndless);
  settings.output.probes = {{1, 0, 1}};
  const JobId job = world.submit(settings);
  world.run_until([&] { return world.seen[job].saved_step >= 20; }, 30);
  world.run_until([&] { return !world.machine(0).solvers.front().unprotected.empty(); }, 30);
  for (auto& [name, machine] : world.machines.all) machine.foreign_bytes = machine.info.disk_bytes;
  for (const double end = world.now + 20; world.now < end; world.tick())
    ASSERT_EQ(world.status(job)["protection"]["workers"], 3);
  for (auto& [name, machine] : world.machines.all) machine.foreign_bytes = 0;
  world.replace_leader(2);
  world.crash(world.machine(0));
  const Index shown = world.seen[job].step;
  EXPECT_LT(world.run_until([&] { return world.seen[job].step > shown; }, 120), 10);
}

TEST(Room, DisksThatFillAndEmptyTogetherCostNoRollback) {
  for (const double lag : {-1, 1}) {  // of the member behind the spares
    World world(4, 1);
    const JobId job = world.submit(small_case(1, kEndless, 50));
    world.run_for(5);
    for (Index number = 0; number < 4; ++number)
      world.machine(number).full_until = 80 + (number == 0 ? lag : 0);
    world.run_for(120);
    EXPECT_EQ(world.status(job)["attempt"], 1);
    EXPECT_GT(world.seen[job].saved_step, world.seen[job].step - 100);
  }
}

// A finished job's save has a copy on 11 of 13 workers, and then the last `full` disks fill.
struct Draining {
  explicit Draining(Index full) : job(world.submit(small_case(4, 20))) {
    world.run_until(job, "finished", 60);
    for (Index number = 13 - full; number < 13; ++number)
      world.machine(number).full_until = world.now + 300;
    world.run_for(10);
    world.ask("drain", "w0000");
  }
  bool is_drained() { return world.leader().workers()[0]["state"] == "drained"; }
  Index protection() { return world.status(job)["protection"]["workers"]; }

  World world{13, 1};
  JobId job;
};

TEST(Room, ADrainedWorkersCopiesMoveToTheDisksThatHaveRoom) {
  for (const Index full : {2, 4, 8}) {
    Draining run(full);
    run.world.run_until([&] { return run.is_drained(); }, 30);
    EXPECT_EQ(run.protection(), 3);
  }
}

TEST(Room, ADrainWaitsForRoomRatherThanGiveUpTheCopiesOnFullDisks) {
  for (const Index full : {9, 10}) {
    Draining run(full);
    run.world.run_for(200);
    EXPECT_FALSE(run.is_drained());
    EXPECT_EQ(run.protection(), 3);
    run.world.run_until([&] { return run.is_drained(); }, 120);
    EXPECT_EQ(run.protection(), 3);
  }
}

TEST(Room, ASuccessorSavesThoughItsDiskIsTheOnlyOneLeft) {
  World world(2, 1);
  const JobId job = world.submit(small_case(1, 100));
  world.run_for(5);
  world.ask("drain", "w0000");
  world.run_until(job, "finished", 60);
  EXPECT_EQ(world.status(job)["attempt"], 1);
}

TEST(Room, AJobDoesNotStopForWorkersThatItWouldNotTake) {
  World world(3, 1);
  Case settings = small_case(3, kEndless);
  settings.resources.min_workers = 1;
  const JobId job = world.submit(settings);
  world.run_for(5);
  for (const Index number : {1, 2}) world.crash(world.machine(number));
  world.run_for(100);
  const Index attempt = world.status(job)["attempt"];
  world.machines.start(world.machine(1));  // so small a grid is faster on one than on two
  world.run_for(100);
  EXPECT_LE(world.status(job)["attempt"], attempt + 1);
}

void leave_free(World& world, Index bytes) {
  for (auto& [name, machine] : world.machines.all)
    machine.foreign_bytes = machine.info.disk_bytes - bytes;
  world.run_for(2);
}

// Each worker needs 1.4 GB.
Case with_planes() {
  Case settings = small_case(2, 8000);
  settings.output.planes.assign(32, {"y", 0, 1});
  return settings;
}

TEST(Room, AJobThatCannotFitBesideOtherProgramsFilesIsRefused) {
  World world(4, 1);
  leave_free(world, Index{1} << 29);
  const Reply reply = world.ask("submit", "", world.submission(with_planes(), "ada").body);
  EXPECT_EQ(reply.status, 409);
  EXPECT_THAT(reply.body.value("error", ""), HasSubstr("0.25 GiB each"));
  EXPECT_THAT(reply.body.value("error", ""), HasSubstr("other programs' files"));
}

TEST(Room, AQueuedJobSaysThatItLacksRoomAndStartsOnceThereIsSome) {
  World world(2, 1);
  const JobId first = world.submit(small_case(2, 40));
  const JobId job = world.submit(with_planes());
  leave_free(world, Index{1} << 29);
  world.run_until(first, "finished", 30);
  world.run_for(5);
  EXPECT_THAT(world.status(job).value("reason", ""), HasSubstr("other programs' files"));
  leave_free(world, Index{8} << 30);
  world.run_until(job, "running", 5);
}

TEST(Room, AJobThatFitsNoCountOfWorkersIsNotPlannedForEveryCount) {
  constexpr Index kWorkers = 4000;
  leader::Cluster cluster;
  for (Index number = 0; number < kWorkers; ++number) {
    const NodeName name = std::to_string(number);
    cluster.workers[name].record.info = {.name = name,
                                         .storage = {name, 1},
                                         .memory_bytes = Index{number % 4 == 0 ? 8 : 1} << 27,
                                         .disk_bytes = Index{1} << 40,
                                         .assignment_version = kAssignmentVersion};
  }
  const auto capacity = [&](Index fewest) {
    leader::JobSpec spec{.settings = small_case(1, 10), .wanted = kWorkers, .fewest = fewest};
    spec.settings.grid = {6, 3, 4096, 4096, tanh_faces(256, 0)};
    leader::Job job{.next = {.spec = std::make_shared<const leader::JobSpec>(spec)}};
    const Index count = leader::capacity_for(cluster, job);
    EXPECT_LT(job.layouts.size(), 100);
    return count;
  };
  EXPECT_EQ(capacity(3000), 0);
  EXPECT_NEAR(capacity(1), 1000, 10);  // the large machines
}

}  // namespace
}  // namespace millrace::model
