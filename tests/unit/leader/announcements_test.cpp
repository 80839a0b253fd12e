#include <gtest/gtest-spi.h>

#include "leader/world.hpp"

namespace millrace::model {
namespace {

// The jobs that the hook is told of, after one has paused that often and another has
// ended.
std::vector<JobId> announced_after(Index pauses) {
  World world(1, 1);
  world.run_until(world.submit(small_case(1, 100'000'000)), "running", 30);  // so the rest queue
  const JobId busy = world.submit(small_case(1, 1000));
  for (Index turn = 0; turn < pauses; ++turn)
    for (const char* action : {"pause", "resume"}) EXPECT_EQ(world.ask(action, busy).status, 200);
  world.ask("cancel", world.submit(small_case(1, 1000)));
  std::vector<JobId> heard;
  while (const auto next = world.leader().next_announcement()) {
    heard.push_back(next->job);
    world.ask("announced", next->job, next->number);
  }
  return heard;
}

TEST(Hook, AJobsManyEventsAreKeptAndHoldUpNoOthers) {
  const std::vector<JobId> heard = announced_after(20);
  ASSERT_EQ(heard.size(), 21);
  EXPECT_EQ(heard.front(), "3");
}

TEST(Hook, KnownIssueNoEventIsDroppedHoweverManyWait) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(announced_after(1001).size(), 1002), "1002");
}

}  // namespace
}  // namespace millrace::model
