// What one user, or one coordinator's misfortune, must not do to the others.
#include <gmock/gmock.h>

#include "leader/world.hpp"

namespace millrace::model {
namespace {

TEST(Usage, NoTimeIsLostOrCountedTwiceWhenLeadersCrash) {
  World world(4, 1);
  const double began = world.now;
  const JobId job = world.submit(small_case(4, 1'000'000));
  for (const double gap : {15, 0, 3}) {
    world.run_for(7);
    world.replace_leader(gap);
    world.run_for(gap + 3);
  }
  world.ask("cancel", job);
  const double used = 4 * (world.now - began);
  world.run_for(0.5);
  world.replace_leader(0);
  world.run_for(3);
  EXPECT_NEAR(world.leader().usage()[0]["machine_hours"].get<double>() * 3600, used, 4);
}

TEST(Usage, NeverFallsWhenTheLeaderChanges) {
  World world(4, 1);
  world.submit(small_case(4, 1'000'000));
  for (const double seconds : {5.0, 5.5, 6.0, 6.5}) {
    world.run_for(seconds);
    const double shown = world.leader().usage()[0]["machine_hours"];
    const Leader next(world.term() + 1, world.store.state, {}, world.now, world.clock_offset);
    EXPECT_GT(shown, 0);
    EXPECT_GE(next.usage()[0]["machine_hours"].get<double>(), shown);
  }
}

TEST(Growth, AWorkerThatReturnsGoesToTheJobThatLostItAndNotToOneThatWasResized) {
  World world(4, 1);
  Case settings = small_case(2, 1'000'000);
  settings.resources.min_workers = 1;
  const JobId resized = world.submit(settings), loser = world.submit(settings, "bo");
  world.run_for(10);
  Machine& lost = world.machines.all.at(world.status(loser)["nodes"][1]);
  world.ask("resize", resized, {{"workers", 3}});
  world.crash(lost);
  world.run_for(40);
  world.machines.start(lost);
  world.run_for(200);
  EXPECT_EQ(world.status(loser)["workers"], 2);
}

TEST(Growth, AResizedJobThatLostAWorkerLeavesAnothersAlone) {
  World world(4, 1);
  Case settings = small_case(2, 1'000'000);
  settings.resources.min_workers = 1;
  const std::array jobs{world.submit(settings), world.submit(settings, "bo")};
  world.run_for(10);
  std::vector<Machine*> lost;
  lost.reserve(jobs.size());
  for (const JobId& job : jobs)
    lost.push_back(&world.machines.all.at(world.status(job)["nodes"][1]));
  world.ask("resize", jobs[0], {{"workers", 3}});
  for (Machine* const machine : lost) world.crash(*machine);
  world.run_for(40);
  for (Machine* const machine : lost) world.machines.start(*machine);
  world.run_for(200);
  EXPECT_EQ(world.status(jobs[1])["workers"], 2);
}

// The large job would grow only by two.
TEST(Growth, NoWorkerIdlesForAJobThatCannotUseIt) {
  World world(15, 1);
  Case settings = small_case(14, 1'000'000);
  settings.resources.min_workers = 1;
  const JobId large = world.submit(settings);
  settings.resources.workers = 1;
  const JobId small = world.submit(settings);
  world.run_for(10);
  const Json crew = world.status(large)["nodes"];
  for (const Index n : {12, 13}) world.crash(world.machines.all.at(crew[n]));
  world.run_for(60);
  world.machines.add();
  world.ask("resize", small, {{"workers", 2}});
  world.run_for(200);
  EXPECT_EQ(world.status(small)["workers"], 2);
  EXPECT_EQ(world.status(large)["workers"], 12);

  world.ask("resize", small, {{"workers", 4}});
  for (const Index n : {12, 13}) {
    world.machines.start(world.machines.all.at(crew[n]));
    world.run_for(200);
  }
  EXPECT_EQ(world.status(large)["workers"], 14) << "its own are held as they return one by one";
}

TEST(Clock, PuttingItBackKeepsTheOrderOfTheQueue) {
  for (const bool has_new_leader : {false, true}) {
    World world(1, 1);
    const Case endless = small_case(1, 1'000'000);
    const JobId busy = world.submit(endless);
    world.run_for(10);
    const JobId early = world.submit(endless);
    world.clock_offset -= 2 * 3600;
    has_new_leader ? world.replace_leader(0) : world.leader().set_unix_offset(world.clock_offset);
    world.run_for(3);
    const JobId late = world.submit(endless);
    world.ask("cancel", busy);
    world.run_for(20);
    EXPECT_EQ(world.status(early)["state"], "running");
    EXPECT_EQ(world.status(late)["state"], "queued");
  }
}

TEST(Clock, PuttingItBackLeavesSoundSavesSound) {
  World world(4, 1);
  for (auto& [name, machine] : world.machines.all) world.machines.start(machine);
  world.run_for(30);
  world.clock_offset -= 2 * 3600;
  world.replace_leader(1);
  world.run_for(3);
  const JobId job = world.submit(small_case(4, 1'000'000));
  world.run_until([&] { return world.seen[job].saved_step > 0; }, 60);
  for (int tick = 0; tick < 200; ++tick, world.tick()) {
    if (tick == 100) {
      world.clock_offset -= 2 * 3600;
      world.replace_leader(0);
      world.tick();
    }
    ASSERT_GE(world.status(job)["protection"]["workers"], 1) << "at tick " << tick;
  }
}

TEST(Builds, AJobThatWaitsForWorkersOfOneBuildSaysSo) {
  World world(5, 1);
  const JobId first = world.submit(small_case(2, 1'000'000));
  world.run_until(first, "running", 10);
  for (const Json& worker : world.leader().workers()) {
    if (worker["state"] != "idle") continue;
    Machine& machine = world.machines.all.at(worker["name"]);
    machine.info.build = "b";
    world.machines.start(machine);
    break;
  }
  world.run_for(3);
  const JobId second = world.submit(small_case(3, 100));
  world.run_for(30);
  EXPECT_THAT(
      world.status(second)["reason"].get<std::string>(),
      testing::HasSubstr("3 free workers of one build and arithmetic, and has 2 of build a"));
}

}  // namespace
}  // namespace millrace::model
