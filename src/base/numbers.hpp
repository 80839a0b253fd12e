// The integer types of the whole program.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>

namespace millrace::inline base {

// Every count, size and offset. Signed and 64-bit, so products of grid sizes cannot overflow.
using Index = std::int64_t;

// An integer that cannot be mixed up with one of another kind.
template <class Kind>
struct Number {
  Index value = 0;

  constexpr Number() = default;
  constexpr explicit Number(Index number) : value(number) {}
  constexpr auto operator<=>(const Number&) const = default;
  constexpr Number operator+(Index count) const { return Number(value + count); }
  constexpr Number operator-(Index count) const { return Number(value - count); }
  constexpr Index operator-(Number other) const { return value - other.value; }
  constexpr Number& operator++() {
    ++value;
    return *this;
  }
};

using Step = Number<struct StepKind>;        // steps taken; the start field is step 0
using Rank = Number<struct RankKind>;        // a solver process of one attempt, from 0
using Attempt = Number<struct AttemptKind>;  // a job's starts and restarts, from 1

constexpr Index ceil_div(Index a, Index b) { return (a + b - 1) / b; }
constexpr Index round_up(Index a, Index multiple) { return ceil_div(a, multiple) * multiple; }

// The periodic image of `index` in [0, period).
constexpr Index wrap(Index index, Index period) { return (index % period + period) % period; }

}  // namespace millrace::inline base

template <class Kind>
struct fmt::formatter<millrace::Number<Kind>> : fmt::formatter<millrace::Index> {
  template <class Context>
  auto format(millrace::Number<Kind> number, Context& context) const {
    return fmt::formatter<millrace::Index>::format(number.value, context);
  }
};
