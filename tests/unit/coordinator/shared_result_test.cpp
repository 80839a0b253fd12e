#include "cluster/coordinator/shared_result.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

namespace millrace::coordinator {
namespace {

TEST(SharedResult, IsNeverOlderThanTheQuestionAndIsComputedLessOftenThanAskedFor) {
  constexpr int kThreads = 16;
  constexpr int kQuestions = 100;
  SharedResult<int> shared;
  std::atomic<int> clock = 0;
  std::atomic<int> runs = 0;
  const auto slow_look = [&] {
    const int seen = clock;
    ++runs;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    return seen;
  };
  std::vector<std::jthread> threads(kThreads);
  for (auto& thread : threads)
    thread = std::jthread([&] {
      for (int question = 0; question < kQuestions; ++question) {
        const int asked = ++clock;
        EXPECT_GE(shared.get(slow_look), asked);
      }
    });
  threads.clear();
  EXPECT_LT(runs, kThreads * kQuestions);
}

TEST(SharedResult, AFailureReachesItsAskerAndNotTheNext) {
  SharedResult<int> shared;
  EXPECT_THROW(shared.get([]() -> int { throw std::runtime_error("no"); }), std::runtime_error);
  EXPECT_EQ(shared.get([] { return 1; }), 1);
}

}  // namespace
}  // namespace millrace::coordinator
