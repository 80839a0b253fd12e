#include "base/thread_pool.hpp"

#include <gtest/gtest.h>

#include <array>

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

}  // namespace
}  // namespace millrace
