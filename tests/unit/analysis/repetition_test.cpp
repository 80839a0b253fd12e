#include "analysis/statistics/repetition.hpp"

#include <gtest/gtest.h>

#include <random>

#include "case/case_file.hpp"

namespace millrace {
namespace {

bool repeats(double scatter, double area, double turnovers) {
  const Case settings = parse_case(R"(
    grid = { size = [8, 2, 8], cells = [4, 8, 4] }
    flow = { re_bulk = 100, pulsation = { amplitude = 0.5, period = 7.3 } }
    time.steps = 1)",
                                   "pulsed.toml");
  std::mt19937 random(1);
  std::vector<Window> windows;
  std::vector<double> means;
  for (int time = 0; time < 32; ++time) {
    windows.push_back(Window::of_sample(settings, time, 1));
    means.push_back(0.5 * windows.back().pulse[0] + std::normal_distribution(1.0, scatter)(random));
  }
  return repeats_with_cycle(settings, windows, means, area, turnovers);
}

TEST(Repetition, TheSmallScatterOfManyEddiesIsNoLaminarFlow) {
  EXPECT_TRUE(repeats(7e-4, 6 * 3, 1));
  EXPECT_FALSE(repeats(7e-4, 60 * 20, 25));
  EXPECT_TRUE(repeats(5e-5, 60 * 20, 25));
}

}  // namespace
}  // namespace millrace
