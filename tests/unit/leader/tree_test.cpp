// The workers' tree only hastens, and never condemns.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "analysis/converted.hpp"
#include "cluster/leader/dispatch/sources.hpp"
#include "cluster/leader/dispatch/tree_shape.hpp"
#include "grid/kept_heights.hpp"
#include "leader/world.hpp"

namespace millrace::model {
namespace {

constexpr double kForEver = 1e9;

// Four levels. A job has the last four workers, whose reports all pass the first.
struct Relays : testing::Test {
  Relays() {
    for (Index i = 0; i < 7; ++i) world.ask("drain", world.machine(i).info.name);
    job = world.submit(small_case(4, 1'000'000));
    world.run_until([&] { return world.seen[job].saved_step > 0; }, 30);
  }

  std::string state_of(Index worker) { return world.leader().workers()[worker]["state"]; }

  void expect_no_harm_to_the_others() {
    const Index saved = world.seen[job].saved_step;
    for (const double end = world.now + 60; world.now < end; world.tick())
      for (Index i = 1; i < 11; ++i) ASSERT_NE(state_of(i), "down") << i;
    EXPECT_EQ(world.status(job)["attempt"], 1);
    EXPECT_GT(world.seen[job].saved_step, saved + 200);
  }

  World world{11, 1};
  Machine& top = world.machine(0);
  Machine& leaf = world.machine(9);
  JobId job;
};

TEST_F(Relays, AllButRankZeroAndTheTopTwoHaveOne) {
  for (Index i = 0; i < 11; ++i) {
    const bool is_direct = i < 2 || world.status(job)["nodes"][0] == world.machine(i).info.name;
    EXPECT_EQ(world.tree.relay_of(world.machine(i)),
              is_direct ? nullptr : &world.machine(i / 2 - 1));
  }
}

struct RelayFaults : Relays, testing::WithParamInterface<double Machine::*> {};

TEST_P(RelayFaults, CostThoseBelowNothing) {
  top.*GetParam() = kForEver;
  expect_no_harm_to_the_others();
}

TEST_P(RelayFaults, DoNotDelayTheNoticeOfALoss) {
  top.*GetParam() = kForEver;
  world.run_for(0.5);
  world.machines.stop(world.machine(6));
  EXPECT_LE(world.run_until([&] { return state_of(6) == "down"; }, 60), 12.5);
}

TEST_P(RelayFaults, DelayARecoveryByAFewSecondsAtMost) {
  world.ask("drain", world.machine(6).info.name, {{"undo", true}});
  top.*GetParam() = kForEver;
  world.crash(world.machine(10));
  world.run_until(job, "recovering", 1);
  EXPECT_LT(world.run_until(job, "running", 60), 5);
  EXPECT_EQ(world.status(job)["attempt"], 2);
}

INSTANTIATE_TEST_SUITE_P(Each, RelayFaults,
                         testing::Values(&Machine::frozen_until, &Machine::mute_until,
                                         &Machine::deaf_until, &Machine::isolated_until));

TEST_F(Relays, NoReportIsSentToOneThatIsStillOutOfReach) {
  top.isolated_until = world.now + 200;
  for (world.run_for(3); world.now < top.isolated_until; world.tick())
    ASSERT_EQ(world.tree.relay_of(world.machine(2)), nullptr);
  EXPECT_LE(world.run_until([&] { return world.tree.relay_of(world.machine(2)) == &top; }, 60), 40);
}

TEST_F(Relays, KnownIssueOneThatStallsSendsNoWorkerToTheLeader) {
  const auto count_direct = [&] {
    return std::ranges::count_if(world.machines.all, [&](auto& each) {
      return world.tree.relay_of(each.second) == nullptr;
    });
  };
  const Index before = count_direct();
  Index most_direct = before;
  for (top.frozen_until = world.now + 3; world.now < top.frozen_until; world.tick())
    most_direct = std::max<Index>(most_direct, count_direct());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(most_direct, before), "most_direct");
}

TEST_F(Relays, AnotherTakesThePlaceOfOneThatIsLost) {
  world.crash(top);
  expect_no_harm_to_the_others();
  EXPECT_EQ(world.tree.relay_of(world.machine(2)), nullptr);
  EXPECT_EQ(world.tree.relay_of(world.machine(3)), &world.machine(2));
}

// The last worker is below the second. In its place it would relay for its own relay.
TEST_F(Relays, NoTwoWaitForEachOtherAfterALoss) {
  world.crash(world.machine(1));
  for (const double end = world.now + 5; world.now < end; world.tick())
    for (Index i = 2; i < 11; ++i) {
      Machine* const relay = world.tree.relay_of(world.machine(i));
      ASSERT_TRUE(relay == nullptr || world.tree.relay_of(*relay) != &world.machine(i)) << i;
    }
  for (Index i = 5; i < 11; ++i)
    EXPECT_EQ(world.tree.relay_of(world.machine(i)) == nullptr,
              world.status(job)["nodes"][0] == world.machine(i).info.name);
}

TEST_F(Relays, AReportThatWasHeldUpBringsNobodyBackFromTheDead) {
  Machine& idle = world.machine(6);
  world.tree.relay_of(idle)->frozen_until = world.now + 2;
  idle.has_news = true;
  world.tick();
  world.crash(idle);
  for (const double end = world.now + 10; world.now < end; world.tick())
    ASSERT_EQ(state_of(6), "down");
}

TEST_F(Relays, NoRightOutlastsTheLeadersWordThatItHasEnded) {
  leaf.isolated_until = leaf.mute_until = leaf.deaf_until = top.frozen_until = kForEver;
  world.run_for(1);
  world.ask("user_changed", "", {{"is_made", true}, {"revokes", true}});
  const Index era = world.leader().era();
  ASSERT_GT(era, 0);
  EXPECT_LE(world.run_until([&] { return !world.leader().honours_rights_before(era); }, 60), 12);
  for (const auto& [name, machine] : world.machines.all)
    EXPECT_TRUE(machine.rights_era == era || machine.rights_until < world.now) << name;
  EXPECT_GT(world.machine(8).rights_until, world.now + 10);
}

TEST_F(Relays, WithoutFaultsAllHearOfARevocationAtOnce) {
  world.ask("user_changed", "", {{"is_made", true}, {"revokes", true}});
  const Index era = world.leader().era();
  EXPECT_TRUE(world.leader().honours_rights_before(era));
  EXPECT_LE(world.run_until([&] { return !world.leader().honours_rights_before(era); }, 60), 0.5);
}

TEST(TreeShape, EveryRelayArrivedEarlierAndEveryMoveIsTold) {
  std::mt19937 random(1);
  leader::TreeShape shape(3);
  std::map<NodeName, NodeName> told;  // the names rise with the order of arrival
  const auto relay_of = [&](const NodeName& worker) {
    const NodeName* const relay = shape.relay_of(worker);
    return relay != nullptr ? *relay : NodeName();
  };
  for (Index turn = 1000; turn < 3000; ++turn) {
    if (random() % 100 >= told.size()) {
      const NodeName name = std::to_string(turn);
      shape.add(name);
      told[name] = relay_of(name);
    } else {
      const auto gone =
          told.extract(std::next(told.begin(), static_cast<Index>(random() % told.size())));
      for (const NodeName& moved : shape.remove(gone.key())) told.at(moved) = relay_of(moved);
    }
    for (const auto& [worker, relay] : told) {
      ASSERT_EQ(relay, relay_of(worker));
      ASSERT_LT(relay, worker);
    }
  }
}

TEST(Roster, ALargeOneIsStoredAsChangesAndEachLeaderReadsTheSame) {
  World world(100, 1);
  const auto& files = world.store.state.files;
  const auto after_a_new_leader = [&] {
    world.replace_leader(0);
    world.run_for(4);
    return world.leader().workers();
  };
  for (Index i = 90; i < 93; ++i) world.ask("drain", world.machine(i).info.name);
  const Bytes whole = files.at("roster");
  world.crash(world.machine(7));
  world.run_for(2);
  EXPECT_EQ(files.at("roster"), whole);
  EXPECT_LT(10 * files.at("roster-changes").size(), whole.size());
  Json workers = after_a_new_leader();
  EXPECT_EQ(workers[7]["state"], "down");
  EXPECT_EQ(workers[92]["state"], "drained");

  world.ask("drain", "w0092", {{"undo", true}});
  ASSERT_EQ(world.ask("remove", "w0007").status, 200);
  workers = after_a_new_leader();
  EXPECT_EQ(workers.size(), 99);
  EXPECT_EQ(workers[91]["state"], "idle");
}

TEST(Sources, AreWhatAPassOverTheWholeManifestGives) {
  const auto task_for = [](Index in_x, Index in_z, Index cells) {
    Case settings = small_case(in_x * in_z, 1);
    settings.grid = {6, 3, cells, cells, tanh_faces(32, 0)};
    settings.resources.layout = {in_x, in_z};
    return SheetTask{settings, choose_layout(settings, in_x * in_z, {}).value()};
  };
  const SheetTask saver = task_for(4, 3, 96);
  const Grid& grid = saver.settings.grid;
  Manifest save{.header = {{grid}}};
  for (Rank rank; rank.value < saver.layout.ranks(); ++rank)
    save.shards.push_back(
        {rank,
         {{"u", saver.layout.block(rank, grid)},
          {"statistics_x", {kept_heights(saver.layout, rank, 32), {0, 1}, {0, 1}}}}});
  for (Index rank = 4; const char* average : {"average_u_x", "average_u_z", "average_u_xz"})
    save.shards[++rank].pieces.push_back({average, {{0, 32}, {0, 1}, {0, 1}}});
  save.shards[0].pieces.push_back({"plane_means", {{0, 32}, {0, 1}, {0, 2}}});

  for (const SheetTask& task :
       {saver, task_for(5, 2, 96), task_for(1, 1, 96), task_for(6, 6, 144)}) {
    const bool resumes = task.settings.grid == grid;
    const auto sources = leader::find_sources(save, task, resumes);
    for (Rank rank; rank.value < task.layout.ranks(); ++rank) {
      const Box block = task.layout.block(rank, task.settings.grid);
      const Manifest part =
          resumes ? save.part_for({block}, kept_heights(task.layout, rank, 32))
                  : save.part_for(cells_to_start_from(grid, {}, task.settings, block));
      std::multiset<Index> expected, found(sources.shared.begin(), sources.shared.end());
      for (const ShardRecord& shard : part.shards) expected.insert(shard.rank.value);
      found.insert(sources.others[rank.value].begin(), sources.others[rank.value].end());
      EXPECT_EQ(found, expected);
    }
  }
}

}  // namespace
}  // namespace millrace::model
