#include "pressure/surface/fixed_point.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/error.hpp"

namespace millrace::inline pressure {
namespace {

constexpr Index kGroup = 16;
// One unaligned word holds any integer of up to this width, from any bit of its first byte.
constexpr int kWidest = 56;
constexpr int kVerbatim = 64;
// Words are written and read whole, so they may pass the end of the last group by this much.
constexpr Index kSlack = 8;

template <class T>
T load(const std::uint8_t* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
void store(T value, std::uint8_t* to) {
  std::memcpy(to, &value, sizeof value);
}

std::uint8_t* write_group(std::span<const double> values, double per_step, std::uint8_t* to) {
  std::int64_t integers[kGroup];
  std::uint64_t magnitudes = 0;
  for (std::size_t n = 0; n < values.size(); ++n) {
    // What does not fit, and NaN, become the lowest integer.
    integers[n] = _mm_cvtsd_si64(_mm_set_sd(values[n] * per_step));
    magnitudes |= integers[n] ^ (integers[n] >> 63);
  }
  const int width = static_cast<int>(std::bit_width(magnitudes)) + 1;
  *to++ = width > kWidest ? kVerbatim : width;
  if (width > kWidest) {
    std::memcpy(to, values.data(), values.size_bytes());
    return to + values.size_bytes();
  }
  const std::uint64_t mask = (std::uint64_t{1} << width) - 1;
  std::uint64_t pending = 0;
  int bits = 0;
  for (std::size_t n = 0; n < values.size(); ++n) {
    pending |= (integers[n] & mask) << bits;
    store(pending, to);
    bits += width;
    to += bits >> 3;
    pending >>= bits & ~7;
    bits &= 7;
  }
  return bits > 0 ? to + 1 : to;
}

void read_group(const std::uint8_t* from, int width, double step, std::span<double> values) {
  if (width == kVerbatim) {
    std::memcpy(values.data(), from, values.size_bytes());
    return;
  }
  int bit = 0;
  for (double& value : values) {
    const std::uint64_t word = load<std::uint64_t>(from + (bit >> 3)) << (64 - width - (bit & 7));
    value = static_cast<double>(static_cast<std::int64_t>(word) >> (64 - width)) * step;
    bit += width;
  }
}

}  // namespace

std::uint8_t* write_fixed_point(std::span<const double> values, double step, std::uint8_t* to) {
  if (values.empty()) return to;
  store(step, to);
  to += sizeof step;
  const double per_step = 1 / step;
  for (Index first = 0; first < std::ssize(values); first += kGroup)
    to = write_group(values.subspan(first, std::min(kGroup, std::ssize(values) - first)), per_step,
                     to);
  return std::fill_n(to, kSlack, 0);
}

ByteView read_fixed_point(ByteView bytes, std::span<double> values) {
  if (values.empty()) return bytes;
  const auto take = [&](Index count) {
    if (std::ssize(bytes) < count + kSlack) fail("a message of the pressure solve is too short");
    return std::exchange(bytes, bytes.subspan(count)).data();
  };
  const auto step = load<double>(take(sizeof(double)));
  for (Index first = 0; first < std::ssize(values); first += kGroup) {
    const Index count = std::min(kGroup, std::ssize(values) - first);
    const int width = *take(1);
    if (width != kVerbatim && (width < 1 || width > kWidest))
      fail("a message of the pressure solve is damaged");
    read_group(take(ceil_div(count * width, 8)), width, step, values.subspan(first, count));
  }
  return bytes.subspan(kSlack);
}

}  // namespace millrace::inline pressure
