// The unit of data of every transform and sweep.
#pragma once

#include "base/buffer.hpp"

namespace millrace {

// A *bundle* is one complex value from each of eight independent problems: the eight real parts,
// then the eight imaginary parts. Lanes never mix, so no result depends on the vector width.
inline constexpr Index kLaneCount = kVectorDoubles;
inline constexpr Index kBundle = 2 * kLaneCount;

// A sequence of bundles, `stride` doubles apart, each aligned to the widest vector.
struct Bundles {
  double* first = nullptr;
  Index stride = kBundle;

  double* operator[](Index i) const { return first + i * stride; }
  Bundles from(Index i) const { return {(*this)[i], stride}; }
};

}  // namespace millrace
