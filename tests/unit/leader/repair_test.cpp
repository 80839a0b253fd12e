// Finished jobs' saves are rebuilt while faults last, and only sound copies count.
#include <gmock/gmock.h>

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/repair.hpp"
#include "cluster/leader/data/verdicts.hpp"
#include "cluster/leader/machines/health.hpp"
#include "leader/world.hpp"

namespace millrace::model {
namespace {

constexpr double kForEver = 1e9;

struct Finished {
  explicit Finished(Index workers, Index ranks = 1, const std::string& racks = "")
      : world(racks.empty() ? workers : 0, 1) {
    for (const char rack : racks) world.machines.add({rack});
    world.run_for(2);
    job = world.submit(small_case(ranks, 5));
    world.run_until(job, "finished", 30);
    world.run_for(10);
  }

  const Manifest& manifest() const { return world.store.manifests.begin()->second; }
  Machine& owner() { return world.machines.all.at(manifest().shards[0].placement.owner); }
  Machine& holder(Index place) {
    return world.machines.all.at(manifest().shards[0].placement.holders.at(place));
  }
  Protection protection() {
    const Json shown = world.status(job)["protection"];
    return {shown["workers"], shown["rack"] == true ? 1 : 0};
  }
  void destroy(Machine& machine) {
    world.crash(machine);
    world.machines.wipe(machine);
  }
  // One of its files vanishes.
  static void purge(Machine& machine) {
    const CopyId copy = machine.disk.extract(machine.disk.begin()).value();
    machine.losses.push_back({std::ssize(machine.losses),
                              {copy.dataset, copy.rank},
                              {std::max<Index>(copy.data_fragments, 1), copy.fragment}});
  }
  // Each of these holders is lost in turn, and its copy is rebuilt in the time that is promised.
  void expect_rebuilding_of(std::initializer_list<Index> places) {
    for (const Index place : places) {
      destroy(holder(place));
      world.run_for(20);
      EXPECT_EQ(protection().workers, 3) << place;
    }
  }

  World world;
  JobId job;
};

TEST(Repair, ABadCopyOnAFullDiskMovesAndHoldsUpNoOther) {
  for (const bool is_owners : {true, false}) {
    Finished run(16);
    Machine& sick = is_owners ? run.owner() : run.holder(0);
    sick.full_until = kForEver;
    sick.disk.clear();
    run.world.run_for(70);
    EXPECT_TRUE(run.world.machines.is_whole(run.manifest()));
    run.expect_rebuilding_of({1, 2, 3});
  }
}

TEST(Repair, AVanishedFileDoesNotCountThoughNothingCanReplaceItAndTheLeaderChanges) {
  for (const double seconds : {0.0, 0.25, 0.5, 1.0, 1.25, 1.5, 2.0, 3.0}) {
    Finished run(4, 2);
    run.world.longest_commit_seconds = 1;
    Machine& sick = run.holder(0);
    sick.full_until = kForEver;
    Finished::purge(sick);
    run.world.run_for(seconds);
    run.world.replace_leader(1);
    run.world.run_for(10);
    EXPECT_EQ(run.protection().workers, 2) << seconds;
    EXPECT_THAT(sick.losses, testing::IsEmpty()) << seconds;
  }
}

TEST(Repair, AVanishedFileIsWrittenAgainWithinSeconds) {
  Finished run(6, 2);
  Finished::purge(run.holder(0));
  run.world.run_for(4);
  EXPECT_TRUE(run.world.machines.is_whole(run.manifest()));
}

TEST(Repair, AMissingRouteHoldsUpNothingAndCostsNoCopy) {
  Finished run(16);
  const NodeName beyond = run.holder(0).info.name;
  Machines::cut(run.owner(), run.holder(0), kForEver);
  run.expect_rebuilding_of({1, 2, 3});
  EXPECT_EQ(run.holder(0).info.name, beyond);
}

TEST(Repair, AnOwnerThatIsCutOffFromAllHandsTheWorkToAnother) {
  Finished run(16);
  run.owner().isolated_until = kForEver;
  run.expect_rebuilding_of({1, 2, 3});
}

TEST(Repair, CopiesOnAHungDiskAreReplaced) {
  for (const bool is_owners : {true, false}) {
    Finished run(16, 2);
    Machine& sick = is_owners ? run.owner() : run.holder(0);
    sick.hung_until = kForEver;
    run.world.run_for(70);
    EXPECT_EQ(run.protection().workers, 3);
    for (const ShardRecord& shard : run.manifest().shards)
      EXPECT_FALSE(copy_on(shard.placement, sick.info.name));
  }
}

TEST(Repair, CopiesOnAHungDiskDoNotCountThoughNothingCanReplaceThem) {
  Finished run(4);
  Machine& sick = run.holder(0);
  sick.hung_until = kForEver;
  run.world.run_for(70);
  for (Index second = 0; second < 200; ++second, run.world.run_for(1))
    ASSERT_EQ(run.protection().workers, 2) << second;
  sick.hung_until = 0;
  run.world.run_until([&] { return run.protection().workers == 3; }, 70);
}

TEST(Repair, AWorkerThatKeepsRestartingHoldsUpNoOther) {
  for (const bool is_owner : {true, false}) {
    Finished run(16);
    Machine& flapping = is_owner ? run.owner() : run.holder(0);
    const NodeName lost = run.holder(1).info.name;
    run.destroy(run.holder(1));
    for (Index turn = 0; turn < 8; ++turn) {
      run.world.crash(flapping);
      run.world.run_for(2);
      run.world.machines.start(flapping);
      run.world.run_for(0.25);
    }
    EXPECT_FALSE(copy_on(run.manifest().shards[0].placement, lost)) << is_owner;
  }
}

// The most workers that such losses cost a save which survived six.
Index cost_of_silent_losses(Finished& run, double gap) {
  Index least = 6;
  for (Index loss = 0; loss < 10; ++loss) {
    run.world.machines.vanish(run.world.machine(5 * loss % 24));
    run.world.machines.add();
    for (const double end = run.world.now + gap; run.world.now < end; run.world.run_for(0.5))
      least = std::min(least, run.protection().workers);
  }
  return 6 - least;
}

TEST(Repair, SilentLossesFifteenSecondsApartCostAtMostTwoWorkers) {
  for (const double gap : {13.0, 14.5, 15.0, 15.25, 17.5, 20.0, 21.0, 22.0, 23.0}) {
    Finished run(24, 8);
    EXPECT_LE(cost_of_silent_losses(run, gap), 2) << gap;
  }
}

TEST(Repair, ALongOneOutlastsTheHoldersThatVanishMeanwhile) {
  leader::Cluster cluster;
  std::vector<NodeName> names;
  for (Index number = 0; number < 24; ++number)
    leader::greet(cluster, {.name = names.emplace_back(std::to_string(number)),
                            .disk_bytes = Index{1} << 40});
  leader::update_storage(cluster);
  const DatasetId id{"1"};
  const Placement placement = place_shards(names, cluster.storage).front();
  leader::adopt(cluster, {{id, {}, {{.bytes = 1 << 30, .placement = placement}}}});
  leader::Repairer repairer(cluster);
  std::set<NodeName> gone;
  std::set<Index> repairs;
  for (Index second = 0; second < 90; ++second) {
    if (second % 15 == 0) gone.insert(placement.holders[second / 15]);
    cluster.now = static_cast<double>(second);
    for (auto& [name, worker] : cluster.workers)
      if (!gone.contains(name)) worker.heard_at = cluster.now;
    leader::find_silent_workers(cluster);
    leader::update_storage(cluster);
    repairer.on_tick();
    for (const auto& [number, repair] : cluster.workers.at(placement.owner).repairs)
      if (!repair.task.only_checks) repairs.insert(number);
  }
  EXPECT_EQ(repairs.size(), 1);
}

TEST(Repair, ASmallClusterGoesOnRebuildingAndCheckingAfterALoss) {
  Finished run(4);
  run.destroy(run.world.machine(3));
  for (const Index number : {2, 1, 0}) {
    run.world.run_for(15);
    run.destroy(run.world.machine(number));
    run.world.machines.start(run.world.machine(number));
    run.world.run_for(5);
    EXPECT_EQ(run.protection().workers, 2);
  }
  EXPECT_EQ(run.world.ask("remove", "w0003").status, 200);
  run.world.machines.start(run.world.machine(1));
  run.world.run_for(5);
  EXPECT_EQ(run.protection().workers, 2);
}

TEST(Repair, TheOnlyCopyOutsideARackIsKeptThoughItsDiskIsFull) {
  Finished run(8, 2, "aaaaaaab");
  run.world.machine(7).full_until = kForEver;
  run.world.run_for(7);
  run.destroy(run.world.machine(0));
  run.world.run_for(20);
  EXPECT_EQ(run.protection(), (Protection{3, 1}));
}

TEST(Repair, CopiesThatWereReplacedAreFoundAgainWhenTheyAreNeeded) {
  Finished run(12, 4, "abababababab");
  for (Index number = 0; number < 12; number += 2) run.world.crash(run.world.machine(number));
  run.world.run_for(40);
  ASSERT_EQ(run.protection(), (Protection{3, 0}));
  run.world.replace_leader(1);
  for (Index number = 1; number < 12; number += 2) run.destroy(run.world.machine(number));
  run.world.run_for(2);
  for (Index number = 0; number < 12; number += 2)
    run.world.machines.start(run.world.machine(number));
  run.world.run_until([&] { return run.world.machines.exists(run.manifest(), true); }, 15);
  run.world.run_until([&] { return run.protection().workers == 3; }, 40);
}

TEST(Repair, ARackThatReturnsWithFullDisksProtectsAgain) {
  Finished run(8, 1, "aaaaaaab");
  Machine& outside = run.world.machine(7);
  run.world.crash(outside);
  run.world.run_for(20);
  ASSERT_EQ(run.protection(), (Protection{3, 0}));
  outside.full_until = kForEver;
  run.world.machines.start(outside);
  run.world.run_until([&] { return run.protection() == Protection{3, 1}; }, 10);
}

TEST(Repair, EveryShardIsCheckedThoughNoLeaderLastsForARound) {
  Finished run(8, 4);
  Machine& sick = run.world.machines.all.at(run.manifest().shards[3].placement.holders[0]);
  std::erase_if(sick.disk, [](const CopyId& copy) { return copy.rank == Rank(3); });
  for (Index turn = 0; turn < 5; ++turn) {
    run.world.replace_leader(1);
    run.world.run_for(20);
  }
  EXPECT_TRUE(run.world.machines.is_whole(run.manifest()));
}

TEST(Repair, ADatasetThatLeavesAnInventoryCountsNoLonger) {
  Finished run(4);
  Machine& dead = run.holder(0);
  dead.disk.clear();
  dead.full_until = kForEver;
  dead.inventory_changed = true;
  run.world.run_for(2);
  EXPECT_EQ(run.protection().workers, 2);
}

TEST(Repair, DamageToTwoDatasetsHasTheWholeDiskChecked) {
  World world(6, 1);
  Case settings = small_case(1, 400, 4);
  settings.output.probes = {{1, 0, 1}};
  world.run_until(world.submit(settings), "finished", 200);
  std::set<CopyId> spoilt;
  for (CopyId copy : world.machine(3).disk) {
    copy.rank = Rank(99);  // so that its inventory still lists the dataset
    spoilt.insert(copy);
  }
  world.machine(3).disk = spoilt;
  world.run_until([&] { return world.leader().workers()[3]["damaged"] >= 2; }, 1000);
  world.run_for(20);
  for (const auto& [key, manifest] : world.store.manifests)
    ASSERT_TRUE(world.machines.is_whole(manifest)) << key;
}

TEST(Repair, DamageThatIsReportedMeanwhileOutlastsItsVerdict) {
  leader::Cluster cluster;
  const DatasetId id{"1"};
  const ShardRecord shard{.placement = {"a", 1, {"b"}}};
  for (const char* name : {"a", "b"}) cluster.workers[name].record.info.name = name;
  leader::adopt(cluster, {{id, {}, {shard}}});
  leader::Dataset& dataset = cluster.datasets.at(id);
  leader::Worker& runner = cluster.workers.at("a");
  runner.repairs[1] = {1, {id, shard, shard.placement}};
  dataset.repairs[shard.rank] = {"a", 1};
  dataset.care[shard.rank].planned = shard.placement;

  leader::take_damage(cluster, std::array{Damage{{id, shard.rank}, "b", "it fails its checksum"}});
  leader::take_verdicts(cluster, runner, {1, {.sound = {"a", "b"}}}, {{"a", {}}, {"b", {}}});
  EXPECT_TRUE(dataset.next.copies.is_bad(shard.rank, "b"));
}

}  // namespace
}  // namespace millrace::model
