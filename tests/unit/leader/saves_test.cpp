#include <gmock/gmock.h>

#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

TEST(Saves, HundredsOfSmallOnesAreRebuiltInSeconds) {
  World world(6, 1);
  Case settings = small_case(1, 800, 4);
  world.machines.saves_each_snapshot = true;
  for (int time = 4; time <= 800; time += 4) settings.output.snapshot_times.push_back(time);
  const JobId job = world.submit(settings);
  world.run_until(job, "finished", 400);
  ASSERT_GE(world.store.manifests.size(), 200);
  world.crash(world.machine(2));
  world.run_for(10);  // in case it returns
  EXPECT_EQ(world.status(job)["protection"]["workers"], 2);
  world.run_until([&] { return world.status(job)["protection"]["workers"] == 3; }, 8);
}

TEST(Saves, AFullDiskDelaysThemVisiblyAndKeepsTheLast) {
  Running run(0);
  const Json saved = run.status()["saved_step"];
  run.rank(2).full_until = run.world.now + 100;
  run.world.run_for(90);
  EXPECT_THAT(run.status()["warnings"].dump(), HasSubstr("w0002: no space left"));
  EXPECT_EQ(run.status()["saved_step"], saved);
  EXPECT_TRUE(run.world.machines.is_whole(run.world.store.manifests.begin()->second));
  run.world.run_for(30);
  EXPECT_GT(run.status()["saved_step"], 400);
  EXPECT_EQ(run.status()["attempt"], 1);
}

TEST(Saves, NoneCommitsUnprotectedWhileWorkersLookForANewLeader) {
  for (double late = 4; late < 12; late += 0.5) {
    Running run(1);
    for (auto& [name, machine] : run.world.machines.all) machine.mute_until = run.world.now + late;
    run.world.replace_leader(0);
    for (const double end = run.world.now + 20; run.world.now < end; run.world.tick())
      for (const auto& [key, manifest] : run.world.store.manifests)
        ASSERT_GE(manifest.shards[0].placement.holders.size(), 3) << late;
    EXPECT_EQ(run.status()["attempt"], 1);
  }
}

TEST(Saves, ASpareReplacesAMemberWhoseDiskIsFull) {
  Running run(1);
  run.rank(2).full_until = 1e9;
  run.world.run_until([&] { return run.world.seen[run.job].saved_step > 100; }, 45);
  EXPECT_EQ(run.status()["nodes"][2], "w0004");
}

TEST(Saves, FragmentsOnADiskReplacedBeforeTheCommitAreRebuiltAtOnce) {
  World world(5, 1);
  world.machine(1).protect_seconds = 8;
  const JobId job = world.submit(small_case(2, 4));
  world.run_for(5);
  world.machines.wipe(world.machine(4));
  world.machines.start(world.machine(4));
  world.run_until(job, "finished", 10);
  world.run_for(3);
  EXPECT_TRUE(world.machines.is_whole(world.store.manifests.begin()->second));
}

TEST(Saves, AFinishedJobOutlivesLossesThreeAtATime) {
  World world(16, 1);
  const JobId job = world.submit(small_case(4, 20));
  world.run_until(job, "finished", 30);
  for (Index round = 0; round < 4; ++round) {
    const Placement placement = world.store.manifests.rbegin()->second.shards[0].placement;
    for (const NodeName& name : {placement.owner, placement.holders[0], placement.holders[1]})
      world.machines.wipe(world.machines.all.at(name));
    world.run_for(45);
    ASSERT_EQ(world.store.manifests.size(), 1);
    EXPECT_TRUE(world.machines.is_whole(world.store.manifests.begin()->second));
    EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
  }
}

TEST(Saves, ProtectionIsNotClaimedWhileASnapshotLacksIt) {
  World world(8, 1);
  Case settings = small_case(1, kEndless, 4);
  settings.output.snapshot_times = {8};
  const JobId job = world.submit(settings);
  world.run_until([&] { return world.seen[job].saved_step > 20; }, 30);
  const DatasetId id{job, Attempt(1), world.status(job)["snapshots"].at(0)};
  const auto snapshot = world.leader().dataset(id).value().manifest;
  world.crash(world.machines.all.at(snapshot->shards[0].placement.holders[0]));
  world.run_for(3);
  // Later saves avoid the lost worker at once, while the snapshot waits to be rebuilt.
  const Index saved = world.seen[job].saved_step;
  world.run_until([&] { return world.seen[job].saved_step > saved + 4; }, 6);
  EXPECT_EQ(world.status(job)["protection"]["workers"], 2);
  world.run_until([&] { return world.status(job)["protection"]["workers"] == 3; }, 30);
}

TEST(Saves, AWorkerThatRestartsWithAnOldDiskIsNotTrusted) {
  for (const bool keeps_some : {false, true}) {
    for (const bool new_leader : {false, true}) {
      World world(6, 1);
      world.run_until(world.submit(small_case(3, 5)), "finished", 30);
      std::set<CopyId>& disk = world.machine(4).disk;
      disk.erase(std::next(disk.begin(), keeps_some ? 1 : 0), disk.end());
      if (new_leader) world.replace_leader(0);
      world.machines.start(world.machine(4));
      world.run_for(5);
      EXPECT_TRUE(world.machines.is_whole(world.store.manifests.begin()->second));
      EXPECT_TRUE(keeps_some || world.leader().workers()[4]["damaged"] > 0);
    }
  }
}

TEST(Saves, CopiesOnARestartedWorkerDoNotCountUntilTheyAreChecked) {
  World world(6, 1);
  const JobId job = world.submit(small_case(3, 5));
  world.run_until(job, "finished", 30);
  const auto protection = [&] { return world.status(job)["protection"]["workers"].get<Index>(); };
  const Index whole = protection();
  for (auto& [name, machine] : world.machines.all) machine.deaf_until = world.now + 5;
  world.machines.start(world.machine(4));
  world.run_for(3);
  EXPECT_EQ(protection(), whole - 1);
  world.run_for(10);
  EXPECT_EQ(protection(), whole);
}

TEST(Saves, ScrubbingMendsHiddenDamageAndNamesItsMachine) {
  World world(6, 1);
  const JobId job = world.submit(small_case(2, 5));
  world.run_until(job, "finished", 30);
  std::erase_if(world.machine(0).disk, [](const CopyId& copy) { return copy.data_fragments == 0; });
  world.run_for(100);
  EXPECT_TRUE(world.machines.is_whole(world.store.manifests.begin()->second));
  EXPECT_EQ(world.leader().workers()[0]["damaged"], 1);
  EXPECT_THAT(world.status(job)["warnings"].dump(), HasSubstr("w0000"));
}

TEST(Saves, RecordsStayBoundedThroughAHundredThousand) {
  World world(2, 1);
  world.machines.seconds_per_cell /= 10;
  world.machine(0).protect_seconds = world.machine(1).protect_seconds = 0;
  const JobId job = world.submit(small_case(1, 100 * kEndless, 10));
  world.run_until([&] { return world.seen[job].saved_step > 1000; }, 1000);
  const Index early = world.store.bytes();
  Index saves = 0;
  for (Index last = 0; saves < 100'000; world.tick())
    if (std::exchange(last, world.seen[job].saved_step) != world.seen[job].saved_step) ++saves;
  EXPECT_LT(world.store.bytes(), 2 * early);
  EXPECT_LE(world.machine(1).disk.size(), 4);
}

}  // namespace
}  // namespace millrace::model
