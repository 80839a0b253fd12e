#include <gmock/gmock.h>

#include "leader/world.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

// A job that has run on, and saved several times, since the store was copied.
struct Timeline : testing::Test {
  Timeline() {
    world.run_until([&] { return world.seen[job].saved_step >= 10; }, 30);
    backup = world.store;
    world.run_until([&] { return world.seen[job].saved_step >= 100; }, 60);
  }
  void cut_power() {
    for (auto& [name, machine] : world.machines.all) world.machines.stop(machine);
    world.replace_leader(1);
    latest = world.store;
  }
  void start_workers() {
    for (auto& [name, machine] : world.machines.all) world.machines.start(machine);
  }
  std::vector<std::set<CopyId>> disks() const {
    std::vector<std::set<CopyId>> all;
    for (const auto& [name, machine] : world.machines.all) all.push_back(machine.disk);
    return all;
  }
  static auto ids_of(const std::vector<std::set<CopyId>>& disks) {
    std::set<DatasetId> ids;
    for (const auto& disk : disks)
      for (const CopyId& copy : disk) ids.insert(copy.dataset);
    return ids;
  }

  World world{4, 1};
  JobId job = world.submit(small_case(4, 1'000'000));
  Store backup, latest;
};

TEST_F(Timeline, ALeaderWithOldRecordsDoesNothingUntilTheLatestReturn) {
  cut_power();
  const auto before = disks();
  const auto shown = std::exchange(world.seen, {});
  world.store = backup;
  start_workers();
  world.run_for(120);
  EXPECT_THAT(world.leader().complaint().value_or(""), HasSubstr("older than those seen by w0000"));
  EXPECT_EQ(world.ask("pause", job).status, 503);
  EXPECT_EQ(world.store.batches, backup.batches);
  EXPECT_TRUE(disks() == before);

  world.replace_leader(1);
  world.store = latest;
  world.seen = shown;
  world.run_until([&] { return world.seen[job].saved_step > shown.at(job).step; }, 60);
}

TEST_F(Timeline, OldRecordsAreKnownHoweverLongTheyHaveBeenLedWithoutTheWorkers) {
  cut_power();
  const auto before = disks();
  world.seen.clear();
  world.store = backup;
  for (Index term = 0; world.store.batches < 2 * latest.batches; ++term) {
    if (term % 20 == 0) world.replace_leader(0);
    world.ask("drain", "w0000", {{"undo", true}});
  }
  start_workers();
  world.run_for(60);
  EXPECT_TRUE(world.leader().complaint());
  EXPECT_TRUE(disks() == before);
}

TEST_F(Timeline, RecordsThatMayBeOldAreNotShownUntilAWorkerOfTheirsHasCalled) {
  cut_power();
  world.store = backup;
  world.records = Records::maybe_old;
  world.machines.add("");
  world.machines.wipe(world.machine(0));
  world.machines.start(world.machine(0));
  world.run_for(600);  // a client would see the step go back
  EXPECT_THAT(world.leader().missing_witnesses().value_or(""), HasSubstr("w0001, w0002 and w0003"));
  EXPECT_EQ(world.store.batches, backup.batches);
  world.machines.start(world.machine(1));
  world.run_until([&] { return world.leader().complaint().has_value(); }, 3);
}

TEST_F(Timeline, AWorkerThatMissedTheLaterRecordsDoesNotVouchAtOnce) {
  cut_power();
  world.store = backup;
  world.records = Records::maybe_old;
  world.machine(0).mark = {};
  world.run_for(100);
  world.machines.start(world.machine(0));
  world.run_for(8);
  start_workers();
  world.run_until([&] { return world.leader().complaint().has_value(); }, 3);
}

TEST_F(Timeline, AWorkerThatHasBeenDownSinceBeforeTheBackupNeverVouchesForIt) {
  world.machines.stop(world.machine(0));
  world.run_for(30);
  backup = world.store;
  const Index shown = world.seen[job].step;
  world.run_until([&] { return world.seen[job].saved_step > shown + 100; }, 120);
  cut_power();
  world.store = backup;
  world.records = Records::maybe_old;
  world.machines.start(world.machine(0));
  world.run_for(600);  // a client would see the step go back
  EXPECT_TRUE(world.leader().missing_witnesses());
  start_workers();
  world.run_until([&] { return world.leader().complaint().has_value(); }, 3);
}

TEST_F(Timeline, AnOrdinaryStartWaitsOnlyForMostWorkersOrForOneThatKeptRunningAndTenSeconds) {
  world.records = Records::maybe_old;
  cut_power();
  world.run_for(100);
  for (Index i = 0; i < 3; ++i) world.machines.start(world.machine(i));
  world.run_until([&] { return !world.leader().is_listening(); }, 0.5);
  world.machines.start(world.machine(3));
  for (const auto& [running, seconds] : {std::pair(2, 4.0), std::pair(1, 14.0)}) {
    const Index shown = world.seen[job].step;
    world.run_until([&] { return world.seen[job].saved_step > shown; }, 600);
    world.replace_leader(1);
    for (Index i = running; i < 4; ++i) world.machines.stop(world.machine(i));
    world.run_until([&] { return world.has_leader() && !world.leader().is_listening(); }, seconds);
    for (Index i = running; i < 4; ++i) world.machines.start(world.machine(i));
  }
}

// A snapshot of a whole volume looks like an ordinary start.
TEST_F(Timeline, HalfTheWorkersDoNotVouchIfTheyHaveBeenOff) {
  for (const bool were_stopped_first : {false, true}) {
    for (auto& [name, machine] : world.machines.all) world.machines.stop(machine);
    if (were_stopped_first) world.run_for(30);
    world.records = Records::maybe_old;
    world.replace_leader(1);
    for (Index i = 0; i < 2; ++i) world.machines.start(world.machine(i));
    world.run_for(600);
    EXPECT_THAT(world.leader().missing_witnesses().value_or(""), HasSubstr("w0002 and w0003."));
    world.machines.start(world.machine(2));
    world.run_until([&] { return !world.leader().is_listening(); }, 1);
    world.machines.start(world.machine(3));
    world.run_for(30);
  }
}

TEST(PowerCut, JobsGoOnByThemselvesThoughOneOfTwoRacksNeverReturns) {
  World world(8, 1, 2);
  const JobId job = world.submit(small_case(2, 1'000'000));
  world.run_until([&] { return world.seen[job].saved_step >= 30; }, 60);
  for (auto& [name, machine] : world.machines.all) world.machines.stop(machine);
  world.records = Records::maybe_old;
  world.replace_leader(1);
  const Index shown = world.seen[job].step;
  for (auto& [name, machine] : world.machines.all)
    if (machine.info.rack == "rack1") world.machines.start(machine);
  world.run_until([&] { return world.seen[job].saved_step > shown; }, 120);
}

TEST_F(Timeline, GoingOnWithoutTheWorkersGivesUpNothingOfTheirs) {
  cut_power();
  const auto before = disks();
  world.seen.clear();
  world.store = backup;
  world.records = Records::maybe_old;
  EXPECT_EQ(world.ask("accept-loss", "").body["accepted"], true);
  EXPECT_FALSE(world.leader().is_listening());
  start_workers();
  world.run_for(30);
  EXPECT_TRUE(world.leader().complaint());
  EXPECT_TRUE(disks() == before);
}

TEST_F(Timeline, AnOrderThatDoesNotSaySoDeletesNothing) {
  world.replace_leader(1);
  world.seen.clear();
  world.store = backup;
  world.run_for(30);
  const auto before = disks();
  EXPECT_THAT(world.ask("accept-loss", "").body.value("error", ""),
              testing::HasSubstr("--delete-saves"));
  world.run_for(30);
  EXPECT_TRUE(disks() == before);
}

TEST_F(Timeline, SavesThatTheLostRecordsHadReplacedAreNotDamage) {
  world.replace_leader(1);
  world.seen.clear();
  world.store = backup;
  world.run_for(30);
  EXPECT_EQ(world.ask("accept-loss", "", {{"delete_saves", true}}).body["accepted"], true);
  world.run_for(60);
  for (const Json& worker : world.leader().workers()) EXPECT_EQ(worker["damaged"], 0);
  EXPECT_EQ(world.status(job)["protection"]["workers"], -1);
}

// A worker does not repeat a long inventory to a leader that is silent.
TEST_F(Timeline, AnInventoryThatWasIgnoredIsAskedForOnceTheLossIsAccepted) {
  world.replace_leader(1);
  world.seen.clear();
  world.store = backup;
  world.run_for(30);
  Heartbeat repeat{.info = world.machine(0).info, .testimony = Testimony{world.machine(0).mark}};
  EXPECT_TRUE(world.leader().on_summary(world.now, first_summary(repeat)));
  world.ask("accept-loss", "", {{"delete_saves", true}});
  EXPECT_FALSE(world.leader().on_summary(world.now, first_summary(repeat)));
  repeat.inventory.emplace();
  EXPECT_TRUE(world.leader().on_summary(world.now, first_summary(repeat)));
}

TEST_F(Timeline, OnlyTheAdministratorsWordGivesUpWhatIsNewer) {
  world.ask("cancel", job);
  const JobId forgotten = world.submit(small_case(2, 1'000'000));
  world.run_until([&] { return world.seen[forgotten].saved_step > 0; }, 60);
  const auto newer = ids_of(disks());
  Machine& late = world.machine(0);
  world.machines.stop(late);
  world.replace_leader(1);
  world.seen.clear();
  world.store = backup;
  world.run_for(30);
  EXPECT_THAT(ids_of(disks()), testing::IsSupersetOf(newer));

  EXPECT_EQ(world.ask("accept-loss", "", {{"delete_saves", true}}).body["accepted"], true);
  world.replace_leader(1);
  world.machines.start(late);
  world.run_for(30);
  EXPECT_FALSE(world.leader().complaint());
  for (const DatasetId& id : ids_of(disks())) EXPECT_FALSE(newer.contains(id)) << id.text();

  world.ask("cancel", job);
  const JobId next = world.submit(small_case(4, 50));
  EXPECT_GT(std::stoi(next), std::stoi(forgotten));
  world.run_until(next, "finished", 60);
  EXPECT_EQ(world.ask("accept-loss", "").body["accepted"], false);
}

TEST_F(Timeline, ALossThatWasAcceptedInADrillGivesUpNothingThatTheDrillDidNotSee) {
  const auto start_on = [&](const Store& store) {
    world.store = store;
    world.seen.clear();
    start_workers();
    world.run_for(30);
  };
  const auto set_marks = [&](const Mark& mark) {
    for (auto& [name, machine] : world.machines.all) machine.mark = mark;
  };
  const Mark copied = world.machine(0).mark;
  world.run_for(30);
  cut_power();
  const Mark real = world.machine(0).mark;
  const auto before = disks();

  set_marks(copied);
  start_on(backup);
  for (auto& [name, machine] : world.machines.all) world.machines.stop(machine);
  ASSERT_EQ(world.ask("accept-loss", "", {{"delete_saves", true}}).body["accepted"], true);
  cut_power();

  set_marks(real);
  start_on(Store(latest));
  EXPECT_THAT(world.leader().complaint().value_or(""), HasSubstr("older than"));
  EXPECT_EQ(disks(), before);
}

// The loss is accepted before w0000 has called, which alone has seen the last commits.
struct LateWitness : Timeline {
  LateWitness() {
    const Mark earlier = world.machine(0).mark;
    world.run_for(30);
    cut_power();
    world.store = backup;
    world.seen.clear();
    for (const Index number : {1, 2, 3}) world.machine(number).mark = earlier;
  }
  void expect_it_to_be_heeded() {
    for (const Index number : {1, 2}) world.machines.start(world.machine(number));
    world.run_for(30);
    ASSERT_EQ(world.ask("accept-loss", "", {{"delete_saves", true}}).body["accepted"], true);
    world.machines.start(world.machine(3));
    world.run_for(30);
    EXPECT_FALSE(world.leader().complaint());
    const auto disk = world.machine(0).disk;
    world.machines.start(world.machine(0));
    world.run_for(30);
    EXPECT_THAT(world.leader().complaint().value_or(""), HasSubstr("seen by w0000"));
    EXPECT_EQ(world.machine(0).disk, disk);
  }
};

TEST_F(LateWitness, IsHeededThoughTheOldRecordsHaveBeenLedSince) {
  world.records = Records::copied;
  world.run_for(30);
  ASSERT_EQ(world.ask("accept-loss", "", {{"delete_saves", false}}).body["accepted"], true);
  world.run_for(5);
  expect_it_to_be_heeded();
}

TEST_F(LateWitness, IsHeededThoughTheMarksHaveNoDates) {
  for (auto& [name, machine] : world.machines.all) machine.mark.date = 0;
  expect_it_to_be_heeded();
}

}  // namespace
}  // namespace millrace::model
