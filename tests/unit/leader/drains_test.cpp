// A worker that is shown as drained can be turned off.
#include <gmock/gmock.h>

#include "leader/couriers.hpp"
#include "leader/running_job.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

std::string state_of(World& world, Index worker) {
  return world.leader().workers()[worker]["state"];
}

TEST(Drains, AJobGoesOnSavingAsSafelyWhileAWorkerThatItNeedsIsDraining) {
  World world(4, 1);
  const JobId job = world.submit(small_case(1, kEndless));
  world.run_for(10);
  world.ask("drain", "w0000");
  for (Index round = 0; round < 10; ++round) {
    world.run_until(
        [&, later = world.seen[job].step] { return world.seen[job].saved_step > later; }, 15);
    EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
  }
  EXPECT_NE(world.status(job)["nodes"][0], "w0000");
  EXPECT_EQ(state_of(world, 0), "draining");
  EXPECT_THAT(world.leader().workers()[0].value("note", ""), HasSubstr("cannot protect"));
  world.machines.add();
  world.run_until([&] { return state_of(world, 0) == "drained"; }, 20);
}

TEST(Drains, NoneCostsAFinishedJobAWorkerOrItsRack) {
  for (const std::string racks : {"abcd", "aaabaa"}) {
    World world(std::ssize(racks), 1);
    for (Index number = 0; const char rack : racks) world.machine(number++).info.rack = {rack};
    world.run_for(2);
    const JobId job = world.submit(small_case(1, 10));
    world.run_until(job, "finished", 30);
    world.ask("drain", "w0003");
    world.run_for(60);
    EXPECT_EQ(state_of(world, 3), "draining");
    EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
    EXPECT_TRUE(world.status(job)["protection"]["rack"]);

    // This is how a cluster is made smaller.
    world.crash(world.machine(3));
    world.run_for(30);
    EXPECT_EQ(world.ask("remove", "w0003").status, 200);
  }
}

TEST(Drains, BothWorkersOfAClusterCanBeReplacedAtOnce) {
  World world(2, 1);
  world.run_until(world.submit(small_case(1, 10)), "finished", 30);
  world.run_for(30);
  for (Index more = 0; more < 2; ++more) world.machines.add();
  world.run_for(2);
  for (const char* name : {"w0000", "w0001"}) world.ask("drain", name);
  world.run_until(
      [&] { return state_of(world, 0) == "drained" && state_of(world, 1) == "drained"; }, 30);
}

TEST(Drains, OneThatALostSaveHoldsUpNamesTheJob) {
  World world(6, 1);
  world.run_until(world.submit(small_case(1, 10)), "finished", 30);
  for (Index number = 0; number < 5; ++number) {
    world.machines.wipe(world.machine(number));
    world.machines.start(world.machine(number));
  }
  world.run_for(10);
  world.ask("drain", "w0005");
  world.run_for(60);
  EXPECT_EQ(state_of(world, 5), "draining");
  EXPECT_THAT(world.leader().workers()[5].value("note", ""), HasSubstr("job 1"));
  world.ask("delete", "1");
  world.run_until([&] { return state_of(world, 5) == "drained"; }, 10);
}

TEST(Drains, AWorkerThatARepairIsAboutToWriteToNeverGoesBackToDraining) {
  World world(14, 1);
  world.run_until(world.submit(small_case(1, 10)), "finished", 30);
  world.run_for(15);
  std::vector<Index> empty;
  for (Index number = 0; number < 14; ++number)
    if (world.machine(number).disk.empty()) empty.push_back(number);
  ASSERT_EQ(empty.size(), 3);
  for (auto& [name, machine] : world.machines.all) machine.deaf_until = world.now + 5;
  world.ask("drain", "w0000");
  world.run_for(1);
  std::set<Index> shown;
  for (const Index number : empty) world.ask("drain", world.machine(number).info.name);
  for (const double end = world.now + 30; world.now < end; world.tick())
    for (const Index number : empty)
      if (state_of(world, number) == "drained")
        shown.insert(number);
      else
        ASSERT_FALSE(shown.contains(number));
  EXPECT_EQ(shown.size(), 3);
}

TEST(Drains, TheyFreeTheRoomOfTheCopiesThatWereMoved) {
  World world(12, 1);
  world.run_until(world.submit(small_case(1, 10)), "finished", 30);
  world.ask("drain", "w0000");
  world.run_until([&] { return state_of(world, 0) == "drained"; }, 30);
  world.run_for(60);
  EXPECT_EQ(world.machine(0).disk.size(), 0);
}

// A finished job, whose first worker is about to be drained.
struct Leftovers : testing::Test {
  Leftovers() { world.run_until(job, "finished", 30); }
  void drain() {
    world.ask("drain", "w0000");
    world.run_until([&] { return state_of(world, 0) == "drained"; }, 30);
  }
  void restore(Store backup) {
    world.replace_leader(1);
    backup.written = world.store.written;
    world.store = std::move(backup);
    world.run_until([&] { return world.has_leader() && world.leader().complaint(); }, 10);
    world.run_for(5);
    world.ask("accept-loss", "", {{"delete_saves", true}});
  }
  const Manifest& save() const { return world.store.manifests.begin()->second; }
  Index count() const {
    Index files = 0;
    for (const auto& [name, machine] : world.machines.all) files += std::ssize(machine.disk);
    for (const ShardRecord& shard : save().shards) files -= std::ssize(nodes_of(shard.placement));
    return files;
  }

  World world{6, 1};
  JobId job = world.submit(small_case(2, 10));
};

TEST_F(Leftovers, FragmentsOfAnEarlierCodeGoFromWorkersThatStay) {
  drain();
  ASSERT_GT(count(), std::ssize(world.machine(0).disk));
  world.replace_leader(1);
  world.run_until([&] { return count() == 0; }, 100);
  EXPECT_TRUE(world.machines.is_whole(save()));
  world.run_for(10);
  for (const Json& worker : world.leader().workers()) EXPECT_EQ(worker["damaged"], 0);
  for (const auto& [name, machine] : world.machines.all) EXPECT_TRUE(machine.losses.empty());
}

TEST_F(Leftovers, StayWhileTheNamedCopiesAreGoneUnnoticed) {
  drain();
  world.run_for(20);
  const Index before = count();
  world.watchers.emplace_back([&](bool /*is_shown*/) {
    if (world.machines.is_whole(save())) return;
    ASSERT_TRUE(world.machine(0).disk.contains({save().id, Rank(0)}));
  });
  for (const auto& [name, copy] : copies_of(save().id, save().shards[0]))
    world.machines.all.at(name).disk.erase(copy);
  ASSERT_LT(count(), before);
  world.run_until([&] { return count() == 0 && world.machines.is_whole(save()); }, 200);
}

TEST_F(Leftovers, StayWhileAClientHoldsTheDataset) {
  const Json hold = world.ask("hold", job).body["hold"];
  drain();
  const Index before = count();
  for (Index turn = 0; turn < 10; ++turn) {
    world.ask("hold", job, {{"hold", hold}});
    world.run_for(10);
  }
  EXPECT_EQ(count(), before);
  world.run_until([&] { return count() == 0; }, 100);
}

TEST_F(Leftovers, StayWhileTheDatasetIsWeakerThanTheListedWorkersCouldMakeIt) {
  drain();
  const std::set<CopyId> before = world.machine(0).disk;
  for (const Index number : {4, 5}) world.crash(world.machine(number));
  world.run_for(200);
  EXPECT_EQ(world.machine(0).disk, before);
  for (const Index number : {4, 5}) world.machines.start(world.machine(number));
  world.run_until([&] { return count() == 0; }, 100);
}

TEST_F(Leftovers, ThatHaveGoneDoNotCountForRestoredRecordsThatNameThem) {
  const Store backup = world.store;
  drain();
  world.run_until([&] { return count() == 0; }, 100);
  world.run_for(10);
  restore(backup);
  world.run_until(
      [&] {
        for (const ShardRecord& shard : save().shards) {
          std::vector<StorageNode> holders;
          for (const auto& [name, copy] : copies_of(save().id, shard))
            if (world.machines.all.at(name).disk.contains(copy)) holders.push_back({name});
          EXPECT_LE(world.status(job)["protection"]["workers"],
                    std::max<Index>(protection_of({&shard.placement, 1}, holders).workers, 0));
        }
        return world.machines.is_whole(save());
      },
      20);
  for (const Json& worker : world.leader().workers()) EXPECT_EQ(worker["damaged"], 0);
}

TEST_F(Leftovers, RestoredRecordsKeepTheAbsentWorkersThatMayHaveTakenTheirPlace) {
  for (Index more = 0; more < 6; ++more) world.machines.add();
  world.run_for(5);
  const Store backup = world.store;
  for (Index n = 0; n < 6; ++n) world.ask("drain", world.machine(n).info.name);
  world.run_until([&] { return world.machine(0).disk.empty() && count() == 0; }, 100);
  for (Index n = 6; n < 12; ++n) world.machines.stop(world.machine(n));
  restore(backup);
  world.run_for(30);
  EXPECT_THAT(world.ask("remove", "w0006").body.value("error", ""), HasSubstr("not been rebuilt"));
}

TEST_F(Leftovers, TheyGoFromARemovedWorkerThatReturns) {
  world.crash(world.machine(0));
  world.run_for(30);
  ASSERT_EQ(world.ask("remove", "w0000").status, 200);
  world.machines.start(world.machine(0));
  world.run_for(100);
  EXPECT_EQ(count(), 0);
  EXPECT_TRUE(world.machines.is_whole(save()));
}

TEST_F(Leftovers, TheyGoFromARemovedWorkerThatReturnsJustBeforeANewLeader) {
  world.crash(world.machine(0));
  world.run_for(30);
  ASSERT_EQ(world.ask("remove", "w0000").status, 200);
  world.machines.start(world.machine(0));
  world.run_for(3);
  ASSERT_GT(count(), 0);
  world.replace_leader(1);
  world.run_for(100);
  EXPECT_EQ(count(), 0);
  EXPECT_TRUE(world.machines.is_whole(save()));
}

struct DrainsAndUploads : testing::Test {
  Json store() { return store_slab(world, world.ask("slab_place", upload, {{"slab", 0}}).body); }

  World world{6, 1};
  std::string upload = world.ask("upload", "", upload_of(small_case(1, 1).grid, 2)).body["upload"];
};

TEST_F(DrainsAndUploads, ASlabThatWasOnItsWayToADrainedWorkerIsSentAgain) {
  const Json report = store();
  world.ask("drain", "w0002");
  EXPECT_EQ(world.ask("slab_done", upload, report).status, 503);
  EXPECT_EQ(world.ask("slab_done", upload, store()).status, 200);
  EXPECT_EQ(state_of(world, 2), "drained");
}

TEST_F(DrainsAndUploads, NoneWaitsForAnUploadThatIsLost) {
  world.ask("slab_done", upload, store());
  for (Index number = 0; number < 5; ++number) {
    world.machines.wipe(world.machine(number));
    world.machines.start(world.machine(number));
  }
  world.ask("drain", "w0005");
  world.run_until([&] { return state_of(world, 5) == "drained"; }, 20);
}

}  // namespace
}  // namespace millrace::model
