// How jobs get lost data back from their kept copies.
#include "leader/kept_copies.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

TEST_F(KeptCopies, ARebuildFromTheTargetDoesNotSayThatItIsStillAway) {
  start();
  await_copy_of(10);
  target_.denies_until = world_.now + 100;
  world_.run_for(95);
  EXPECT_THAT(warnings(), HasSubstr("cannot be written"));
  replace_all_disks();
  world_.run_until([&] { return target_.shards_fetched > 0; }, 200);
  EXPECT_EQ(status()["kept_trouble"], Json());
}

TEST_F(KeptCopies, ABranchsStartIsFetchedThoughItsParentHasSavedSince) {
  start(small_case(1, 40));
  await_copy_of(40);
  const JobId child = world_.submit(branch(small_case(1, 20)));
  world_.ask("pause", child);
  world_.ask("extend", job_, {{"steps", 60}});
  await_copy_of(60);
  ASSERT_EQ(world_.status(child)["saved_step"], 0);
  replace_all_disks();
  world_.ask("resume", child);
  world_.run_until(child, "finished", 200);
}

TEST_F(KeptCopies, AFinishedJobIsFetchedOnceTheTargetAnswersAndNothingIsComputed) {
  start(with_output(100, 2));
  await_copy_of(100);
  const auto before = results();
  target_.denies_until = world_.now + 100;
  replace_all_disks();
  world_.run_for(90);
  EXPECT_THAT(warnings(), HasSubstr("cannot be read: access is denied"));
  expect_whole();
  EXPECT_EQ(results(), before);
  EXPECT_EQ(rebuild_attempts(), 0);
  EXPECT_EQ(warnings(), "[]");
}

TEST_F(KeptCopies, OnlyTheLostShardsAreFetched) {
  start(small_case(4, 40));
  await_copy_of(40);
  for (auto& [name, machine] : world_.machines.all) {
    world_.crash(machine);
    std::erase_if(machine.disk, [](const CopyId& copy) { return copy.rank == Rank(2); });
    world_.machines.start(machine);
  }
  world_.run_for(100);
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(target_.shards_fetched, 1);
}

TEST_F(KeptCopies, ARunningJobGoesOnAcrossAChangeOfLayoutSinceTheCopy) {
  start(with_output(200, 2));
  await_copy_of(10);
  world_.ask("resize", job_, {{"workers", 1}});
  world_.run_until([&] { return saved() >= 100; }, 55);
  ASSERT_EQ(status()["lineage"], 2);
  ASSERT_LE(kept(), 20);
  replace_all_disks();
  expect_whole();
  EXPECT_EQ(stored(DatasetKind::upload), 0);
}

TEST_F(KeptCopies, ADamagedGenerationGivesWayToTheOneBeforeAndIsWrittenAgain) {
  start(with_output(300));
  await_copy_of(300);
  const auto before = results();
  damage(300);
  replace_all_disks();
  world_.run_until([&] { return warnings().find("is damaged") != std::string::npos; }, 60);
  EXPECT_LT(kept(), 300);
  expect_whole();
  EXPECT_EQ(results(), before);
  EXPECT_EQ(kept(), 300);
  EXPECT_TRUE(target_.damaged.empty());
}

TEST_F(KeptCopies, WithBothDamagedTheJobWaitsUntilTheTargetIsMended) {
  start();
  await_copy_of(200);
  for (const Index step : generations()) damage(step);
  replace_all_disks();
  world_.run_for(200);
  EXPECT_EQ(status()["state"], "paused");
  EXPECT_TRUE(status()["kept"].is_null());
  EXPECT_THAT(warnings(), HasSubstr("is damaged"));
  EXPECT_THAT(warnings(), HasSubstr("`millrace unpack`"));
  target_.damaged.clear();
  world_.ask("keep", "", {{"place", KeptPlace{"/kept"}}});
  await_a_new_save(100);
}

TEST_F(KeptCopies, AnotherBuildIsOfferedTheCopyAsANewJob) {
  start();
  await_copy_of(10);
  world_.run_for(20);
  for (auto& [name, machine] : world_.machines.all) machine.info.build = "b";
  replace_all_disks();
  world_.run_for(300);
  EXPECT_THAT(warnings(), HasSubstr("`millrace unpack /kept/job-1-ada-"));
}

TEST_F(KeptCopies, OutputThatWasLostBeforeItWasCopiedIsNotSoughtThere) {
  start(with_output(1000, 6));
  world_.run_until([&] { return saved() >= 100; }, 50);
  lose_copies(DatasetKind::save, Step(70));
  world_.watchers.emplace_back([&](bool) {
    for (const auto& errand : world_.leader().errands())
      if (const auto* const fetch = std::get_if<FetchErrand>(&errand->task))
        require(fetch->source.step != Step(70), "it is fetched");
  });
  await_copy_of(700);
}

TEST_F(KeptCopies, RoutineEventsCrowdNoNoticeOfALossOrARepairOutOfTheLog) {
  finish_while_the_target_is_down();
  replace_all_disks();
  target_.denies_until = 0;
  world_.run_for(1500);
  expect_whole();
  const Index end = saved() + 100;
  ASSERT_EQ(world_.ask("extend", job_, {{"steps", end}}).status, 200);
  world_.run_until([&] { return saved() == end; }, 200);
  const std::string log = world_.leader().logs(job_)->at("events").dump();
  for (const char* notice :
       {"submitted by", "trouble with its kept copy", "so it is computed again",
        "has been made again", "has been joined again"})
    EXPECT_THAT(log, testing::HasSubstr(notice));
}

TEST_F(KeptCopies, RecordsAreToldToBeJoinedAgainThoughACheckFindsThemBeforeTheirReport) {
  finish_while_the_target_is_down();
  for (auto& [name, machine] : world_.machines.all) {
    std::erase_if(machine.disk, [](const CopyId& copy) { return term_that_joins(copy.dataset); });
    machine.inventory_changed = machine.withholds_joins = true;
  }
  target_.denies_until = 0;
  world_.run_for(1500);
  expect_whole();
  EXPECT_THAT(world_.leader().logs(job_)->at("events").dump(), HasSubstr("has been joined again"));
}

TEST_F(KeptCopies, RecordsThatAnEarlierReleaseJoinedAreComputedAgain) {
  finish_while_the_target_is_down();
  for (const DatasetId& id : world_.store.kept) {
    Bytes& file = world_.store.state.files.at(leader::dataset_key(id));
    auto dataset = leader::unpack<leader::DatasetRecord>(file);
    if (term_that_joins(id)) dataset.follows.reset();
    file = leader::pack(dataset);
  }
  world_.replace_leader(0);
  const auto before = results();
  replace_all_disks();
  target_.denies_until = 0;
  world_.run_for(1500);
  EXPECT_EQ(warnings(), "[]");
  expect_whole();
  EXPECT_EQ(results(), before);
}

TEST_F(KeptCopies, JoinedRecordsThatAreNotFoundAfterAnAcceptedLossAreComputedAgain) {
  finish_while_the_target_is_down();
  const auto before = results();
  Store backup = world_.store;
  world_.submit(small_case(1, 10));
  world_.run_for(30);
  world_.replace_leader(1);
  for (auto& [id, copies] : world_.store.written) backup.written[id].merge(copies);
  world_.store = backup;
  world_.seen.clear();
  world_.follow(job_);
  world_.run_until([&] { return world_.has_leader() && world_.leader().complaint(); }, 10);
  world_.run_for(5);
  for (auto& [name, machine] : world_.machines.all) {
    world_.crash(machine);
    machine.disk.clear();
    world_.machines.start(machine);
  }
  ASSERT_EQ(world_.ask("accept-loss", "", {{"delete_saves", true}}).status, 200);
  target_.denies_until = 0;
  world_.run_for(1500);
  EXPECT_EQ(warnings(), "[]");
  expect_whole();
  EXPECT_EQ(results(), before);
}

TEST_F(KeptCopies, AGenerationThatCannotBeReadGivesWayToTheOneBefore) {
  start(with_output(300));
  await_copy_of(300);
  const auto before = results();
  target_.unreadable = {record().generations.back().save};
  target_.denies_until = world_.now + 200;  // so that both have failed
  replace_all_disks();
  world_.run_for(300);
  expect_whole();
  EXPECT_EQ(results(), before);
}

TEST_F(KeptCopies, AnAbsentTargetGivesWayToAFallback) {
  start();
  stop_others();
  await_copy_of(200);
  target_.denies_until = kForEver;
  lose_own_disk();
  start_others();
  await_a_new_save(300);
}

TEST_F(KeptCopies, AFormerTargetIsReadWithItsOwnKeys) {
  name_target({"s3://old", {1}});
  start(small_case(1, 40));
  await_copy_of(40);
  replace_all_disks();
  world_.run_for(5);
  name_target({"/next"});
  name_target({"s3://new", {2}});
  world_.watchers.emplace_back([&](bool) {
    for (const auto& errand : world_.leader().errands())
      EXPECT_EQ(errand->place.secrets.at(0), errand->place.address.starts_with("s3://old") ? 1 : 2);
  });
  world_.run_for(100);
  EXPECT_EQ(protection(), 3);
  EXPECT_THAT(record().generations.back().place, HasSubstr("s3://new/"));
}

TEST_F(KeptCopies, WithNoTargetAJobThatHasLostItsSaveIsToldOfItsCopy) {
  start(small_case(1, 40));
  await_copy_of(40);
  world_.ask("keep", "", {{"off", true}});
  replace_all_disks();
  world_.run_for(60);
  EXPECT_THAT(warnings(), HasSubstr("`millrace unpack /kept/job-1-ada-"));
}

class KeptCopiesUnderFaults : public KeptCopies, public testing::WithParamInterface<int> {};

TEST_P(KeptCopiesUnderFaults, TheJobEndsWholeWithTheBitsOfAnUnbrokenRun) {
  Case settings = with_output(600, 2);
  settings.resources.layout = {1, 2};
  settings.resources.min_workers.reset();
  world_.machines.saves_each_snapshot = true;
  start(settings);
  await_copy_of(10);
  world_.random.seed(GetParam());
  world_.longest_commit_seconds = world_.longest_message_seconds = 0.5;
  for (Index fault = 0; fault < 20; ++fault) {
    world_.run_for(world_.uniform(0, 40));
    target_.seconds = world_.uniform(0, 10);
    if (const Index kind = world_.pick(5); kind == 0)
      replace_all_disks();
    else if (kind == 1)
      target_.denies_until = world_.now + world_.uniform(0, 60);
    else
      world_.replace_leader(world_.uniform(0, 3), world_.uniform(0, 10));
  }
  world_.run_until(job_, "finished", 1000);
  expect_whole();
  EXPECT_EQ(kept(), 600);
  EXPECT_EQ(stored(DatasetKind::upload), 0);
  for (const auto& [key, manifest] : world_.store.manifests)
    EXPECT_TRUE(world_.machines.is_whole(manifest));
  const auto disturbed = results();
  job_ = world_.submit(settings);
  world_.run_until(job_, "finished", 400);
  EXPECT_EQ(results(), disturbed);
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeptCopiesUnderFaults, testing::Range(0, 20));

class KeptCopiesAfterAnOutage : public KeptCopiesUnderFaults {};

TEST_P(KeptCopiesAfterAnOutage, RecordsThatWereJoinedMeanwhileAreComputedAgain) {
  Case settings = with_output(1000, 2);
  settings.checkpoint.every_steps = 2;
  start(settings);
  await_copy_of(2);
  target_.denies_until = kForEver;
  world_.run_until([&] { return saved() >= 120; }, 100);
  world_.ask("resize", job_, {{"workers", 1}});
  world_.run_until(job_, "finished", 1000);
  ASSERT_TRUE(std::ranges::any_of(
      world_.store.kept, [](const DatasetId& id) { return term_that_joins(id).has_value(); }));
  const auto before = results();
  replace_all_disks();
  target_.denies_until = 0;
  world_.random.seed(GetParam());
  for (Index fault = 0; fault < Index{3} * GetParam(); ++fault) {
    world_.run_for(world_.uniform(20, 80));
    world_.pick(4) == 0 ? replace_all_disks() : world_.replace_leader(1);
  }
  world_.run_for(1500);
  expect_whole();
  EXPECT_EQ(status()["kept_trouble"], Json());
  EXPECT_EQ(results(), before);
  for (const auto& [key, manifest] : world_.store.manifests)
    EXPECT_TRUE(world_.machines.is_whole(manifest)) << key;
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeptCopiesAfterAnOutage, testing::Range(0, 4));

}  // namespace
}  // namespace millrace::model
