// Order statistics.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/numbers.hpp"

namespace millrace::inline base {

// The least of the values that `share` of them do not exceed. There must be at least one.
inline double quantile(std::vector<double> values, double share) {
  const auto count = static_cast<Index>(std::ceil(share * static_cast<double>(values.size())));
  const auto place = values.begin() + std::max<Index>(count - 1, 0);
  std::nth_element(values.begin(), place, values.end());
  return *place;
}

// Of an even count, the lower of the middle two.
inline double median(std::vector<double> values) { return quantile(std::move(values), 0.5); }

}  // namespace millrace::inline base
