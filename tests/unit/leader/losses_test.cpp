#include <gmock/gmock.h>

#include "cluster/leader/state/log.hpp"
#include "cluster/leader/state/records.hpp"
#include "leader/world.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

// A job that has finished, beside one that runs on.
struct Losses : testing::Test {
  Losses() {
    world.run_until(job, "finished", 60);
    world.run_for(5);
    save = std::ranges::find_if(world.store.manifests, [&](const auto& entry) {
             return entry.second.id.job == job;
           })->second;
  }
  void lose(const std::string& key) {
    world.store.state.records.erase(key);
    world.store.state.files.erase(key);
    world.store.state.lost.insert(key);
  }
  void expect_the_other_to_go_on() {
    const Index shown = world.seen[other].step;
    world.run_for(100);
    EXPECT_GT(world.seen[other].saved_step, shown);
  }

  World world{4, 1};
  JobId job = world.submit(small_case(2, 30));
  JobId other = world.submit(small_case(2, 1'000'000));
  Manifest save;
};

TEST_F(Losses, ASnapshotWithoutItsManifestIsKeptAndNamedUntilItIsGivenUp) {
  // The workers hold an earlier field of the job, and only the key of its manifest is left.
  DatasetId snapshot = save.id;
  snapshot.step = Step(5);
  const CopyId copy{snapshot, Rank(0)};
  lose(leader::dataset_key(snapshot));
  world.replace_leader(0);
  world.machine(0).disk.insert(copy);
  expect_the_other_to_go_on();
  EXPECT_FALSE(world.store.declared_dead.contains(snapshot));
  EXPECT_THAT(world.status(job)["warnings"].dump(), HasSubstr("manifest of its field at step 5"));
  EXPECT_THAT(world.ask("hold", job).body.dump(), HasSubstr("manifest of its field at step 5"));

  world.ask("forget", job, {{"step", 5}});
  EXPECT_EQ(world.ask("hold", job).status, 200);
  world.run_until([&] { return world.store.declared_dead.contains(snapshot); }, 60);
}

TEST_F(Losses, AcceptingAnotherLossKeepsASnapshotWithoutItsManifest) {
  DatasetId snapshot = save.id;
  snapshot.step = Step(5);
  lose(leader::dataset_key(snapshot));
  world.store.state.is_complete = false;
  world.seen.clear();
  world.replace_leader(0);
  world.machine(0).disk.insert({snapshot, Rank(0)});
  world.run_for(10);
  EXPECT_EQ(world.ask("accept-loss", "", {{"delete_saves", true}}).body["accepted"], true);
  expect_the_other_to_go_on();
  EXPECT_FALSE(world.store.declared_dead.contains(snapshot));
}

TEST_F(Losses, AJobWithoutItsRecordKeepsItsStepAndItsSave) {
  lose(std::string(leader::kProgressPrefix) + job);
  world.seen.erase(job);
  world.replace_leader(0);
  expect_the_other_to_go_on();
  EXPECT_THAT(world.status(job)["reason"].dump(), HasSubstr("lost the record"));
  EXPECT_EQ(world.status(job)["step"], 30);
  EXPECT_EQ(world.ask("hold", job).body["save"], Json(save.id));
  EXPECT_TRUE(world.machines.is_whole(save));
}

TEST_F(Losses, WhateverNeedsALostRecordOfAJobNamesIt) {
  const Store sound = world.store;
  Case child = small_case(1, 10);
  child.initial.kind = StartKind::job;
  child.initial.job = job;
  for (const auto& [key, words] : {std::pair("spec/" + job, "lost its case"),
                                   {leader::dataset_key(save.id), "lost the manifest"},
                                   {"attempt/" + job, "lost the record of its attempts"}}) {
    world.store.state.lost.clear();
    lose(key);
    world.seen.erase(job);
    world.replace_leader(0);
    EXPECT_THAT(world.ask("hold", job).body.dump(), HasSubstr(words));
    if (key.starts_with("attempt")) break;
    EXPECT_THAT(world.ask("submit", "", world.submission(child, "ada").body).body.dump(),
                HasSubstr(words));
    world.store.state.files[key] = sound.state.files.at(key);
  }
}

TEST_F(Losses, LostRowsAreComputedAgainWithoutTheStepGoingBack) {
  world.run_until([&] { return world.seen[other].step > world.seen[other].saved_step + 3; }, 60);
  for (auto& [name, machine] : world.machines.all) world.machines.stop(machine);
  world.replace_leader(1);
  std::vector<Row>& rows = world.store.state.unsaved_rows.at(other);
  ASSERT_FALSE(rows.empty());
  for (Row& row : rows) row = leader::lost_row(row.step);
  for (auto& [name, machine] : world.machines.all) world.machines.start(machine);
  expect_the_other_to_go_on();
}

TEST_F(Losses, RecordsThatLackSomethingUnknownWaitForTheAdministrator) {
  world.store.state.records.erase(std::string(leader::kProgressPrefix) + job);
  world.store.state.is_complete = false;
  world.seen.clear();
  world.replace_leader(0);
  world.run_for(100);
  EXPECT_THAT(world.leader().complaint().value_or(""), HasSubstr("damaged"));
  EXPECT_TRUE(world.machines.is_whole(save));
  EXPECT_EQ(world.ask("accept-loss", "", {{"delete_saves", true}}).body["accepted"], true);
  expect_the_other_to_go_on();
}

// The store as it was, and what has happened since.
struct Restore : testing::Test {
  Restore() {
    world.run_until([&] { return world.seen[job].saved_step > 0; }, 60);
    backup = world.store;
  }
  void restore(Records records) {
    world.replace_leader(1);
    world.store = backup;
    world.records = records;
    world.seen.clear();
  }

  World world{4, 1};
  JobId job = world.submit(small_case(4, 1'000'000));
  Store backup;
};

TEST_F(Restore, ACopyIsNotShownUntilEveryWorkerThatWasUpHasCalled) {
  for (Index i = 0; i < 3; ++i) world.machines.stop(world.machine(i));
  world.run_for(30);
  world.machines.stop(world.machine(3));
  restore(Records::copied);
  for (Index i = 0; i < 3; ++i) world.machines.start(world.machine(i));
  world.run_for(600);
  EXPECT_THAT(world.leader().missing_witnesses().value_or(""), HasSubstr("hear from w0003."));
  world.machines.start(world.machine(3));
  world.run_until([&] { return world.leader().complaint().has_value(); }, 3);
}

TEST_F(Restore, TheIdOfAJobThatWasOnlyQueuedIsNeverUsedAgain) {
  world.ask("pause", job);
  world.run_until(job, "paused", 30);
  backup = world.store;
  std::set<JobId> ids;
  for (int restores = 0; restores < 3; ++restores) {
    Request waiting = world.submission(small_case(4, 10), "ada");
    waiting.body["after"] = job;
    EXPECT_TRUE(ids.insert(world.ask("submit", "", waiting.body).body.at("job")).second);
    world.run_for(5);
    restore(Records::maybe_old);
    world.run_until([&] { return world.has_leader() && world.leader().complaint(); }, 10);
    world.ask("accept-loss", "", {{"delete_saves", true}});
    world.run_for(15);
  }
}

TEST_F(Restore, NorIsOneThatWasGivenAfterTheWaitForAWorkerWasEnded) {
  world.ask("pause", job);
  world.run_until(job, "paused", 30);
  world.run_for(5);
  backup = world.store;
  world.machines.stop(world.machine(0));
  std::set<JobId> ids;
  for (int restores = 0; restores < 2; ++restores) {
    restore(Records::copied);
    world.run_for(15);
    EXPECT_EQ(world.ask("accept-loss", "", {{"delete_saves", restores > 0}}).body["accepted"],
              true);
    world.run_for(15);
    Request waiting = world.submission(small_case(1, 10), "ada");
    waiting.body["after"] = job;
    EXPECT_TRUE(ids.insert(world.ask("submit", "", waiting.body).body.at("job")).second);
    world.run_for(5);
  }
}

TEST_F(Restore, ALossIsAcceptedThoughAWorkerOfAPausedJobHasBeenRemoved) {
  const NodeName name = world.machine(0).info.name;
  world.ask("pause", job);
  world.run_until(job, "paused", 30);
  world.crash(world.machine(0));
  world.run_until([&] { return world.ask("remove", name).status == 200; }, 120);
  world.machines.add("");
  world.run_for(10);
  backup = world.store;
  const Index shown = world.seen[job].step;
  world.ask("resume", job);
  world.run_until([&] { return world.seen[job].step > shown; }, 60);
  restore(Records::current);
  world.run_until([&] { return world.has_leader() && world.leader().complaint(); }, 10);
  EXPECT_EQ(world.ask("accept-loss", "", {{"delete_saves", true}}).body["accepted"], true);
}

TEST(Restored, UploadsHaveOtherNamesThoughTermsAreCountedAgain) {
  const auto first_upload = [](double date) {
    World world(2, 1);
    world.clock_offset = date;
    world.replace_leader(0);
    world.run_for(5);
    const Grid grid = small_case(1, 1).grid;
    return world.ask("upload", "", {{"grid", grid}, {"slabs", std::vector{grid.cells()}}})
        .body.at("upload");
  };
  EXPECT_NE(first_upload(1e9), first_upload(1e9 + 1));
}

TEST(Dates, FollowAClockThatIsSetRight) {
  World world(1, 1);
  world.run_for(5);
  world.leader().set_unix_offset(world.clock_offset + 6 * 3600);
  const JobId job = world.submit(small_case(1, 10));
  EXPECT_NEAR(world.status(job)["submitted"], world.clock_offset + 6 * 3600 + world.now, 5);
}

}  // namespace
}  // namespace millrace::model
