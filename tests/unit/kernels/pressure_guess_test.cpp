#include <gtest/gtest.h>

#include "kernels/flow/slots.hpp"

namespace millrace {
namespace {

// The curvature's weights vary with height. If their rounding reached the pressure's mean, whole
// planes would gain a divergence, and the mean flow an error.
TEST(PressureGuess, OfAUniformPressureIsTheSameAtEveryHeight) {
  constexpr Index kWidth = 32, kSpace = 3 * kWidth;
  const std::vector<float> p(2 * kSpace * kWidth, 0.37F), p_before(p.size(), 0.41F);
  const std::array<PressureGuess, kMostStages> guesses{
      {{1.5, -0.5, 0}, {1.9, -0.9, 0.3}, {2.2, -1.2, 0.7}}};
  const auto guessed = [&](const CurvatureWeights& weights) {
    std::vector<float> sheets(kMostStages * kSpace);
    const std::array<Sheet<float>, kMostStages> to{&sheets[kWidth], &sheets[kSpace + kWidth],
                                                   &sheets[2 * kSpace + kWidth]};
    Ledger<float> ledger;
    guess_pressures<float>({{&p[kWidth], &p_before[kWidth]}, kWidth}, guesses, weights, to.data(),
                           {{0, 1}, {0, 24}, kWidth}, ledger);
    return sheets;
  };
  for (int height = 1; height < 20; ++height)
    EXPECT_EQ(guessed({0.13 * height, -0.17 * height}), guessed({})) << height;
}

}  // namespace
}  // namespace millrace
