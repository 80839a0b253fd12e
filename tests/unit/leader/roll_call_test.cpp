#include <gmock/gmock.h>

#include "leader/world.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

// An idle cluster.
struct RollCall : testing::Test {
  RollCall() { world.run_for(10); }
  // Only the first worker hears of what comes after the backup.
  JobId go_on_after_a_backup() {
    for (Index i = 1; i < 4; ++i) world.machines.stop(world.machine(i));
    backup = world.store;
    JobId job = world.submit(small_case(1, 10));
    world.run_until(job, "finished", 120);
    world.run_for(5);
    world.seen.clear();
    return job;
  }
  void cut_power(Records records) {
    for (auto& [name, machine] : world.machines.all) world.machines.stop(machine);
    world.records = records;
    world.replace_leader(1);
  }
  void start(std::initializer_list<Index> numbers) {
    for (const Index number : numbers) world.machines.start(world.machine(number));
  }
  // With the workers' notes, so that nobody knows better. The job is then forgotten.
  JobId restore_everything_and_submit() {
    const Store records = world.store;
    const Mark mark = world.machine(0).mark;
    cut_power(Records::copied);
    start({0, 1, 2, 3});
    expect_the_wait_to_end();
    JobId job = world.submit(small_case(1, 10));
    world.run_until(job, "finished", 120);
    cut_power(Records::copied);
    world.store = records;
    world.seen.clear();
    for (auto& [name, machine] : world.machines.all) {
      machine.mark = mark;
      machine.disk.clear();
    }
    return job;
  }
  // Of another machine, with an empty disk.
  Heartbeat namesake_of(Index number) {
    WorkerInfo info = world.machine(number).info;
    info.boot_id = info.disk_id = info.storage.host = "another";
    return {.info = info, .inventory = {{}}, .testimony = Testimony{}};
  }
  void expect_the_wait_to_end() {
    world.run_until([&] { return world.has_leader() && !world.leader().is_listening(); }, 14);
    EXPECT_FALSE(world.leader().complaint());
  }

  World world{4, 1};
  Store backup;
};

TEST_F(RollCall, ACopyWaitsForADiskWhoseFolderIsEmpty) {
  go_on_after_a_backup();
  cut_power(Records::copied);
  world.store = backup;
  world.machines.wipe(world.machine(0));  // or it was not mounted
  start({0, 1, 2, 3});
  world.run_for(100);
  EXPECT_THAT(world.leader().missing_witnesses().value_or(""), HasSubstr("w0000 has another disk"));
}

TEST_F(RollCall, ADiskThatHasLostItsNoteVouchesForNoCopy) {
  go_on_after_a_backup();
  cut_power(Records::copied);
  world.store = backup;
  world.machine(0).mark = {};
  start({0, 1, 2, 3});
  world.run_for(100);
  EXPECT_THAT(world.leader().missing_witnesses().value_or(""), HasSubstr("hear from w0000."));
}

TEST_F(RollCall, IdsLeapAfterACopyThoughNoWorkerKnowsBetter) {
  EXPECT_GT(std::stoll(restore_everything_and_submit()), 100'000);
}

TEST_F(RollCall, AWholeBackupThatIsRestoredTwiceUsesNoIdAgain) {
  const JobId first = restore_everything_and_submit();
  start({0, 1, 2, 3});
  expect_the_wait_to_end();
  const JobId second = world.submit(small_case(1, 10));
  EXPECT_NE(first, second);
}

TEST_F(RollCall, AnOrdinaryStartOutlivesTheLossOfEveryNote) {
  cut_power(Records::maybe_old);
  for (auto& [name, machine] : world.machines.all) machine.mark = {};
  start({0, 1, 2, 3});
  expect_the_wait_to_end();
}

struct RollCallOfAnEarlierRelease : RollCall {
  RollCallOfAnEarlierRelease() {
    for (auto& [name, machine] : world.machines.all) {
      machine.info.assignment_version = 2;
      world.machines.start(machine);
    }
    world.run_for(10);
  }
  // The first worker's folder is then as that release may have left it, with no trace of a note.
  JobId restore_beside_a_worker_without_a_note() {
    JobId forgotten = go_on_after_a_backup();
    cut_power(Records::copied);
    world.store = backup;
    world.machine(0).mark = {};
    start({0, 1, 2, 3});
    world.run_for(30);
    return forgotten;
  }
};

TEST_F(RollCallOfAnEarlierRelease, ACopyAwaitsEveryDisk) {
  cut_power(Records::copied);
  start({0, 1, 2});
  world.run_for(100);
  world.replace_leader(1);
  world.run_for(5);
  world.leader().on_summary(world.now, first_summary(namesake_of(3)));
  world.run_for(100);
  EXPECT_THAT(world.leader().missing_witnesses().value_or(""), HasSubstr("w0003 has another disk"));
  start({3});
  expect_the_wait_to_end();
}

TEST_F(RollCallOfAnEarlierRelease, ADiskThatHasLostItsNoteVouchesForNoCopy) {
  cut_power(Records::copied);
  start({1, 2, 3});
  world.run_for(2);
  world.leader().on_summary(world.now, first_summary({.info = world.machine(0).info,
                                                      .testimony = Testimony{.is_lost = true}}));
  world.run_for(100);
  EXPECT_THAT(world.leader().missing_witnesses().value_or(""), HasSubstr("hear from w0000."));
}

TEST_F(RollCallOfAnEarlierRelease, ACopyThatIsTakenOnTrustUsesNoIdAgain) {
  const JobId forgotten = restore_beside_a_worker_without_a_note();
  world.ask("accept-loss", "");
  EXPECT_GT(std::stoi(world.submit(small_case(1, 10))), std::stoi(forgotten));
}

TEST_F(RollCallOfAnEarlierRelease, AWorkerWithNoTraceOfANoteVouchesForNoCopy) {
  restore_beside_a_worker_without_a_note();
  EXPECT_THAT(world.leader().missing_witnesses().value_or(""), HasSubstr("hear from w0000."));
}

TEST_F(RollCallOfAnEarlierRelease, NorDoesOneWhoseReleaseKeepsNoNotes) {
  cut_power(Records::copied);
  start({1, 2, 3});
  world.run_for(2);
  world.leader().on_summary(world.now, first_summary({.info = world.machine(0).info}));
  world.run_for(100);
  EXPECT_THAT(world.leader().missing_witnesses().value_or(""), HasSubstr("hear from w0000."));
}

TEST_F(RollCallOfAnEarlierRelease, AnUpgradeInPlaceNeedsNoNotes) {
  cut_power(Records::maybe_old);
  for (auto& [name, machine] : world.machines.all) machine.mark = {};
  start({0, 1, 2, 3});
  expect_the_wait_to_end();
}

TEST_F(RollCall, NamesakesElsewhereStandInForNobody) {
  go_on_after_a_backup();
  cut_power(Records::maybe_old);
  world.store = backup;
  world.run_for(2);
  for (Index i = 0; i < 4; ++i) world.leader().on_summary(world.now, first_summary(namesake_of(i)));
  world.run_for(100);
  EXPECT_TRUE(world.leader().missing_witnesses());
  start({0});
  world.run_until([&] { return world.leader().complaint().has_value(); }, 3);
}

TEST_F(RollCall, AWitnessCountsThoughANamesakeHasCalledFirst) {
  cut_power(Records::maybe_old);
  world.run_for(2);
  world.leader().on_summary(world.now, first_summary(namesake_of(0)));
  start({0, 1, 2});
  expect_the_wait_to_end();
}

TEST_F(RollCall, ANewWorkerFromAnImageOfAWitnessIsNone) {
  cut_power(Records::copied);
  start({1, 2, 3});
  world.run_for(2);
  Heartbeat clone = namesake_of(0);
  clone.info.name = "clone";
  clone.info.disk_id = world.machine(0).info.disk_id;
  clone.testimony->mark = world.machine(0).mark;
  world.leader().on_summary(world.now, first_summary(clone));
  world.run_for(100);
  EXPECT_THAT(world.leader().missing_witnesses().value_or(""), HasSubstr("hear from w0000."));
}

TEST_F(RollCall, ADeadWorkerIsNotAwaitedBecauseTheOthersFoldersWereEmptied) {
  world.crash(world.machine(3));
  world.run_for(30);
  cut_power(Records::maybe_old);
  for (Index i = 0; i < 3; ++i) world.machines.wipe(world.machine(i));
  start({0, 1, 2});
  expect_the_wait_to_end();
}

// Or a backup that was made just before could be refuted only by workers that it does not await.
TEST_F(RollCall, EveryWitnessLearnsOfAStartThoughNothingElseHasChanged) {
  const Mark before = world.machine(0).mark;
  world.records = Records::maybe_old;
  world.replace_leader(1);
  world.run_for(5);
  EXPECT_NE(world.machine(0).mark.author, before.author);
}

TEST_F(RollCall, AnOrderToEndAWaitDeletesNothingOnceAWorkerHasShownNewerRecords) {
  go_on_after_a_backup();
  const auto saves = world.machine(0).disk.size();
  cut_power(Records::copied);
  world.store = backup;
  world.run_for(20);
  EXPECT_THAT(world.leader().missing_witnesses().value_or(""), HasSubstr("--keep-saves"));
  EXPECT_EQ(world.ask("accept-loss", "", {{"delete_saves", true}}).status, 400);
  start({0, 1, 2, 3});
  for (Index leaders = 0; leaders < 2; ++leaders) {
    world.run_for(5);
    for (const Json& order : {Json::object(), Json{{"delete_saves", false}}})
      EXPECT_THAT(world.ask("accept-loss", "", order).body.value("error", ""),
                  HasSubstr("--delete-saves"));
    world.replace_leader(1);
  }
  world.run_for(30);
  EXPECT_EQ(world.machine(0).disk.size(), saves);
  EXPECT_EQ(world.ask("accept-loss", "", {{"delete_saves", true}}).status, 200);
  world.run_for(30);
  EXPECT_LT(world.machine(0).disk.size(), saves);
}

TEST_F(RollCall, ANamesakeThatMissedAnAcceptedLossHasNobodyElseRecalled) {
  go_on_after_a_backup();
  cut_power(Records::maybe_old);
  world.store = backup;
  start({0, 1, 2, 3});
  world.run_for(5);
  EXPECT_EQ(world.ask("accept-loss", "", {{"delete_saves", true}}).body["accepted"], true);
  world.run_for(30);
  world.leader().take_output(world.now);
  world.leader().on_summary(world.now, first_summary(namesake_of(0)));
  EXPECT_TRUE(world.leader().take_output(world.now).bulletins.empty());
}

}  // namespace
}  // namespace millrace::model
