#include "base/thread_pool.hpp"

#include <gtest/gtest.h>

#include <array>
#include <latch>

namespace millrace {
namespace {

// Most threads wake after the loop that woke them has ended, often in the middle of a later one.
TEST(ThreadPool, LateThreadsNeverTouchALoopThatHasEnded) {
  ThreadPool pool(12);
  for (Index loop = 0; loop < 20'000; ++loop) {
    std::array<Index, 5> results{};
    const Index count = 2 + loop % 4;
    pool.for_each(count, [&results, loop](Index task, int) {
      if (loop % 64 == task) std::this_thread::yield();
      results[task] += loop;
    });
    for (Index task = 0; task < 5; ++task) ASSERT_EQ(results[task], task < count ? loop : 0);
  }
}

// Each waits in its first task until all have one, so none has had cause to help another.
TEST(ThreadPool, EachThreadBeginsWithItsOwnShareOfTheTasks) {
  constexpr int kThreads = 4;
  ThreadPool pool(kThreads);
  std::array<Index, kThreads> firsts{-1, -1, -1, -1};
  std::latch begun(kThreads);
  pool.for_each(40, [&](Index task, int thread) {
    if (firsts[thread] >= 0) return;
    firsts[thread] = task;
    begun.arrive_and_wait();
  });
  EXPECT_EQ(firsts, (std::array<Index, kThreads>{0, 10, 20, 30}));
}

// The checks of memory throw from tasks, on whichever thread.
TEST(ThreadPool, ATasksExceptionReachesTheCallerOnceNoTaskRuns) {
  constexpr int kThreads = 4;
  ThreadPool pool(kThreads);
  for (int thrower = 0; thrower < kThreads; ++thrower) {
    std::latch begun(kThreads), thrown(1);
    std::atomic<int> ended = 0;
    const auto body = [&](Index, int thread) {
      begun.arrive_and_wait();
      if (thread == thrower) {
        thrown.count_down();
        throw std::range_error("a task");
      }
      thrown.wait();
      std::this_thread::yield();
      ++ended;
    };
    EXPECT_THROW(pool.for_each(kThreads, body), std::range_error) << thrower;
    EXPECT_EQ(ended, kThreads - 1) << thrower;
  }
}

}  // namespace
}  // namespace millrace
