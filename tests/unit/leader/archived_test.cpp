#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "case/snapshot_times.hpp"
#include "leader/world.hpp"

namespace millrace::model {
namespace {

// A finished job with two snapshots, and a copy of the records that names both.
struct ArchivedSince : testing::Test {
  ArchivedSince() {
    Case settings = small_case(1, 40);
    settings.output.snapshot_times = {10, 20};
    job = world.submit(settings);
    world.run_until(job, "finished", 60);
    world.run_for(5);
    backup = world.store;
    world.submit(small_case(1, 10));
    world.run_for(30);
  }
  void archive_the_first() {
    world.ask("forget", job, {{"step", 10}});
    world.run_for(100);
  }
  void erase_the_first(Machine& machine) const {
    std::erase_if(machine.disk, [&](const CopyId& copy) {
      return copy.dataset.job == job && copy.dataset.step == Step(10);
    });
  }
  void restore(const std::function<void()>& before_accepting = [] {}) {
    world.replace_leader(1);
    for (auto& [id, copies] : world.store.written) backup.written[id].merge(copies);
    world.store = backup;
    world.seen.clear();
    world.run_until([&] { return world.has_leader() && world.leader().complaint(); }, 10);
    world.run_for(5);
    before_accepting();
    world.ask("accept-loss", "", {{"delete_saves", true}});
    world.run_for(5);
  }
  Json snapshots() { return world.status(job)["snapshots"]; }

  World world{4, 1};
  JobId job;
  Store backup;
};

TEST_F(ArchivedSince, IsGivenUpWithTheNewerRecords) {
  archive_the_first();
  restore();
  EXPECT_EQ(snapshots(), Json({20}));
}

// Expected to fail. Without a receipt, it cannot be told from what has moved to workers that are
// off.
TEST_F(ArchivedSince, KnownIssueIsGivenUpThoughNoWorkerHasItsReceipt) {
  archive_the_first();
  world.replace_leader(1);
  for (auto& [name, machine] : world.machines.all) machine.receipts.clear();
  restore();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(snapshots(), Json({20})), "snapshots");
}

TEST_F(ArchivedSince, IsGivenUpOnceTheLastWorkerThatCouldHaveItHasCalled) {
  archive_the_first();
  world.machines.stop(world.machine(0));
  restore();
  EXPECT_EQ(snapshots(), Json({10, 20}));
  world.machines.start(world.machine(0));
  world.run_for(10);
  EXPECT_EQ(snapshots(), Json({20}));
}

TEST_F(ArchivedSince, IsGivenUpThoughTheLastWorkerCallsALaterLeader) {
  archive_the_first();
  world.machines.stop(world.machine(0));
  restore();
  world.replace_leader(1);
  world.run_for(10);
  world.machines.start(world.machine(0));
  world.run_for(10);
  EXPECT_EQ(snapshots(), Json({20}));
}

// The workers of so large a cluster call seldom, and mostly to renew a lease.
TEST_F(ArchivedSince, IsGivenUpInALargeClusterThoughItsLastHolderCallsLate) {
  archive_the_first();
  world.machines.stop(world.machine(0));
  restore();
  for (Index i = 0; i < 4000; ++i) world.machines.add("");
  world.run_for(15);
  for (Index i = 1; i < 4; ++i) world.machine(i).beat_at = world.now + 4;
  world.run_for(3);
  ASSERT_EQ(snapshots(), Json({10, 20}));
  world.machines.start(world.machine(0));
  world.run_for(0.75);  // so the others have yet to call again
  EXPECT_EQ(snapshots(), Json({20}));
}

// Their folders are restored only after they have told the restored records what they lack.
struct ArchivedSinceAWholeBackup : ArchivedSince, testing::WithParamInterface<bool> {};

TEST_P(ArchivedSinceAWholeBackup, IsKeptOnceTheWorkersHaveItAgain) {
  const bool start_first = GetParam();
  std::map<NodeName, decltype(Machine::disk)> disks;
  for (auto& [name, machine] : world.machines.all) disks[name] = machine.disk;
  const auto start_all = [&] {
    for (auto& [name, machine] : world.machines.all) world.machines.start(machine);
    world.run_for(2);
  };
  archive_the_first();
  restore([&] {
    for (auto& [name, machine] : world.machines.all) {
      world.machines.stop(machine);
      machine.disk = disks.at(name);
      machine.mark = {};
    }
    start_first ? start_all() : world.run_for(5);
  });
  if (!start_first) start_all();
  world.run_for(10);
  EXPECT_EQ(snapshots(), Json({10, 20}));
}

INSTANTIATE_TEST_SUITE_P(StartedFirstOrNot, ArchivedSinceAWholeBackup, testing::Bool());

// Three workers lacked the first snapshot at a restore, and the records say so. The fourth has it.
struct ArchivedSinceTwoRestores : ArchivedSince {
  ArchivedSinceTwoRestores() {
    for (auto& [name, machine] : world.machines.all) disks[name] = machine.disk;
    world.machines.stop(world.machine(3));
    world.replace_leader(1);
    for (Index i = 0; i < 3; ++i) erase_the_first(world.machine(i));
    restore();
    for (Index i = 0; i < 3; ++i) world.machines.stop(world.machine(i));
    world.run_for(5);
    backup = world.store;
  }
  void start_with_its_files(Index number) {
    Machine& machine = world.machine(number);
    machine.disk = disks.at(machine.info.name);
    world.machines.start(machine);
  }

  std::map<NodeName, decltype(Machine::disk)> disks;
};

TEST_F(ArchivedSinceTwoRestores, IsNotWhatWasRepairedBetweenThem) {
  for (Index i = 0; i < 4; ++i) start_with_its_files(i);
  world.run_for(100);
  for (Index i = 0; i < 3; ++i) world.machines.stop(world.machine(i));
  erase_the_first(world.machine(3));
  restore();
  EXPECT_EQ(snapshots(), Json({10, 20}));
}

TEST_F(ArchivedSinceTwoRestores, IsNotGivenUpOnAWordThatComesBeforeTheRecordsAreRefuted) {
  for (Index i = 0; i < 3; ++i) start_with_its_files(i);
  world.run_for(100);
  for (Index i = 0; i < 3; ++i) world.machines.stop(world.machine(i));
  erase_the_first(world.machine(3));
  world.records = Records::copied;
  world.replace_leader(1);
  for (auto& [id, copies] : world.store.written) backup.written[id].merge(copies);
  world.store = backup;
  world.seen.clear();
  world.machines.start(world.machine(3));
  world.run_for(5);
  for (Index i = 0; i < 3; ++i) world.machines.start(world.machine(i));
  world.run_for(5);
  world.ask("accept-loss", "", {{"delete_saves", true}});
  world.run_for(5);
  EXPECT_EQ(snapshots(), Json({10, 20}));
}

TEST_F(ArchivedSinceTwoRestores, IsNotWhatAWorkerHasBroughtBack) {
  erase_the_first(world.machine(3));
  world.machines.start(world.machine(3));
  world.run_for(10);
  start_with_its_files(0);
  world.run_for(10);
  EXPECT_EQ(snapshots(), Json({10, 20}));
}

TEST_F(ArchivedSinceTwoRestores, IsNotWhatHasMerelyVanishedFromEveryDisk) {
  erase_the_first(world.machine(3));
  world.machines.start(world.machine(3));
  world.run_for(10);
  for (Index i = 0; i < 3; ++i) world.machines.start(world.machine(i));
  world.run_for(10);
  EXPECT_EQ(snapshots(), Json({10, 20}));
}

TEST_F(ArchivedSince, IsGivenUpThoughAHolderHasLostItsDisk) {
  archive_the_first();
  world.machines.wipe(world.machine(0));
  world.machines.start(world.machine(0));
  restore();
  EXPECT_EQ(snapshots(), Json({20}));
}

TEST_F(ArchivedSince, IsNotWhatHasVanishedBeforeALaterOneThatWas) {
  world.ask("forget", job, {{"step", 20}});
  world.run_for(100);
  world.replace_leader(1);
  for (Index i = 0; i < 4; ++i) erase_the_first(world.machine(i));
  restore();
  EXPECT_EQ(snapshots(), Json({10}));
}

TEST_F(ArchivedSince, IsNotWhatWentWithADisk) {
  world.replace_leader(1);
  for (Index i = 0; i < 3; ++i) erase_the_first(world.machine(i));
  const Mark mark = world.machine(3).mark;
  world.machines.stop(world.machine(3));
  world.machines.wipe(world.machine(3));
  world.machine(3).mark = mark;
  world.machines.start(world.machine(3));
  restore();
  EXPECT_EQ(snapshots(), Json({10, 20}));
}

TEST_F(ArchivedSince, IsNotWhatHasMovedToAnotherWorker) {
  world.machines.add("");
  world.ask("drain", "w0000");
  world.run_for(100);
  world.replace_leader(1);
  for (Index i = 0; i < 4; ++i) erase_the_first(world.machine(i));
  restore();
  EXPECT_EQ(snapshots(), Json({10, 20}));
}

TEST_F(ArchivedSince, IsNotWhatHasMovedToWorkersThatAreOff) {
  for (Index i = 0; i < 4; ++i) world.machines.add("");
  for (Index i = 0; i < 4; ++i) world.ask("drain", world.machine(i).info.name);
  world.run_for(100);
  world.replace_leader(1);
  for (Index i = 0; i < 4; ++i) {
    erase_the_first(world.machine(i));
    world.machines.stop(world.machine(4 + i));
  }
  restore();
  EXPECT_EQ(snapshots(), Json({10, 20}));
}

TEST_F(ArchivedSince, IsNotWhatHasMovedThoughItsNamedWorkersCallALaterLeader) {
  world.machines.add("");
  world.ask("drain", "w0000");
  world.run_for(100);
  world.replace_leader(1);
  for (Index i = 0; i < 4; ++i) {
    erase_the_first(world.machine(i));
    world.machines.stop(world.machine(i));
  }
  restore();
  world.replace_leader(1);
  for (Index i = 0; i < 4; ++i) world.machines.start(world.machine(i));
  world.run_for(10);
  EXPECT_EQ(snapshots(), Json({10, 20}));
}

TEST(Forgetting, WhatWasReadInAnotherHistoryStays) {
  World world(2, 1);
  Case settings = small_case(1, 30);
  settings.output.snapshot_times = {10};
  const JobId job = world.submit(settings);
  world.run_until(job, "finished", 30);
  const double date = world.status(job)["history"].back()["date"];
  EXPECT_EQ(world.ask("forget", job, {{"step", 10}, {"attempt_date", date + 1}}).status, 412);
  EXPECT_EQ(world.status(job)["snapshots"], Json::array({10}));
  EXPECT_EQ(world.ask("forget", job, {{"step", 10}, {"attempt_date", date}}).status, 200);
  EXPECT_EQ(world.status(job)["snapshots"], Json::array());
}

TEST(Forgetting, TheStartOfAWaitingJobStays) {
  World world(2, 1);
  Case settings = small_case(1, 400);
  settings.output.snapshot_times = {0.2, 10, 20, 30};  // the model counts them in steps of 0.01
  const JobId parent = world.submit(settings);
  std::vector<JobId> members;
  for (const bool by_time : {false, true}) {
    Case member = small_case(1, 10);
    member.initial = {.kind = StartKind::job, .job = parent};
    if (by_time)
      member.own.edit<ParentSnapshot>().time = 0.2;
    else
      member.initial.step = Step(10);
    Json body = world.submission(member, "ada").body;
    body["after"] = parent;
    members.push_back(world.ask("submit", "", body).body.at("job"));
  }
  world.run_until([&] { return world.status(parent)["saved_step"] >= 40; }, 30);
  for (const Index step : {10, 20, 30}) world.ask("forget", parent, {{"step", step}});
  EXPECT_EQ(world.status(parent)["snapshots"], Json::array({10, 20}));
  for (const JobId& member : members) world.run_until(member, "finished", 200);
  for (const Index step : {10, 20}) world.ask("forget", parent, {{"step", step}});
  EXPECT_EQ(world.status(parent)["snapshots"], Json::array());
}

}  // namespace
}  // namespace millrace::model
