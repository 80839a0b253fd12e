// Sums of arrays, each times a number. The bits are the same on every processor.
#pragma once

#include <span>

namespace millrace::inline base {

struct Weighted {
  double weight;
  const double* values;
};

// Adds the terms in their order, starting from 0. Each has as many values as `sum`.
void weighted_sum(std::span<const Weighted> terms, std::span<double> sum);

}  // namespace millrace::inline base
