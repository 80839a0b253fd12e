#include <gtest/gtest.h>

#include "leader/world.hpp"

namespace millrace::model {
namespace {

TEST(RoundedEnd, ASaveJustShortOfTheEndFinishesAJobOnlyIfItsSolverSaidSo) {
  for (const bool rounds : {true, false}) {
    World world(2, 1);
    world.machines.spread = 0;
    world.machines.rounds_times = rounds;
    Case settings = small_case(2, 1, 10);
    settings.time = {.end_time = 0.1};  // which ten steps of 0.01 fall short of
    const JobId job = world.submit(settings);
    world.run_until(job, "finished", 30);
    EXPECT_EQ(world.seen[job].saved_step, rounds ? 10 : 11);
  }
}

}  // namespace
}  // namespace millrace::model
