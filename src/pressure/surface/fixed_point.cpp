// The code is the step. Unless that is zero, the count of rows, the widths and the rows follow.
// Last come the values that go as they are.
#include "pressure/surface/fixed_point.hpp"

#include <cstring>

#include "base/error.hpp"
#include "base/rounder.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "pressure/surface/fixed_point.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

#include "kernels/coding/bit_streams-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline pressure::packing::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Streams = BitStreams<std::uint64_t>;
using Cursor = kernels::HWY_NAMESPACE::BitCursor<std::uint64_t>;
constexpr Index kPlane = 2 * Streams::kLanes;
constexpr hn::CappedTag<double, Streams::kLanes> kReals;
constexpr hn::CappedTag<std::int64_t, Streams::kLanes> kIntegers;
constexpr hn::CappedTag<std::uint64_t, Streams::kLanes> kWords;

// Returns whether every value fitted.
HWY_FLATTEN bool pack(std::span<const double> values, double step, Streams& streams) {
  const auto per_step = hn::Set(kReals, 1 / step);
  Cursor cursor(streams);
  HWY_ALIGN std::uint64_t multiples[kPlane];
  for (Index first = 0; first < std::ssize(values); first += kPlane) {
    for (Index n = 0; n < kPlane; n += hn::MaxLanes(kReals)) {
      const auto steps = hn::LoadU(kReals, &values[first + n]) * per_step;
      const auto all_below = [&](double size) HWY_ATTR {
        return hn::AllTrue(kReals, hn::Abs(steps) < hn::Set(kReals, size));
      };
      // Only AVX-512 has an instruction for the conversion.
      if (const auto rounder = hn::Set(kReals, kRounder<double>); all_below(0x1p51)) {
        hn::Store(hn::BitCast(kWords, steps + rounder) - hn::BitCast(kWords, rounder), kWords,
                  multiples + n);
        continue;
      }
      if (!all_below(0x1p62)) return false;
      hn::Store(hn::BitCast(kWords, hn::ConvertTo(kIntegers, hn::Round(steps))), kWords,
                multiples + n);
    }
    cursor.write_plane(multiples);
  }
  return true;
}

HWY_FLATTEN void unpack(Streams& streams, double step, std::span<double> values) {
  Cursor cursor(streams);
  HWY_ALIGN std::uint64_t multiples[kPlane];
  for (Index first = 0; first < std::ssize(values); first += kPlane) {
    cursor.read_plane(multiples);
    for (Index n = 0; n < kPlane; n += hn::MaxLanes(kReals)) {
      const auto steps = hn::BitCast(kIntegers, hn::Load(kWords, multiples + n));
      hn::StoreU(hn::ConvertTo(kReals, steps) * hn::Set(kReals, step), kReals, &values[first + n]);
    }
  }
}

}  // namespace millrace::inline pressure::packing::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline pressure {
namespace packing {

HWY_EXPORT(pack);
HWY_EXPORT(unpack);

}  // namespace packing
namespace {

using namespace packing;
using packing::HWY_STATIC_DISPATCH(kPlane);
using packing::HWY_STATIC_DISPATCH(Streams);

Index bytes_of_widths(Index packed) { return round_up(packed / kPlane, sizeof(std::uint64_t)); }

// The thread keeps them, so that a step allocates nothing.
Streams& streams_at(std::uint8_t* code, Index packed, Index rows) {
  thread_local Streams streams;
  streams.widths.assign(Streams::groups_for(kPlane), 0);
  streams.next_byte = code;
  streams.rows = reinterpret_cast<std::uint64_t*>(code + bytes_of_widths(packed));
  streams.last_row = rows - 1;
  streams.bits = 0;
  return streams;
}

}  // namespace

std::uint8_t* write_fixed_point(std::span<const double> values, double step, std::uint8_t* to) {
  if (values.empty()) return to;
  const auto put = [&](const auto& number) {
    to = std::ranges::copy(bytes_of(std::span(&number, 1)), to).out;
  };
  const Index packed = std::ssize(values) / kPlane * kPlane;
  Streams& streams = streams_at(to + sizeof step + sizeof(Index), packed, packed);
  if (packed > 0 && step > 0 && HWY_DYNAMIC_DISPATCH(pack)(values.first(packed), step, streams)) {
    const Index rows = streams.bits / Streams::kWordBits + 1;
    put(step);
    put(rows);
    to += bytes_of_widths(packed) + rows * Streams::kRowBytes;
    values = values.subspan(packed);
  } else {
    put(0.0);
  }
  return std::ranges::copy(bytes_of(values), to).out;
}

ByteView read_fixed_point(ByteView bytes, std::span<double> values) {
  if (values.empty()) return bytes;
  const auto take = [&](Index count) {
    if (std::ssize(bytes) < count) fail("a message of the pressure solve is too short");
    return std::exchange(bytes, bytes.subspan(count)).data();
  };
  double step = 0;
  std::memcpy(&step, take(sizeof step), sizeof step);
  if (step != 0) {
    const Index packed = std::ssize(values) / kPlane * kPlane;
    Index rows = 0;
    std::memcpy(&rows, take(sizeof rows), sizeof rows);
    if (rows < 1 || rows > packed) fail("a message of the pressure solve is damaged");
    const std::uint8_t* const code = take(bytes_of_widths(packed) + rows * Streams::kRowBytes);
    Streams& streams = streams_at(const_cast<std::uint8_t*>(code), packed, rows);
    HWY_DYNAMIC_DISPATCH(unpack)(streams, step, values.first(packed));
    values = values.subspan(packed);
  }
  std::memcpy(values.data(), take(std::ssize(bytes_of(values))), values.size_bytes());
  return bytes;
}

}  // namespace millrace::inline pressure
#endif
