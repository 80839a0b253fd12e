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

}  // namespace
}  // namespace millrace::model
