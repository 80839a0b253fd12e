// Shortens doubles by rounding them to multiples of a step. Values that are small beside the
// round-off of what they will be added to then take few bits.
//
// The multiples are packed as kernels/coding/bit_streams.hpp says, sixteen to a plane. The few that
// are left over go as they are. So do they all, if one is too large for an integer or not finite.
// The code must be aligned to eight bytes, and its size is a multiple of that.
#pragma once

#include <span>

#include "base/bytes.hpp"
#include "base/numbers.hpp"

namespace millrace::inline pressure {

// The most that `count` values take.
constexpr Index fixed_point_room(Index count) { return 9 * count + 96; }

// `step` is a power of two, or zero to keep every bit. Returns the end of what it wrote.
std::uint8_t* write_fixed_point(std::span<const double> values, double step, std::uint8_t* to);

// Fills `values` from the front of `bytes`, and returns the rest. Throws if there are too few.
ByteView read_fixed_point(ByteView bytes, std::span<double> values);

}  // namespace millrace::inline pressure
