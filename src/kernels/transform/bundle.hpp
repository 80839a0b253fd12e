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

// Calls body(at, lane) for each double of a bundle, in a form that compilers vectorise. No call may
// depend on another. For work on the faces of blocks, which is too little to need a kernel.
template <class Body>
void for_each_double(const Body& body) {
  for (Index part = 0; part < kBundle; part += kLaneCount) {
#pragma GCC ivdep
    for (Index lane = 0; lane < kLaneCount; ++lane) body(part + lane, lane);
  }
}

}  // namespace millrace
