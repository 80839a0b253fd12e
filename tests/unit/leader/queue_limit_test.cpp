// No order takes a user past the limit on jobs that wait or run.
#include <gtest/gtest.h>

#include "leader/couriers.hpp"

namespace millrace::model {
namespace {

TEST(QueueLimit, HoldsForResumeExtendAndUnpack) {
  World world(2, 1);
  const JobId finished = world.submit(small_case(2, 10));
  world.run_until(finished, "finished", 30);
  const JobId paused = world.submit(small_case(2, 100'000));
  world.run_for(10);
  world.ask("pause", paused);
  world.run_until(paused, "paused", 30);
  const Pack pack(world, world.ask("hold", paused, {{"pack", true}}).body, 1);
  for (Index job = 0; job < 1000; ++job)
    world.send({"ada", false, "submit", "", {{"settings", small_case(2, 100'000)}}});
  world.run_until([&] { return !world.has_requests(); }, 100);
  EXPECT_EQ(world.ask("resume", paused).status, 409);
  EXPECT_EQ(world.ask("extend", finished, {{"steps", 20}}).status, 409);
  EXPECT_EQ(world.ask("unpack", "begin", pack.description, "ada").status, 409);
}

}  // namespace
}  // namespace millrace::model
