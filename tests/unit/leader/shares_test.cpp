#include <gmock/gmock.h>

#include "leader/weak_saves.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

Case with_planes(Index steps) {
  Case settings = small_case(2, steps);
  settings.output.planes.assign(32, {"y", 0, 1});
  settings.output.probes = {{0, 0, 0}};
  return settings;
}

TEST(Shares, PlanesThatCouldNeverFitAreRefusedAtSubmissionAndOnExtension) {
  World world(4, 1);
  const Reply refusal =
      world.ask("submit", "", world.submission(with_planes(1'000'000), "ada").body);
  EXPECT_EQ(refusal.status, 409);
  EXPECT_THAT(refusal.body.value("error", ""), HasSubstr("of disk"));
  const JobId job = world.submit(with_planes(20));
  EXPECT_EQ(world.ask("extend", job, {{"steps", 1'000'000}}).status, 409);
  EXPECT_EQ(world.ask("extend", job, {{"steps", 40}}).status, 200);
}

TEST(Shares, AJobThatOutgrowsItsSharePausesAloneAndGoesOnOnceThereIsRoom) {
  World world(4, 1);
  const JobId recording = world.submit(with_planes(400));
  const JobId other = world.submit(small_case(2, 200), "bo");
  world.run_for(10);
  const auto set_disks = [&](Index bytes) {
    for (auto& [name, machine] : world.machines.all) machine.info.disk_bytes = bytes;
  };
  set_disks(Index{4} << 20);
  world.run_until(recording, "paused", 20);
  EXPECT_THAT(world.status(recording).value("reason", ""), HasSubstr("share of the disk"));
  EXPECT_EQ(world.status(recording)["saved_step"], world.status(recording)["step"]);
  world.run_until(other, "finished", 100);
  EXPECT_EQ(world.status(other)["attempt"], 1);
  EXPECT_EQ(world.status(recording)["state"], "paused");
  set_disks(Index{16} << 30);
  world.run_until(recording, "finished", 200);
}

TEST(Shares, TheReserveIsNoPartOfAJobsShare) {
  World world(4, 1);
  const JobId job = world.submit(with_planes(400));
  world.run_for(10);
  for (auto& [name, machine] : world.machines.all) {
    machine.info.disk_bytes = Index{1} << 30;
    leave_room(machine, machine.info.disk_bytes / 80);
  }
  world.run_until(job, "paused", 90);
  EXPECT_THAT(world.status(job).value("reason", ""), HasSubstr("share of the disk"));
  EXPECT_EQ(world.status(job)["saved_step"], world.status(job)["step"]);
}

TEST(Shares, AJobPausesBeforeItUsesUpTheRoomThatOtherFilesHaveLeft) {
  World world(4, 1);
  const JobId job = world.submit(with_planes(400));
  world.run_for(10);
  for (auto& [name, machine] : world.machines.all) leave_room(machine, 1000);
  world.run_for(20);
  EXPECT_EQ(world.seen[job].state, "paused");
  EXPECT_EQ(world.seen[job].saved_step, world.seen[job].step);
}

TEST(Shares, AJobThatHasJustCrashedSavesItsShownStepsBeforeItWaitsForTheCoordinatorsDisks) {
  World world(4, 1);
  const JobId job = world.submit(small_case(2, 100'000, 1000));
  world.run_for(10);
  world.crash(world.machine(0));
  world.leader().set_room_for_records("c1", 0);
  world.run_for(60);
  const Json status = world.status(job);
  EXPECT_THAT(status.value("reason", ""), HasSubstr("the disk of c1"));
  EXPECT_EQ(status["state"], "paused");
  EXPECT_EQ(status["saved_step"], status["step"]);
}

TEST(Shares, ADiskThatAnotherProgramFillsPausesNoJobBesideEmptyOnes) {
  for (const Index free : {0, 4 << 20}) {
    World world(8, 1);
    const JobId job = world.submit(with_planes(400));
    world.run_for(10);
    // What it keeps on that disk is then a noticeable part of it.
    Machine& filled = world.machine(0);
    filled.info.disk_bytes = Index{64} << 20;
    filled.foreign_bytes = filled.info.disk_bytes - free;
    if (free == 0) filled.full_until = 1e9;
    world.run_until(job, "finished", 200);
  }
}

}  // namespace
}  // namespace millrace::model
