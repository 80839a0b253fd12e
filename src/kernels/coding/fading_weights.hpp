// Predicting a value from those before it.
#pragma once

#include <array>

namespace millrace::inline kernels {

// With B a step back, the weights of B, B^2, ... in 1 - (1 - fade B)^order, and then zeros. A fade
// of 1 gives plain differences, which amplify noise more.
template <class Real, int Count>
constexpr std::array<Real, Count> fading_weights(int order, double fade) {
  std::array<Real, Count> weights{};
  double term = -1;
  for (int n = 0; n < order; ++n) {
    term *= -fade * (order - n) / (n + 1);
    weights[n] = static_cast<Real>(term);
  }
  return weights;
}

}  // namespace millrace::inline kernels
