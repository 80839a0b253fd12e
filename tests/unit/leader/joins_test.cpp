// A job's records are joined into few datasets, and no step's are ever less safe for it.

#include <gtest/gtest-spi.h>

#include "leader/failing_repairs.hpp"
#include "leader/output_oracle.hpp"
#include "leader/weak_saves.hpp"

namespace millrace::model {
namespace {

class Joins : public testing::TestWithParam<std::uint64_t> {
 protected:
  explicit Joins(std::uint64_t seed = 1) : world_(16, seed) {}

  void start(Index steps, Index save_every = 2) {
    Case settings = small_case(8, steps, save_every);
    settings.resources.min_workers = 1;
    settings.output.probes = {{1, 0, 1}};
    job_ = world_.submit(settings);
  }
  std::vector<DatasetId> kept() const {
    return {world_.store.kept.begin(), world_.store.kept.end()};
  }
  // One that is committed, and has yet to take its parts' place.
  std::optional<DatasetId> pending() const {
    for (const auto& [key, manifest] : world_.store.manifests)
      if (term_that_joins(manifest.id) && !world_.store.kept.contains(manifest.id))
        return manifest.id;
    return std::nullopt;
  }
  std::set<DatasetId> on_disks() const {
    std::set<DatasetId> ids;
    for (const auto& [name, machine] : world_.machines.all)
      for (const CopyId& copy : machine.disk)
        if (copy.dataset.kind == DatasetKind::records) ids.insert(copy.dataset);
    return ids;
  }

  World world_;
  JobId job_;
};

TEST_F(Joins, KeepTheDatasetsFewAndRewriteEachStepSeldom) {
  constexpr Index kSaves = 1000;
  start(2 * kSaves);
  std::size_t most = 0;
  std::map<DatasetId, Index> written;
  world_.watchers.emplace_back([&](bool) {
    most = std::max(most, world_.store.kept.size());
    for (const DatasetId& id : world_.store.kept)
      if (!written.contains(id))
        written[id] = id.step - recorded_in(*world_.store.manifest(id)).first;
  });
  world_.run_until(job_, "finished", 10 * kSaves);
  world_.run_for(30);
  EXPECT_LT(most, 24);
  Index steps = 0;
  for (const auto& [id, count] : written) steps += count;
  EXPECT_LT(steps, 7 * 2 * kSaves);
  EXPECT_EQ(on_disks(), world_.store.kept);
}

// Expected to fail. Joins go one at a time, and each takes so many parts at most.
TEST_F(Joins, KnownIssueKeepUpWithAJobThatSavesManyTimesASecond) {
  constexpr Index kSaves = 600;
  constexpr Index kMostParts = 64;
  world_.tick_seconds = 0.002;
  world_.machines.seconds_per_cell /= 100;
  for (auto& [name, machine] : world_.machines.all) machine.protect_seconds = 0;
  start(2 * kSaves);
  world_.run_until([&] { return world_.seen[job_].saved_step >= kSaves; }, 60);
  const Index halfway = std::ssize(kept());
  world_.run_until(job_, "finished", 60);
  ASSERT_TRUE(
      std::ranges::any_of(kept(), [](auto& id) { return term_that_joins(id).has_value(); }));
  const Index growth = std::ssize(kept()) - halfway;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(growth, kMostParts), "growth");
}

TEST_F(Joins, TakeTheirPartsPlaceOnlyWithASave) {
  start(kEndless, 200);
  world_.run_until([&] { return pending().has_value(); }, 300);
  const std::vector<DatasetId> parts = kept();
  world_.run_for(20);
  EXPECT_EQ(kept(), parts);
  world_.run_for(60);
  EXPECT_EQ(kept().size(), 2);
}

TEST_F(Joins, OneThatHasLostCopiesDoesNotTakeItsPartsPlace) {
  start(kEndless, 200);
  world_.run_until([&] { return pending().has_value(); }, 300);
  const std::vector<DatasetId> parts = kept();
  const DatasetId lost = *pending();
  for (auto& [name, machine] : world_.machines.all) {
    std::erase_if(machine.disk, [&](const CopyId& copy) { return copy.dataset == lost; });
    machine.inventory_changed = true;
  }
  world_.watchers.emplace_back([&](bool) { ASSERT_FALSE(world_.store.kept.contains(lost)); });
  world_.run_until([&] { return !world_.store.kept.contains(parts[0]); }, 300);
}

// The parts stay in the store for a moment longer, but no export lists them any more.
TEST_F(Joins, OneThatIsSaferThanItsPartsGivesTheJobItsProtectionAtOnce) {
  ProtectionAudit audit(world_);
  const auto is_safest = [&] { return world_.status(job_)["protection"]["workers"] == 3; };
  start(kEndless, 61);
  world_.run_until([&] { return kept().size() == 2; }, 100);
  const DatasetId weak = kept()[0];
  fail_repairs(world_, weak);
  world_.crash(world_.machines.all.at(world_.store.manifest(weak)->shards[0].placement.owner));
  world_.run_until(std::not_fn(is_safest), 5);
  world_.run_until(is_safest, 100);
  EXPECT_TRUE(world_.store.kept.contains(weak));
  const std::vector<DatasetId> listed = world_.ask("hold", job_).body["records"];
  EXPECT_EQ(std::ranges::count(listed, weak), 0);
}

TEST_F(Joins, OneThatLosesAHolderIsRepairedBesideItsPartsAndTakesTheirPlace) {
  ProtectionAudit audit(world_);
  start(kEndless, 200);
  world_.run_until([&] { return pending().has_value(); }, 300);
  const DatasetId joined = *pending();
  Machine& owner = world_.machines.all.at(world_.store.manifest(joined)->shards[0].placement.owner);
  world_.crash(owner);
  world_.machines.wipe(owner);
  world_.run_until([&] { return world_.store.kept.contains(joined); }, 300);
  EXPECT_TRUE(world_.machines.is_whole(*world_.store.manifest(joined)));
}

TEST_F(Joins, AHoldKeepsThePartsThatItListed) {
  start(kEndless, 40);
  world_.run_until([&] { return kept().size() == 4; }, 100);
  const Json held = world_.ask("hold", job_).body;
  for (Index turn = 0; turn < 20; ++turn) {
    world_.run_for(10);
    ASSERT_EQ(world_.ask("hold", job_, {{"hold", held["hold"]}}).body["records"], held["records"]);
  }
  for (const DatasetId id : held["records"]) {
    EXPECT_FALSE(world_.store.kept.contains(id));
    ASSERT_NE(world_.store.manifest(id), nullptr);
    EXPECT_TRUE(world_.machines.is_whole(*world_.store.manifest(id)));
  }
}

TEST_F(Joins, KeepUpWithAChurnOfEphemeralWorkers) {
  start(kEndless, 4);
  world_.watchers.emplace_back([&](bool) {
    for (auto& [name, machine] : world_.machines.all)
      if (machine.up && machine.is_released) world_.machines.wipe(machine);
  });
  for (Index number = 0; number < 40; ++number) {
    world_.machines.add();
    Machine& oldest = world_.machine(number);
    oldest.info.is_ephemeral = oldest.leaving = oldest.has_news = true;
    world_.run_for(4);
  }
  EXPECT_GT(world_.seen[job_].saved_step, 200);
  EXPECT_LT(kept().size(), 25);
}

TEST_F(WeakSaves, RecordsAreJoinedWhileAFallbackIsKeptButNotAcrossItOrASnapshot) {
  start(with_output(kEndless));
  stop_others(3);
  world_.run_for(150);
  EXPECT_LT(world_.store.kept.size(), 25);
  std::set<Step> ends;
  for (const DatasetId id : Json(exported().at("records"))) ends.insert(id.step);
  EXPECT_TRUE(ends.contains(progress_of(world_.store, job_)->fallbacks.at(0).row.step));
  EXPECT_TRUE(ends.contains(Step(70)));
}

TEST_P(WeakSavesEitherWay, RecordsThatWereJoinedAfterTheFallbackAreComputedAgain) {
  finish_alone(with_output(400));
  ASSERT_LT(world_.store.kept.size(), 20);
  const auto made = results();
  swap_own_disk_for_others();
  await_rebuild();
  world_.run_for(40);
  if (GetParam()) world_.replace_leader(1);
  expect_whole();
  EXPECT_EQ(results(), made);
}

class JoinsUnderFaults : public Joins {
 protected:
  JoinsUnderFaults() : Joins(GetParam()) {}
};

TEST_P(JoinsUnderFaults, LoseNoRecordAndLeaveNoFileBehind) {
  world_.longest_commit_seconds = world_.uniform(0, 1);
  world_.longest_message_seconds = world_.uniform(0, 0.5);
  start(500, 4);
  DiskOracle disks(world_, job_);
  OutputOracle output(world_, disks, job_);
  while (world_.seen[job_].state != "finished") {
    ASSERT_LT(world_.now, 5000);
    world_.run_for(world_.uniform(10, 40));
    Machine& machine = world_.machine(world_.pick(16));
    const Index fault = world_.pick(4);
    if (fault == 0) world_.replace_leader(world_.uniform(0, 3), world_.uniform(0, 5));
    if (fault == 1) world_.ask("resize", job_, {{"workers", 2 << world_.pick(3)}});
    if (fault >= 2) world_.crash(machine);
    if (fault == 3) {
      disks.note_lost_disk();
      world_.machines.wipe(machine);
    }
    world_.run_for(world_.uniform(0, 25));
    if (fault >= 2) world_.machines.start(machine);
    const Json held = world_.ask("hold", job_).body;
    output.check_listing(held);
    world_.ask("hold", job_, {{"hold", held["hold"]}, {"release", true}});
  }
  world_.run_for(150);
  output.check_export(world_.ask("hold", job_).body);
  EXPECT_LT(kept().size(), 25);
  EXPECT_EQ(on_disks(), world_.store.kept);
}

INSTANTIATE_TEST_SUITE_P(Seeds, JoinsUnderFaults, testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace millrace::model
