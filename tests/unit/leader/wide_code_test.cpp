// A large cluster's saves have the wide code, keep it, and hold nothing up for it.
#include <gmock/gmock.h>

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/state/records.hpp"
#include "cluster/leader/state/shard_table.hpp"
#include "leader/protection_audit.hpp"
#include "leader/weak_saves.hpp"
#include "leader/wide_job.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::model {
namespace {

TEST(WideCode, ASaveSurvivesSixLossesAgainAndAgainUnderNewLeaders) {
  WideJob run(100, 80);
  for (Index round = 0; round < 3; ++round) {
    EXPECT_EQ(run.protection()["text"], "survives the loss of any 6 workers, or of any 6 racks");
    run.destroy_copies(6);
    run.world.run_for(3);
    EXPECT_EQ(run.protection()["workers"], 0);
    run.world.run_for(5.0 * static_cast<double>(round));
    run.world.replace_leader(1);
    run.world.run_for(60);
    EXPECT_TRUE(run.world.machines.is_whole(run.manifest()));
  }
}

TEST(WideCode, OneLostFragmentIsRebuiltThoughFiveMoreCouldGo) {
  WideJob run(30, 1, 10, 5);
  EXPECT_EQ(run.protection()["racks"], 2);
  run.world.crash(run.world.machines.all.at(run.manifest().shards[0].placement.holders[7]));
  run.world.run_for(3);
  EXPECT_EQ(run.protection()["workers"], 5);
  EXPECT_EQ(run.protection()["racks"], 1);
  run.world.run_for(20);
  EXPECT_EQ(run.protection()["workers"], 6);
  EXPECT_EQ(run.protection()["racks"], 2);
}

TEST(WideCode, AClusterCanBeDrainedUntilItIsSmall) {
  for (const Index steps : {Index{10}, kEndless}) {
    WideJob run(30, 4, steps);
    for (Index first = 0; const auto& [end, least] : {std::pair(6, 6), {11, 3}, {24, 3}}) {
      run.drain({std::exchange(first, end), end});
      EXPECT_GE(run.protection()["workers"], least) << end;
    }
    EXPECT_EQ(run.manifest().shards[0].placement.data_fragments, 3);
  }
}

TEST(WideCode, PlacesThatADrainLeftEmptyAreFilledWhenItIsUndone) {
  WideJob run(24, 4);
  run.drain({0, 5});
  EXPECT_EQ(run.protection()["workers"], 4);
  for (Index n = 0; n < 5; ++n)
    run.world.ask("drain", run.world.machine(n).info.name, {{"undo", true}});
  run.world.run_until([&] { return run.protection()["workers"] == 6; }, 30);
}

TEST(WideCode, SavesStayWideWithNoFallbackWhileUpToTenWorkersAreOff) {
  for (const Index off : {1, 4, 10}) {
    WideJob run(24, 2, kEndless);
    run.stop({24 - off, 24});
    const Index saved = run.world.seen[run.job].saved_step;
    run.world.run_for(9);
    EXPECT_GT(run.world.seen[run.job].saved_step, saved);
    EXPECT_EQ(run.protection()["workers"], 6);
    run.world.run_until([&] { return run.world.store.manifests.size() == 1; }, 5);
  }
}

TEST(WideCode, AWideSaveStaysWhileNarrowOnesFollowIt) {
  WideJob run(24, 2, kEndless);
  run.stop({12, 24});
  run.world.run_for(60);
  EXPECT_EQ(run.protection()["workers"], 3);
  ASSERT_FALSE(run.fallbacks().empty());
  EXPECT_EQ(run.fallbacks()[0].protection->workers, 6);
  EXPECT_THAT(run.world.status(run.job)["warnings"].dump(), testing::HasSubstr("kept meanwhile"));
  run.start({12, 24});
  run.world.run_until([&] { return run.fallbacks().empty(); }, 30);
}

TEST(WideCode, ADrainCostsNothingWhileTheListedWorkersAreEnough) {
  WideJob run(30, 4);
  run.stop({21, 30});
  run.world.run_for(60);
  ASSERT_EQ(run.protection()["workers"], 6);
  run.drain({0, 2});
  EXPECT_EQ(run.protection()["workers"], 6);
}

TEST(WideCode, WideRecordsAreNotJoinedOnceTheClusterIsSmall) {
  World world(24, 1);
  Case settings = small_case(1, kEndless, 40);
  settings.output.probes = {{1, 0, 1}};
  world.submit(settings);
  world.run_until([&] { return world.store.kept.size() == 3; }, 60);
  const std::set<DatasetId> wide = world.store.kept;
  world.ask("drain", "w0023");
  world.run_for(200);
  EXPECT_THAT(world.store.kept, testing::IsSupersetOf(wide));
  EXPECT_LT(world.store.kept.size(), 12);
}

TEST(WideCode, ANarrowSaveGetsMoreParityOnceTheClusterHasGrown) {
  for (const auto& [workers, files] : {std::pair(12, 14), {6, 9}, {4, 24}}) {
    WideJob run(workers, 4);
    for (Index n = workers; n < 24; ++n) run.world.machines.add();
    run.world.run_for(30);
    EXPECT_EQ(run.protection()["workers"], 6);
    EXPECT_EQ(run.world.store.written.at(run.manifest().id).size(), 4 * files);
    const double factor = storage_factor(run.manifest().shards[0].placement);
    run.destroy_copies(6);
    EXPECT_TRUE(run.world.machines.exists(run.manifest()));
    for (Index lost = 0; lost < 6; ++lost) run.world.machines.add();
    run.world.run_for(30);
    EXPECT_TRUE(run.world.machines.is_whole(run.manifest()));
    EXPECT_EQ(storage_factor(run.manifest().shards[0].placement), factor);
  }
}

TEST(WideCode, WhatWasRepairedInAShortageIsWidenedAfterIt) {
  WideJob run(30, 4);
  ASSERT_EQ(run.protection()["workers"], 6);
  run.drain({0, 20});
  for (Index n = 0; n < 20; ++n) {
    run.world.crash(run.world.machine(n));
    run.world.machines.wipe(run.world.machine(n));
    run.world.machines.start(run.world.machine(n));
    run.world.ask("drain", run.world.machine(n).info.name, {{"undo", true}});
  }
  run.world.run_for(100);
  EXPECT_EQ(run.protection()["workers"], 6);
}

TEST(WideCode, TwoRacksOfFiveAreSurvivedAgainOnceOneHasReturned) {
  WideJob run(40, 1, 10, 5);
  ASSERT_EQ(run.protection()["racks"], 2);
  for (Index n = 1; n < 40; n += 5) run.stop({n, n + 1});
  run.world.run_for(60);
  for (Index n = 1; n < 40; n += 5) run.start({n, n + 1});
  run.world.run_for(120);
  EXPECT_EQ(run.protection()["racks"], 2);
}

TEST(WideCode, ASaveThatSurvivesTwoRacksStaysUntilALaterOneDoes) {
  WideJob run(25, 1, kEndless, 5);
  ASSERT_EQ(run.protection()["racks"], 2);
  run.stop({23, 24});
  run.world.run_for(30);
  run.world.ask("pause", run.job);
  run.world.run_until(run.job, "paused", 30);
  EXPECT_EQ(run.protection()["racks"], 1);
  ASSERT_EQ(run.fallbacks().size(), 1);
  EXPECT_THAT(run.world.status(run.job)["warnings"].dump(), testing::HasSubstr("kept meanwhile"));
  run.start({23, 24});
  run.world.run_until([&] { return run.fallbacks().empty(); }, 60);
  EXPECT_EQ(run.protection()["racks"], 2);
}

TEST(WideCode, RecordsThatSurviveTwoRacksAreJoinedOnlyIntoOneThatDoes) {
  World world(25, 1, 5);
  Case settings = small_case(1, kEndless, 40);
  settings.output.probes = {{1, 0, 1}};
  world.submit(settings);
  world.run_until([&] { return world.store.kept.size() == 4; }, 90);
  const std::set<DatasetId> parts = world.store.kept;
  world.crash(world.machine(23));
  world.run_for(100);
  EXPECT_THAT(world.store.kept, testing::IsSupersetOf(parts));
  world.machines.start(world.machine(23));
  world.run_until([&] { return !world.store.kept.contains(*parts.begin()); }, 100);
}

TEST(WideCode, ASaveIsCodedAnewWhenTooFewAreLeftForItsOwnCode) {
  for (const Index dead : {4, 6}) {
    WideJob run(24, 16);
    run.stop({24 - dead, 24});
    run.world.run_for(60);
    EXPECT_EQ(run.protection()["workers"], 6);
    for (Index n = 24 - dead; n < 24; ++n) run.world.ask("remove", run.world.machine(n).info.name);
    EXPECT_EQ(run.world.leader().workers().size(), 24 - dead);
  }
}

TEST(WideCode, AWorkerIsRemovedOnlyOnceTwoRacksAreSurvivedAgain) {
  WideJob run(30, 1, 10, 5);
  ASSERT_EQ(run.protection()["racks"], 2);
  const NodeName dead = run.manifest().shards[0].placement.holders[7];
  // For a minute, the owner can reach only those others that would crowd a rack.
  Machine& owner = run.world.machines.all.at(run.manifest().shards[0].placement.owner);
  const std::string rack = run.world.machines.all.at(dead).info.rack;
  for (auto& [name, machine] : run.world.machines.all)
    if (machine.info.rack == rack && !leader::has_copy(run.manifest(), name))
      Machines::cut(machine, owner, run.world.now + 60);
  run.world.crash(run.world.machines.all.at(dead));
  for (const double limit = run.world.now + 900; run.world.ask("remove", dead).status != 200;)
    ASSERT_LT(run.world.now, limit);
  EXPECT_EQ(run.protection()["racks"], 2);
}

// Saves get another code. Without spare room for that, a running job's new saves need the worker.
TEST(WideCode, ADrainCostsNoSecondRack) {
  for (const auto& [steps, cramped, state] : {std::tuple(Index{10}, 0, "drained"),
                                              {kEndless, 0, "drained"},
                                              {kEndless, 25, "draining"}}) {
    WideJob run(25, 4, steps, 5);
    fill_disks(run.world, {0, cramped});
    ASSERT_EQ(run.protection()["racks"], 2);
    run.world.ask("drain", "w0024");
    run.world.run_for(60);
    EXPECT_EQ(run.world.leader().workers()[24]["state"], state);
    EXPECT_EQ(run.protection()["racks"], 2);
    run.world.machines.add().info.rack = run.world.machine(24).info.rack;
    run.drain({24, 25});
    EXPECT_EQ(run.protection()["racks"], 2);
  }
}

TEST(WideCode, ADrainOfOneRackWhileTheOtherIsOffCostsNoRack) {
  WideJob run("aabbbbbbb", 4);
  const Json before = run.protection();
  ASSERT_EQ(before["racks"], 1);
  run.stop({2, 9});
  run.world.run_for(20);
  for (const char* name : {"w0000", "w0001"}) run.world.ask("drain", name);
  run.world.run_for(30);
  run.start({2, 9});
  run.world.run_for(60);
  for (const Index n : {0, 1})
    if (run.world.leader().workers()[n]["state"] == "drained") run.stop({n, n + 1});
  run.world.run_for(2);
  EXPECT_EQ(run.protection(), before);
}

TEST(WideCode, ADrainCodesNothingAnewForASecondRackOnDisksWithoutSpareRoom) {
  WideJob run(25, 4, 10, 5);
  fill_disks(run.world, {0, 25});
  run.world.run_for(5);
  run.world.ask("drain", "w0024");
  run.world.run_for(60);
  EXPECT_EQ(run.manifest().shards[0].placement.data_fragments, kWideCode.data);
  EXPECT_EQ(run.protection()["racks"], 2);
}

TEST(WideCode, ASaveThatSurvivesTwoRacksStaysWhileTheWorkerThatTheyHangOnIsDrained) {
  for (const bool is_full : {false, true}) {
    WideJob run(25, 4, kEndless, 5);
    if (is_full) fill_disks(run.world, {0, 25});
    if (is_full)
      run.world.machine(24).full_until = 1e9;
    else
      run.world.ask("pause", run.job);
    run.world.run_for(20);
    run.world.ask("drain", "w0024");
    run.world.run_for(30);
    fill_disks(run.world, {0, 25});  // or new saves would keep the rack themselves
    run.world.ask("resume", run.job);
    const Index saved = run.world.seen[run.job].saved_step;
    run.world.run_for(30);
    EXPECT_GT(run.world.seen[run.job].saved_step, saved);
    ASSERT_EQ(run.fallbacks().size(), 1) << is_full;
    EXPECT_EQ(run.fallbacks()[0].protection->racks, 2);
    run.world.machine(24).full_until = 0;
    run.world.ask("drain", "w0024", {{"undo", true}});
    run.world.run_until([&] { return run.fallbacks().empty(); }, 120);
    EXPECT_EQ(run.protection()["racks"], 2);
  }
}

TEST(WideCode, WholeShardsDoNotCrowdIntoARackThatIsShortOfAWorker) {
  for (const bool is_drained : {false, true}) {
    WideJob run(25, 4, 10, 5);
    const Manifest before = run.manifest();
    is_drained ? void(run.world.ask("drain", "w0024")) : run.stop({24, 25});
    run.world.run_for(30);
    run.world.replace_leader(1);
    run.world.run_for(30);
    for (std::size_t n = 0; n < before.shards.size(); ++n)
      EXPECT_EQ(run.manifest().shards[n].placement.owner, before.shards[n].placement.owner);
    EXPECT_TRUE(is_drained || run.manifest().shards[0].placement.data_fragments == kWideCode.data);
  }
}

TEST(WideCode, WorkersThatAreAddedToOneRackCostNoRack) {
  for (const auto& [workers, racks, added] : {std::tuple(25, 5, 5), {25, 5, 15}, {12, 6, 4}}) {
    WideJob run(workers, 8, kEndless, racks);
    ASSERT_EQ(run.protection()["racks"], 2);
    for (Index more = 0; more < added; ++more)
      run.world.machines.add().info.rack = run.world.machine(0).info.rack;
    run.world.run_for(8);
    EXPECT_EQ(run.protection()["racks"], 2) << workers << " and " << added;
  }
}

TEST(WideCode, ARackThatOutgrowsTheRestPinsNoFallback) {
  World world(17, 1, 1);
  world.machine(16).info.rack = "small";
  const JobId job = world.submit(small_case(1, kEndless));
  world.run_for(20);
  ASSERT_EQ(world.status(job)["protection"]["rack"], true);
  world.machines.add().info.rack = world.machine(0).info.rack;
  world.run_for(700);
  EXPECT_TRUE(progress_of(world.store, job)->fallbacks.empty());
}

TEST(WideCode, DataIsCodedAnewBeyondFullProtectionOnlyInSpareRoom) {
  WideJob run(24, 4);
  fill_disks(run.world, {0, 24});
  run.stop({20, 24});
  run.world.run_for(60);
  EXPECT_EQ(run.protection()["workers"], 5);
  for (auto& [name, machine] : run.world.machines.all) machine.foreign_bytes = 0;
  run.world.run_until([&] { return run.protection()["workers"] == 6; }, 60);
}

TEST(WideCode, NoSaveWaitsForRoomThatOnlyASecondRackTakes) {
  WideJob run(12, 4, kEndless, 6);
  ASSERT_EQ(run.protection()["racks"], 2);
  run.world.watchers.emplace_back([&](bool /*is_shown*/) {
    const bool has_two = !progress_of(run.world.store, run.job)->fallbacks.empty();
    for (auto& [name, machine] : run.world.machines.all) {
      leave_room(machine, has_two ? 0 : machine.info.disk_bytes / 2);
      machine.full_until = has_two ? kForEver : 0;
      machine.hides_fullness = true;
    }
  });
  run.stop({11, 12});
  const Index later = run.world.seen[run.job].step + 400;
  run.world.run_until([&] { return run.world.seen[run.job].saved_step > later; }, 200);
  EXPECT_EQ(run.protection()["workers"], 3);
}

TEST(ShardTable, HasTheBytesThatWereFirstStored) {
  const Box box{{0, 8}, {2, 300}, {4, 6}};
  const std::vector<ShardRecord> shards{
      {Rank(3), {{"u", box, {true, false}}, {"v", box}, {"m", {}}}, 1000, 7, {"a", 2, {"", "b"}}}};
  const Bytes table = leader::tabulate(shards);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(table, "")),
            "3b06016101750176016d000162012d03030b01010001000802ac02040604020000000a03"
            "000001000000000000e80707000000000000000002020405");
  EXPECT_EQ(leader::shards_in_table(table), shards);
}

TEST(ShardTable, ALargeManifestTakesUnderAHundredBytesAShard) {
  WideJob run(100, 80);
  const Bytes& stored = run.world.store.state.files.at(leader::dataset_key(run.manifest().id));
  EXPECT_EQ(leader::unpack<leader::DatasetRecord>(stored).manifest.shards.size(), 80);
  EXPECT_LT(stored.size(), 80 * 100);
}

}  // namespace
}  // namespace millrace::model
