// When jobs are copied outside the cluster, and which copies stay.
#include "leader/kept_copies.hpp"

#include <gtest/gtest-spi.h>

namespace millrace::model {
namespace {

using testing::HasSubstr;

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

TEST_F(KeptCopies, AFolderThatAnotherClusterWritesIsLeftAsItIs) {
  start();
  await_copy_of(200);
  const auto before = target_.generations;
  target_.is_taken = true;
  world_.run_for(300);
  EXPECT_EQ(target_.generations.size(), 4);
  for (const auto& [name, datasets] : before) EXPECT_TRUE(target_.generations.contains(name));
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

// Expected to fail. Such a start looks like a plain one, after which the copy must still be shown.
TEST_F(KeptCopies, KnownIssueAGenerationThatTheOriginalHasReplacedIsNotShown) {
  start(small_case(1, 40));
  await_copy_of(40);
  target_.has_original = true;
  target_.generations.clear();
  target_.seconds = 10;
  world_.records = leader::Records::maybe_old;
  world_.replace_leader(1);
  world_.run_for(5);
  ASSERT_TRUE(target_.generations.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(kept(), 0), "kept()");
  world_.run_for(60);
  EXPECT_EQ(target_.generations.size(), 1);
  EXPECT_EQ(kept(), 40);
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

}  // namespace
}  // namespace millrace::model
