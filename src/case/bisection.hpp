// The root of a function that rises.
#pragma once

namespace millrace::inline cases {

// It must lie between `low` and `high`.
double root_between(double low, double high, const auto& rising, int halvings = 50) {
  for (int n = 0; n < halvings; ++n) {
    const double middle = (low + high) / 2;
    (rising(middle) > 0 ? high : low) = middle;
  }
  return (low + high) / 2;
}

}  // namespace millrace::inline cases
