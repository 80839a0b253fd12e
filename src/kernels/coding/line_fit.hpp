// The weights of the line coder's prediction.
#pragma once

#include "kernels/coding/line_coding.hpp"

namespace millrace::inline kernels {

// With d[b][h] the change that the line b before this one made h transmissions ago,
//
//   d[0][0] is near the sum over every other b and h of weights[b][h] d[b][h].
inline constexpr Index kLinesWeighed = 3;
using LineWeights = std::array<std::array<float, LineHistory::kLevels>, kLinesWeighed>;

// Where a history keeps cell i, as it was `age` transmissions before its newest.
inline float* remembered(const LineHistory& history, Index age, Index i) {
  const Index level = (history.newest + age) % LineHistory::kLevels;
  const Index lane = i % LineHistory::kCellsTogether;
  return history.values + (i - lane) * LineHistory::kLevels + level * LineHistory::kCellsTogether +
         lane;
}

// By least squares, on a sample of the run. They are finite and moderate whatever it holds. They
// travel with the code, so their bits need not be the same on every machine.
LineWeights fit_weights(const LineRun& run);

}  // namespace millrace::inline kernels
