// The unit of data of every transform and sweep.
#pragma once

#include <array>
#include <cstring>

#include "base/buffer.hpp"

namespace millrace::inline kernels {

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

// Eight such sequences with one stride.
struct BundleLines {
  std::array<double*, kLaneCount> first{};
  Index stride = kBundle;

  // One sequence, dealt out in turn.
  static BundleLines dealt(Bundles bundles) {
    BundleLines lines{{}, kLaneCount * bundles.stride};
    for (Index n = 0; n < kLaneCount; ++n) lines.first[n] = bundles[n];
    return lines;
  }
};

// Bundles for a kernel to bring into cache, a few at a time, so that memory works while it
// computes. They are counted across the lines first.
struct Prefetch {
  const BundleLines* lines = nullptr;
  Index first = 0, count = 0;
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

inline void copy_bundle(const double* from, double* to) {
  std::memcpy(to, from, kBundle * sizeof(double));
}

}  // namespace millrace::inline kernels
