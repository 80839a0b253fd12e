#include <gtest/gtest.h>

#include "leader/world.hpp"

namespace millrace::model {
namespace {

TEST(RoundedEnd, ASaveJustShortOfTheEndFinishesAJobOnlyIfItsSolverSaidSo) {
  for (const bool rounds : {true, false}) {
    World world(2, 1);
    world.machines.spread = 0;
    world.machines.rounds_times = rounds;
    const JobId job = world.submit(small_case(2, 10));
    world.run_until(job, "finished", 30);
    // Ten steps of 0.01 fall short of this.
    ASSERT_EQ(world.ask("extend", job, {{"end_time", 0.1}}).status, 200);
    world.run_for(30);
    EXPECT_EQ(world.status(job)["state"], "finished");
    EXPECT_EQ(world.seen[job].saved_step, rounds ? 10 : 11);
  }
}

}  // namespace
}  // namespace millrace::model
