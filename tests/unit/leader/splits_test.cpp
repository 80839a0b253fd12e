// Restored records get back the planes and probes that have been joined since they were copied.
#include "leader/output_oracle.hpp"
#include "leader/weak_saves.hpp"

namespace millrace::model {
namespace {

class Splits : public testing::TestWithParam<Index> {
 protected:
  void submit(Index workers) {
    Case settings = small_case(workers, kEndless, 8);
    settings.output.probes = {{1, 0, 1}};
    job_ = world_.submit(settings);
  }
  void start(Index seconds, Index workers = 8) {
    submit(workers);
    world_.run_for(static_cast<double>(seconds));
    copy_ = world_.store;
    ASSERT_FALSE(copy_.kept.empty());
  }
  void join_all() {
    const auto is_stored = [&](const DatasetId& id) { return world_.store.manifest(id); };
    world_.run_until([&] { return std::ranges::none_of(copy_.kept, is_stored); }, 1000);
    world_.run_for(3);
  }
  void go_back() {
    world_.replace_leader(1);
    for (auto& [id, copies] : world_.store.written) copy_.written[id].merge(copies);
    world_.store = copy_;
    world_.seen.clear();
    world_.run_until([&] { return world_.has_leader() && world_.leader().complaint(); }, 10);
    world_.run_for(5);
    world_.ask("accept-loss", "", {{"delete_saves", true}});
  }
  void restore() {
    go_back();
    world_.ask("cancel", job_);
  }
  bool has_a_file_of(const Machine& machine, const std::function<bool(const CopyId&)>& kind) const {
    return std::ranges::any_of(machine.disk, [&](const CopyId& copy) {
      return copy.dataset.kind == DatasetKind::records && kind(copy);
    });
  }
  void expect_all_back() {
    world_.run_for(100);
    std::vector<DatasetId> kept(world_.store.kept.begin(), world_.store.kept.end());
    std::ranges::sort(kept, {}, &DatasetId::step);
    Step reached;
    for (const DatasetId& id : kept) {
      EXPECT_TRUE(world_.machines.is_whole(*world_.store.manifest(id))) << id.text();
      EXPECT_EQ(recorded_in(*world_.store.manifest(id)).first, std::exchange(reached, id.step));
    }
    EXPECT_EQ(reached, std::ranges::max(copy_.kept, {}, &DatasetId::step).step);
    EXPECT_LT(world_.status(job_)["attempt"], 100);
    expect_nothing_else();
  }
  void expect_nothing_else() const {
    for (const auto& [name, machine] : world_.machines.all)
      EXPECT_FALSE(has_a_file_of(
          machine, [&](const CopyId& copy) { return !world_.store.kept.contains(copy.dataset); }));
  }

  World world_{16, 1};
  JobId job_;
  Store copy_;
};

TEST_P(Splits, GiveBackAllWheneverTheCopyWasTaken) {
  start(6 + GetParam());
  join_all();
  restore();
  expect_all_back();
}

TEST_P(Splits, OutlastThreeLostDisksAndAChangeOfLeader) {
  start(30);
  join_all();
  for (Index lost = 0; lost < 3; ++lost) {
    Machine& machine = world_.machine((GetParam() + lost) % 16);
    world_.machines.stop(machine);
    world_.machines.wipe(machine);
    world_.machines.start(machine);
  }
  restore();
  world_.run_for(0.5 * static_cast<double>(GetParam()));
  world_.replace_leader(1);
  expect_all_back();
}

INSTANTIATE_TEST_SUITE_P(Moments, Splits, testing::Range<Index>(0, 24));

TEST_F(Splits, GiveBackAllWhenTheSameCopyIsRestoredAgain) {
  start(30);
  join_all();
  restore();
  world_.run_for(100);
  restore();
  expect_all_back();
}

// The first leader of the copy and that of the restore begin the same join, under the same id.
TEST_F(Splits, AreNotHeldUpByAJoinThatTheRestoredLeaderHadBegun) {
  submit(8);
  world_.run_until([&] { return world_.store.kept.size() == 4; }, 60);
  world_.replace_leader(1);
  copy_ = world_.store;
  const Index term = world_.term();
  const auto is_joined = [](const DatasetId& id) { return term_that_joins(id).has_value(); };
  world_.run_until([&] { return std::ranges::any_of(world_.store.kept, is_joined); }, 60);
  world_.ask("cancel", job_);
  join_all();
  world_.replace_leader(1);
  world_.go_back_to_term(term - 1);
  for (auto& [name, machine] : world_.machines.all) machine.frozen_until = world_.now + 1.6;
  go_back();
  world_.ask("accept-loss", "", {{"delete_saves", true}});
  expect_all_back();
}

TEST_F(Splits, LogNoAttemptThatDoesNotStart) {
  start(30);
  world_.ask("pause", job_);
  world_.run_until(job_, "paused", 300);
  world_.ask("resume", job_);
  join_all();
  world_.notes.clear();
  restore();
  world_.run_for(10);
  ASSERT_FALSE(world_.notes.empty());
  for (const std::string& note : world_.notes)
    EXPECT_EQ(note.find("attempt 1 starts"), std::string::npos) << note;
}

// The workers that held the first records get no shard of any join. Only they are up at the
// restore.
class SplitsOfAbsentJoins : public Splits {
 protected:
  void SetUp() override {
    for (Index more = 0; more < 100; ++more) world_.machines.add();
    start(6, 1);
    first_ = *copy_.manifest(*copy_.kept.begin());
    world_.ask("pause", job_);
    world_.run_until(job_, "paused", 300);
  }
  void join_elsewhere_and_restore() {
    for (const auto& [name, copy] : copies_of(first_.id, first_.shards[0]))
      world_.machines.all.at(name).full_until = 1e9;
    world_.run_for(3);
    world_.ask("resume", job_);
    join_all();
    std::vector<Machine*> off;
    for (auto& [name, machine] : world_.machines.all)
      if (std::exchange(machine.full_until, 0) == 0)
        world_.machines.stop(*off.emplace_back(&machine));
    restore();
    world_.run_for(60);
    for (Machine* machine : off) world_.machines.start(*machine);
    // One of them has seen a commit that the first order did not give up.
    world_.run_until([&] { return world_.leader().complaint().has_value(); }, 10);
    world_.run_for(5);
    world_.ask("accept-loss", "", {{"delete_saves", true}});
  }

  Manifest first_;
};

TEST_F(SplitsOfAbsentJoins, AreAwaited) {
  join_elsewhere_and_restore();
  expect_all_back();
}

TEST_F(SplitsOfAbsentJoins, AreAwaitedThoughARepairHasReplacedTheFirstOwner) {
  const NodeName owner = first_.shards[0].placement.owner;
  world_.ask("drain", owner);
  world_.run_until(
      [&] { return world_.store.manifest(first_.id)->shards[0].placement.owner != owner; }, 100);
  join_elsewhere_and_restore();
  expect_all_back();
}

TEST_F(Splits, AreAwaitedThoughALostHistoryHasArchivedTheSameSteps) {
  submit(8);
  copy_ = world_.store;
  world_.run_for(200);
  world_.ask("forget", job_, {{"records_to", world_.status(job_)["saved_step"]}});
  world_.run_for(100);
  go_back();
  world_.run_for(30);
  copy_ = world_.store;
  ASSERT_FALSE(copy_.kept.empty());
  join_all();
  restore();
  expect_all_back();
}

TEST_F(Splits, AreNotAwaitedForWhatWasArchivedSince) {
  start(30);
  join_all();
  world_.ask("forget", job_, {{"records_to", world_.status(job_)["saved_step"]}});
  world_.run_for(100);
  restore();
  world_.run_for(10);
  EXPECT_TRUE(world_.store.kept.empty());
  world_.run_for(90);
  expect_nothing_else();
}

}  // namespace
}  // namespace millrace::model
