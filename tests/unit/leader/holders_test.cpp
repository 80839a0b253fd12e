// Where saves go when links fail.
#include <gmock/gmock.h>

#include "leader/disk_oracle.hpp"
#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

// Racks of these sizes, named a, b, ... in the order of the workers.
void in_racks(World& world, const std::vector<Index>& sizes) {
  for (Index number = 0, rack = 0; rack < std::ssize(sizes); ++rack)
    for (Index i = 0; i < sizes[rack]; ++i)
      world.machine(number++).info.rack = std::string(1, static_cast<char>('a' + rack));
  world.run_for(3);
}

void cut(World& world, Range these, Range others) {
  for (Index a = these.begin; a < these.end; ++a)
    for (Index b = others.begin; b < others.end; ++b)
      Machines::cut(world.machine(a), world.machine(b), 1e9);
}

void await_a_new_save(World& world, const JobId& job, double limit) {
  const Index later = world.seen[job].step + 10;
  world.run_until([&] { return world.seen[job].saved_step > later; }, limit);
}

TEST(FailedLinks, OneWorkersBadRouteCostsNoJobItsRack) {
  World world(10, 1);
  in_racks(world, {6, 4});
  const JobId first = world.submit(small_case(1, kEndless));
  const JobId second = world.submit(small_case(2, kEndless));
  world.run_for(10);
  cut(world, {0, 1}, {6, 10});
  DiskOracle oracles[] = {{world, first}, {world, second}};
  for (const double end = world.now + 200; world.now < end; world.tick())
    for (const DiskOracle& oracle : oracles)
      ASSERT_EQ(oracle.of_latest_save(&Machine::up).racks, 1);
  await_a_new_save(world, second, 15);
}

TEST(FailedLinks, AJobSavesAroundARackThatOnlyTheLeaderReaches) {
  World world(15, 1);
  in_racks(world, {5, 5, 5});
  const JobId job = world.submit(small_case(2, kEndless));
  world.run_for(10);
  cut(world, {0, 10}, {10, 15});
  for (Index round = 0; round < 10; ++round) await_a_new_save(world, job, 60);
  EXPECT_EQ(world.status(job)["attempt"], 1);
  EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
  EXPECT_TRUE(world.status(job)["protection"]["rack"]);
}

TEST(FailedLinks, AJobLeavesAWorkerThatReachesNoOther) {
  for (const bool has_probes : {false, true}) {
    World world(6, 1);
    Case settings = small_case(1, kEndless);
    if (has_probes) settings.output.probes = {{1, 0, 1}};
    const JobId job = world.submit(settings);
    world.run_for(10);
    cut(world, {0, 1}, {1, 6});
    await_a_new_save(world, job, 200);
    EXPECT_NE(world.status(job)["nodes"][0], "w0000");
    EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
  }
}

TEST(FailedLinks, OfTwoWorkersOneThatTakesNoCopyStopsSavesOnlyForAWhile) {
  World world(2, 1);
  const JobId job = world.submit(small_case(1, kEndless));
  world.run_for(10);
  cut(world, {0, 1}, {1, 2});
  await_a_new_save(world, job, 700);
  EXPECT_EQ(world.status(job)["attempt"], 1);
}

}  // namespace
}  // namespace millrace::model
