// What the leader knows of idle machines' speeds, and how many spares it keeps by that.
#include <gmock/gmock.h>

#include "leader/timed_job.hpp"

namespace millrace::model {
namespace {

using testing::Contains;
using testing::Not;

JobId submit_large(World& world, Index workers) {
  Case settings = small_case(workers, 1'000'000, 200);
  settings.grid = {6, 3, 512, 512, tanh_faces(128, 0)};
  world.machines.seconds_per_cell = 0.25 * static_cast<double>(workers) / settings.grid.points();
  JobId job = world.submit(settings);
  world.run_until(job, "running", 10);
  world.run_for(2);
  return job;
}

TEST(SpareSpeeds, AFirstJobLeavesOutMoreMachinesOnlyIfTheyWereTimedAsSlow) {
  for (const auto& [speed, stepping] : {std::pair{0.98, 48}, {0.5, 45}}) {
    World world(50, 1);
    for (const Index slow : {1, 2, 3, 4, 5}) world.machine(slow).speed = speed;
    world.run_for(100);
    const Json status = world.status(submit_large(world, 50));
    EXPECT_EQ(status["workers"], stepping);
    const auto nodes = status["nodes"].get<std::set<NodeName>>();
    const auto slow = std::distance(nodes.lower_bound("w0001"), nodes.upper_bound("w0005"));
    EXPECT_EQ(slow, stepping - 45);
  }
}

TEST(SpareSpeeds, WorkersOfOneMachineAreNotTimedAndGetTheSameLayoutEveryTime) {
  World world(50, 1);
  for (std::uint16_t port = 0; auto& [name, machine] : world.machines.all) {
    machine.info.storage = {"127.0.0.1", ++port};
    machine.info.memory_bytes *= 50;
    machine.info.disk_bytes *= 50;
  }
  for (const Index slow : {1, 2, 3, 4, 5}) world.machine(slow).speed = 0.5;
  bool was_timed = false;
  world.watchers.emplace_back([&](bool) {
    for (const auto& [name, machine] : world.machines.all) was_timed |= machine.measures_speed;
  });
  world.run_for(100);
  EXPECT_FALSE(was_timed);
  for (int turn = 0; turn < 2; ++turn) {  // the second comes after the speeds have shown in a job
    const JobId job = submit_large(world, 50);
    EXPECT_EQ(world.status(job)["workers"], 48);
    world.run_for(60);
    world.ask("cancel", job);
    world.run_for(5);
  }
}

TEST(SpareSpeeds, ASpareThatHasTurnedSlowIsPassedOver) {
  Timed run(32, 3);
  const auto spares = run.status()["spares"].get<std::vector<NodeName>>();
  for (const NodeName& spare : spares) run.world.machines.all.at(spare).speed = 0.4;
  run.world.run_for(20);
  const NodeName member = run.status()["nodes"][3];
  run.world.machines.all.at(member).speed = 0.25;
  run.world.run_until([&] { return run.changes() > 0; }, 40);
  for (const NodeName& spare : spares)
    EXPECT_THAT(run.status()["nodes"].get<std::set<NodeName>>(), Not(Contains(spare)));
}

TEST(SpareSpeeds, IdleWorkersAreLeftInPeaceOnceTheyHaveBeenTimed) {
  for (const Index workers : {8, 40}) {
    World world(workers, 1);
    world.machine(3).speed = 0.3;
    world.run_for(20);
    for (const auto& [name, machine] : world.machines.all) EXPECT_FALSE(machine.measures_speed);
  }
}

}  // namespace
}  // namespace millrace::model
