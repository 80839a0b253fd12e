// Sums that show whether numbers in memory have changed.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <type_traits>

#include "base/numbers.hpp"

namespace millrace::inline base {

// The bits of doubles or floats, read as unsigned integers and added modulo 2^64 or 2^32. A flip of
// any one bit changes the sum. The order of the terms does not, so the sums of an array's parts add
// up to that of the whole, on any threads and vectors. base/bit_sum-inl.hpp has it for kernels.
template <class Real>
using BitSum = std::conditional_t<sizeof(Real) == 8, std::uint64_t, std::uint32_t>;

template <class Real>
constexpr BitSum<Real> bits_of(Real value) {
  return std::bit_cast<BitSum<Real>>(value);
}

// Of `lines` runs of `count` values, which begin `stride` apart. It is as fast as they can be read,
// and they need no alignment.
template <class Real>
BitSum<Real> bit_sum(const Real* first, Index count, Index lines = 1, Index stride = 0);

inline BitSum<double> bit_sum(std::span<const double> values) {
  return bit_sum(values.data(), std::ssize(values));
}
inline BitSum<float> bit_sum(std::span<const float> values) {
  return bit_sum(values.data(), std::ssize(values));
}

}  // namespace millrace::inline base
