#include "cluster/coordinator/background.hpp"

#include <gtest/gtest.h>

#include <future>

namespace millrace::coordinator {
namespace {

TEST(Background, ATaskThatThrowsRunsAgainAfterARest) {
  std::vector<double> times;
  std::promise<void> ran_twice;
  const Background background("failing", [&]() -> Seconds {
    times.push_back(monotonic_seconds());
    if (times.size() == 1) throw std::runtime_error("no");
    ran_twice.set_value();
    return Seconds(1000);
  });
  ran_twice.get_future().wait();
  EXPECT_GT(times[1] - times[0], 0.2);
}

}  // namespace
}  // namespace millrace::coordinator
