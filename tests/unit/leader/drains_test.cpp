// A worker that is shown as drained can be turned off.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "leader/couriers.hpp"
#include "leader/running_job.hpp"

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

// Expected to fail. Replaced copies stay as a last resort, until their dataset goes.
TEST(Drains, KnownIssueTheyFreeTheRoomOfTheCopiesThatWereMoved) {
  World world(12, 1);
  world.run_until(world.submit(small_case(1, 10)), "finished", 30);
  world.ask("drain", "w0000");
  world.run_until([&] { return state_of(world, 0) == "drained"; }, 30);
  world.run_for(60);
  const std::size_t files = world.machine(0).disk.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(files, 0), "files");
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
