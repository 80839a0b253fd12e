// When jobs are copied outside the cluster, and how they go on from those copies.
#include "leader/target_model.hpp"
#include "leader/weak_saves.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

class KeptCopies : public WeakSaves {
 protected:
  Index kept() { return status()["kept"].is_null() ? 0 : status()["kept"]["step"].get<Index>(); }
  std::vector<Index> generations() { return status()["kept"]["generations"]; }

  void await_copy_of(Index step) {
    world_.run_until([&] { return kept() >= step; }, 400);
  }

  void replace_all_disks() {
    for (auto& [name, machine] : world_.machines.all) {
      world_.crash(machine);
      world_.machines.wipe(machine);
      world_.machines.start(machine);
    }
  }

  void damage(Index step) {
    for (const auto& [name, datasets] : target_.generations)
      if (datasets.front().id.step.value == step) target_.damaged.insert(datasets.front().id);
  }

  leader::KeptRecord record() { return progress_of(world_.store, job_)->kept; }
  void name_target(const KeptPlace& place) { world_.ask("keep", "", {{"place", place}}); }
  Json tell_of_save(const Generation& generation, Json verdict) {
    verdict.update({{"place", generation.place}, {"dataset", generation.save}});
    return world_.ask("keep_scrub", "", verdict).body;
  }

  Index stored(DatasetKind kind) const {
    return std::ranges::count(world_.store.manifests, kind,
                              [](auto& each) { return each.second.id.kind; });
  }

  void start_saving_often(Index steps = kEndless) {
    Case settings = with_output(steps);
    settings.checkpoint.every_steps = 2;
    start(settings);
  }

  std::size_t most_datasets_until(Index step) {
    std::size_t most = 0;
    const auto is_there = [&] {
      most = std::max(most, world_.store.kept.size());
      return saved() >= step;
    };
    world_.run_until(is_there, 2000);
    return most;
  }

  // Gives the warning.
  std::string delete_job() {
    for (Index tries = 0; tries < 60; ++tries) {
      if (const Reply reply = world_.ask("delete", job_); reply.status == 200)
        return reply.body.value("warning", "");
      world_.run_for(1);
    }
    return "it is not deleted";
  }

  Target target_{world_, 60};
};

TEST_F(KeptCopies, AreMadeAtEachIntervalAndAtAPauseAndTwoStay) {
  start();
  world_.run_for(290);
  EXPECT_EQ(target_.copies, 5);
  EXPECT_EQ(target_.generations.size(), 2);
  EXPECT_LT(status()["kept"]["age_seconds"], 65);
  EXPECT_EQ(stored(DatasetKind::save), 1);
  pause();
  world_.run_for(5);
  EXPECT_EQ(kept(), saved());
  world_.replace_leader(1);
  world_.run_for(600);
  EXPECT_EQ(target_.copies, 6);
  const std::vector<Index> before = generations();
  world_.run_for(1000);
  EXPECT_EQ(target_.copies, 7);
  EXPECT_EQ(generations(), before);
}

TEST_F(KeptCopies, AreOrderedOnlyByTheAdministratorAndCanBeEnded) {
  start();
  EXPECT_EQ(world_.ask("keep", "", {{"off", true}}, "ada").status, 403);
  target_.seconds = kForEver;
  world_.run_for(100);
  EXPECT_EQ(world_.ask("keep_report", world_.leader().errands().at(0)->id, {}, "ada").status, 403);
  EXPECT_EQ(world_.ask("keep", "", {{"off", true}}).status, 200);
  world_.run_for(100);
  EXPECT_TRUE(world_.leader().errands().empty());
  EXPECT_EQ(stored(DatasetKind::save), 1);
}

TEST_F(KeptCopies, AHungTargetHoldsOneSaveAndOnlyWhileThereIsRoom) {
  target_.seconds = kForEver;
  start();
  world_.run_for(200);
  EXPECT_THAT(warnings(), HasSubstr("slow to write"));
  EXPECT_EQ(stored(DatasetKind::save), 2);
  const auto task = [&] { return std::get<CopyErrand>(world_.leader().errands().at(0)->task); };
  const DatasetId held = task().items.front().dataset;
  leave_room(world_.machine(0), 1);
  world_.run_until([&] { return world_.store.manifest(held) == nullptr; }, 5);
  EXPECT_THAT(warnings(), HasSubstr("needed the room"));
  leave_room(world_.machine(0), Index{1} << 30);
  world_.run_for(10);
  EXPECT_EQ(task().seconds, 0);
}

TEST_F(KeptCopies, ADeletedJobHoldsNothing) {
  target_.seconds = kForEver;
  start(with_output(100));
  world_.run_until(job_, "finished", 60);
  world_.run_for(20);  // until the copy counts as slow
  EXPECT_EQ(world_.ask("delete", job_).body["warning"], "it has no kept copy");
  world_.run_for(5);
  EXPECT_TRUE(world_.store.manifests.empty());
  EXPECT_TRUE(world_.leader().errands().empty());
}

TEST_F(KeptCopies, ADeletionWaitsForTheLastCopy) {
  start(small_case(1, 100));
  world_.run_until(job_, "finished", 60);
  while (world_.ask("delete", job_).status == 503) world_.run_for(1);
  EXPECT_TRUE(world_.leader().queue().empty());
  EXPECT_EQ(target_.generations.rbegin()->second.front().id.step, Step(100));
}

TEST_F(KeptCopies, ADeletionWaitsForTheFirstCopyInANewTarget) {
  start(small_case(1, 40));
  await_copy_of(40);
  name_target({"/next"});
  EXPECT_EQ(delete_job(), "");
  EXPECT_THAT(target_.generations.rbegin()->first, HasSubstr("/next/"));
}

TEST_F(KeptCopies, ADeletionWaitsUntilDamagedOutputIsWrittenAgain) {
  start(with_output(100));
  await_copy_of(100);
  Generation output = record().generations.back();
  output.save = *world_.store.kept.begin();
  target_.damaged = {output.save};
  tell_of_save(output, {{"damage", "it fails its checksum"}});
  EXPECT_EQ(delete_job(), "");
  EXPECT_TRUE(target_.damaged.empty());
}

TEST_F(KeptCopies, ADeletionTellsOfOutputThatNoCopyCanGet) {
  start(with_output(200, 6));
  world_.run_until([&] { return saved() >= 100; }, 50);
  lose_copies(DatasetKind::save, Step(70));
  await_copy_of(200);
  world_.ask("keep", "", {{"every", 1}});
  EXPECT_THAT(delete_job(), HasSubstr("lacks snapshots"));
}

TEST_F(KeptCopies, ADeletionDoesNotWaitBehindOtherJobsHungCopies) {
  target_.seconds = kForEver;
  for (Index jobs = 0; jobs < 9; ++jobs) {
    job_ = world_.submit(small_case(1, 10));
    world_.run_until(job_, "finished", 60);
  }
  EXPECT_EQ(delete_job(), "it has no kept copy");
}

TEST_F(KeptCopies, AnUnreadableIndexOfASnapshotIsTriedOnceInAnInterval) {
  start(with_output(70));
  await_copy_of(70);
  const Generation older = record().generations.back();
  ASSERT_EQ(std::ranges::count(world_.store.kept, older.save), 1);
  target_.unread_indexes[older.index] = "Input/output error";
  world_.ask("extend", job_, {{"steps", 80}});
  await_copy_of(80);
  const Index copies = target_.copies;
  world_.run_for(200);
  EXPECT_THAT(target_.copies - copies, testing::AnyOf(3, 4));
  EXPECT_THAT(warnings(), HasSubstr("could not be read back"));
}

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

TEST_F(KeptCopies, AFolderWithGenerationsAndNoMarkIsKnownByThem) {
  start(small_case(1, 40));
  await_copy_of(40);
  world_.run_for(10);
  const std::vector<Generation> made = record().generations;
  Bytes& file = world_.store.state.records.at("ledger");
  auto ledger = leader::unpack<leader::Ledger>(file);
  ledger.keep->is_marked = false;  // as 0.4.0 left it
  file = leader::pack(ledger);
  target_.seconds = kForEver;
  world_.records = leader::Records::maybe_old;
  world_.replace_leader(0);
  start();
  world_.run_for(10);
  ASSERT_EQ(world_.leader().errands().size(), 2);
  for (const auto& errand : world_.leader().errands()) {
    EXPECT_TRUE(std::get<CopyErrand>(errand->task).needs_mark);
    EXPECT_EQ(std::get<CopyErrand>(errand->task).landmarks, made);
  }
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

TEST_F(KeptCopies, AFolderThatAnotherClusterWritesIsLeftAsItIs) {
  start();
  await_copy_of(200);
  const auto before = target_.generations;
  target_.is_taken = true;
  world_.run_for(300);
  EXPECT_EQ(target_.generations.size(), 4);
  for (const auto& [name, datasets] : before) EXPECT_TRUE(target_.generations.contains(name));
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

TEST_F(KeptCopies, TheLastGenerationWithAllTheOutputStaysUntilThatIsBack) {
  start(with_output(1000, 6));
  await_copy_of(10);
  const Index first = kept();
  world_.run_until([&] { return saved() >= 100; }, 50);
  lose_copies(DatasetKind::save, Step(70));
  await_copy_of(700);
  EXPECT_THAT(generations(), testing::ElementsAre(first, testing::_, testing::_));
  EXPECT_THAT(warnings(), HasSubstr("lacks snapshots"));
  expect_whole();
  EXPECT_EQ(generations().size(), 2);
  EXPECT_TRUE(status()["kept_trouble"].is_null());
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

TEST_F(KeptCopies, JoinedRecordsReplaceTheirPartsOnlyOnceTheTargetHasThem) {
  start(with_output(kEndless));
  std::set<DatasetId> joined;
  world_.watchers.emplace_back([&](bool) {
    for (const DatasetId& id : world_.store.kept)
      if (term_that_joins(id) && joined.insert(id).second)
        require(target_.has_sound(status()["kept"]["place"], id), "{} is not kept", id.text());
  });
  world_.run_for(400);
  EXPECT_GE(joined.size(), 3);
}

TEST_F(KeptCopies, RecordsStayFewHoweverManySavesAnIntervalHasAndAllComeBack) {
  world_.ask("keep", "", {{"every", 3600}});
  start_saving_often(1300);
  EXPECT_LT(most_datasets_until(1200), 160);
  replace_all_disks();
  world_.run_until(job_, "finished", 1000);
  expect_whole();
}

TEST_F(KeptCopies, RecordsStayFewWhileTheTargetIsDownAndAreAllKeptOnceItIsBack) {
  start_saving_often(1300);
  await_copy_of(2);
  target_.denies_until = kForEver;
  EXPECT_LT(most_datasets_until(1200), 290);
  target_.denies_until = 0;
  await_copy_of(1200);
  replace_all_disks();
  world_.run_until(job_, "finished", 1000);
  expect_whole();
}

TEST_F(KeptCopies, NoJoinSpansRecordsWhoseManifestIsLost) {
  start_saving_often();
  const DatasetId lost = *std::ranges::find_if(world_.store.kept, [](const DatasetId& id) {
    return id.kind == DatasetKind::records && id.step == Step(14);
  });
  world_.store.state.files.erase(leader::dataset_key(lost));
  world_.store.state.lost.insert(leader::dataset_key(lost));
  world_.replace_leader(0);
  world_.run_for(200);
  for (const DatasetId& id : world_.store.kept)
    EXPECT_FALSE(term_that_joins(id) && id.step > lost.step);
}

TEST_F(KeptCopies, RecordsThatTheTargetHasStayAsItHasThemHoweverLongItIsDown) {
  start_saving_often();
  await_copy_of(100);
  target_.denies_until = kForEver;
  EXPECT_LT(most_datasets_until(1600), 420);
  Step reached;
  for (const DatasetId& id : world_.store.kept)
    if (id.kind == DatasetKind::records && target_.has_sound(status()["kept"]["place"], id))
      reached = reached + (id.step - recorded_in(*world_.store.manifest(id)).first);
  EXPECT_EQ(reached.value, kept());
}

TEST_F(KeptCopies, AScrubIsBegunAgainByEachNewLeaderUntilOneEnds) {
  world_.ask("keep", "", {{"every", 5}});
  target_.ends_scrubs = false;
  start();
  world_.run_until([&] { return target_.scrubs == 1; }, 150);
  target_.ends_scrubs = true;
  for (Index leaders = 0; leaders < 2; ++leaders) {
    world_.replace_leader(1);
    world_.run_for(30);
    EXPECT_EQ(target_.scrubs, 2);
  }
}

TEST_F(KeptCopies, NoGenerationRemovesJoinedRecordsThatAreJustReplacingTheirParts) {
  world_.ask("keep", "", {{"every", 1}});
  target_.seconds = 0;
  start_saving_often();
  world_.longest_commit_seconds = 1.5;
  std::set<DatasetId> joined;
  DatasetId latest;
  world_.watchers.emplace_back([&](bool) {
    for (const DatasetId& id : world_.store.kept)
      if (term_that_joins(id) && joined.insert(id).second) latest = id;
    if (!joined.empty())
      require(target_.has_sound(status()["kept"]["place"], latest), "a join is not kept");
  });
  world_.run_for(400);
  EXPECT_GE(joined.size(), 10);
}

TEST_F(KeptCopies, ACopyOfTheClusterBeginsAPlaceOfItsOwn) {
  start();
  await_copy_of(200);
  pause();
  world_.run_for(10);
  const auto before = target_.generations;
  const std::string original = record().place;
  world_.records = leader::Records::copied;
  world_.replace_leader(1);
  world_.run_for(20);
  EXPECT_NE(status()["kept"]["place"], original);
  EXPECT_THAT(generations(), testing::ElementsAre(saved()));
  world_.ask("resume", job_);
  world_.run_for(200);
  for (const auto& [name, datasets] : before) EXPECT_TRUE(target_.generations.contains(name));
}

TEST_F(KeptCopies, ACopyThatCannotKnowItLeavesItsOriginalsGenerations) {
  start();
  await_copy_of(200);
  const auto shared = target_.generations;
  world_.records = leader::Records::maybe_old;  // as from a snapshot of the volume
  world_.replace_leader(1);
  world_.run_for(200);
  world_.records = leader::Records::current;
  world_.replace_leader(1);
  world_.run_for(200);
  for (const auto& [name, datasets] : shared) EXPECT_TRUE(target_.generations.contains(name));
  EXPECT_EQ(target_.generations.size(), shared.size() + 2);
}

TEST_F(KeptCopies, RecordsThatAnEarlierReleaseJoinedAreComputedAgain) {
  start_saving_often(1000);
  await_copy_of(2);
  target_.denies_until = kForEver;
  world_.run_until(job_, "finished", 1000);
  world_.run_for(10);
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
  start_saving_often(1000);
  await_copy_of(2);
  target_.denies_until = kForEver;
  world_.run_until(job_, "finished", 1000);
  world_.run_for(10);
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

TEST_F(KeptCopies, RecordsThatMayBeOldHaveEachPlaceLookedAt) {
  start(small_case(1, 40));
  await_copy_of(40);
  const Index before = target_.copies;
  world_.records = leader::Records::maybe_old;
  world_.replace_leader(1);
  world_.run_for(200);
  EXPECT_EQ(target_.copies, before + 1);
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

TEST_F(KeptCopies, ACopyGoesOnWithRenewedKeys) {
  name_target({"s3://bucket", {0}});
  target_.seconds = 100;
  start();
  for (std::uint8_t key = 1; key < 5; ++key) {
    world_.run_for(30);
    name_target({"s3://bucket", {key}});
    for (const auto& errand : world_.leader().errands())
      EXPECT_EQ(errand->place.secrets.at(0), key);
  }
  EXPECT_GT(kept(), 0);
}

TEST_F(KeptCopies, AFullDiskThatHasNothingOfItsSaveDoesNotEndACopy) {
  const JobId other = world_.submit(small_case(1, kEndless));
  world_.run_until(other, "running", 10);
  leave_room(world_.machine(0), 0);
  world_.run_for(5);
  target_.seconds = 40;
  start();
  await_copy_of(1);
}

TEST_F(KeptCopies, ASaveThatWasNotReadBackStaysAndWarnsUntilThereIsAVerdict) {
  start(small_case(1, 300));
  await_copy_of(300);
  const Generation older = record().generations.front();
  for (const char* verdict : {"is_sound", "damage"}) {
    tell_of_save(older, {{"unread", "Input/output error"}});
    const Index copies = target_.copies;
    world_.run_for(200);
    EXPECT_THAT(warnings(), HasSubstr("could not be read back"));
    EXPECT_THAT(target_.copies - copies, testing::AnyOf(3, 4));
    EXPECT_EQ(generations().size(), 2);
    tell_of_save(older, {{verdict, "so it is"}});
    world_.run_for(10);
    EXPECT_EQ(warnings(), "[]");
  }
  EXPECT_EQ(record().generations.size(), 1);
}

TEST_F(KeptCopies, ReadingAllDatasetsBackIsPacedToFitInARound) {
  start_saving_often();
  await_copy_of(2);
  target_.denies_until = kForEver;
  most_datasets_until(400);
  const Json how = tell_of_save(record().generations.back(), Json::object());
  EXPECT_LT(how.at("seconds").get<double>() * static_cast<double>(stored(DatasetKind::records)),
            24 * 60);
}

TEST_F(KeptCopies, AClockThatIsSetBackMakesNoMoreOfThem) {
  world_.clock_offset -= 2 * 3600;
  world_.replace_leader(0);
  start();
  await_copy_of(10);
  const Index begun = record().begun;
  world_.run_for(30);
  EXPECT_LE(record().begun, begun + 1);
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
