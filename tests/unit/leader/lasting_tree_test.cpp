// The workers' tree outlasts its leader and a power cut, so that only a few call the coordinators.
#include <gtest/gtest.h>

#include "cluster/leader/dispatch/tree_shape.hpp"
#include "leader/world.hpp"

namespace millrace::model {
namespace {

// Four levels.
struct LastingTree : testing::Test {
  explicit LastingTree(Index workers = 30, Index branches = 2) : world(workers, 1, 0, branches) {
    world.run_until([&] { return world.seen[job].saved_step > 0; }, 30);
    before = relays();
  }

  std::vector<Machine*> relays() {
    std::vector<Machine*> all;
    for (auto& [name, machine] : world.machines.all) all.push_back(world.tree.relay_of(machine));
    return all;
  }

  // The most that are without a relay at any time.
  Index count_direct_for(double seconds) {
    Index most = 0;
    for (const double end = world.now + seconds; world.now < end; world.tick())
      most = std::max<Index>(most, std::ranges::count(relays(), nullptr));
    return most;
  }

  void expect_all_heard() {
    for (const Json& worker : world.leader().workers())
      EXPECT_TRUE(worker["state"] == "idle" || worker["state"] == "busy") << worker;
    const Index saved = world.seen[job].saved_step;
    world.run_until([&] { return world.seen[job].saved_step > saved; }, 30);
  }

  // The leader is found at once, as when it calls those who search.
  void replace_leader(double gap) {
    world.replace_leader(gap);
    world.end_searches();
  }

  World world;
  JobId job = world.submit(small_case(4, 1'000'000));
  std::vector<Machine*> before;
};

TEST_F(LastingTree, ANewLeaderHearsAllThroughTheRelaysThatTheyHad) {
  replace_leader(0.5);
  EXPECT_EQ(count_direct_for(10), std::ranges::count(before, nullptr));
  expect_all_heard();
  EXPECT_EQ(world.status(job)["attempt"], 1);
  Index moved = 0;
  for (std::size_t i = 0; i < before.size(); ++i) moved += relays()[i] != before[i] ? 1 : 0;
  EXPECT_LE(moved, 1);
}

TEST_F(LastingTree, OnlyTheTopTwoLevelsSearchHoweverLongThereIsNoLeader) {
  replace_leader(100);
  EXPECT_LE(count_direct_for(99), 2 + 4 + 1);
  world.run_for(10);
  expect_all_heard();
}

struct LargeLastingTree : LastingTree {
  LargeLastingTree() : LastingTree(600, 8) {}
};

// Such a leader gives no orders until most workers have testified.
TEST_F(LargeLastingTree, WorkersReturnToTheirRelaysAfterAPowerCut) {
  world.records = Records::maybe_old;
  replace_leader(0.5);
  for (auto& [name, machine] : world.machines.all) world.machines.start(machine);
  world.run_for(0.3);
  EXPECT_LE(count_direct_for(10), std::ranges::count(before, nullptr) + 1);
  expect_all_heard();
}

TEST_F(LastingTree, OneWitnessAtTheBottomShowsRecordsToBeOld) {
  Machine& witness = world.machine(29);
  witness.mark.commit += 1000;
  replace_leader(0.5);
  world.run_for(1.5);
  EXPECT_TRUE(world.leader().is_refuted());
}

TEST_F(LastingTree, AReportFromBeforeTheTermIntroducesNobody) {
  Machine& gone = world.machine(29);
  replace_leader(0.5);
  world.tick();
  gone.has_news = gone.inventory_changed = true;
  world.tick();
  world.machines.stop(gone);
  world.run_for(5);
  EXPECT_TRUE(world.leader().unheard().contains(gone.info.name));
}

TEST_F(LargeLastingTree, AWorkerThatRestartsAloneIsHeardAgain) {
  world.crash(world.machine(200));
  world.machines.start(world.machine(200));
  world.run_for(2);
  expect_all_heard();
}

TEST(TreeShape, DoesNotGrowDeeperFromLeaderToLeader) {
  leader::TreeShape shape(2);
  shape.add("0");
  for (Index i = 1; i < 100; ++i) shape.add_below(std::to_string(i), std::to_string(i - 1), 100);
  for (Index i = 0; i < 100; ++i) {
    const NodeName name = std::to_string(i);
    Index depth = 0;
    for (const NodeName* at = &name; at != nullptr; at = shape.relay_of(*at)) ++depth;
    EXPECT_LE(depth, 8);
  }
}

}  // namespace
}  // namespace millrace::model
