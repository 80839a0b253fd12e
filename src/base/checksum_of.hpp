// One checksum of several objects that rest in memory.
#pragma once

#include <ranges>

#include "base/bytes.hpp"

namespace millrace::inline base {

// Of plain values, of objects with a method `checksum`, and of ranges of those, which may be
// nested. Padding counts, so it tells only whether these very objects have changed.
template <class First, class... Rest>
std::uint64_t checksum_of(const First& first, const Rest&... rest) {
  std::uint64_t sum = 0;
  if constexpr (sizeof...(rest) > 0) sum = checksum_of(rest...);
  if constexpr (requires { first.checksum(); }) {
    return checksum_of(first.checksum(), sum);
  } else if constexpr (!std::ranges::range<First>) {
    static_assert(std::is_trivially_destructible_v<First>, "what it owns would be left out");
    return checksum(bytes_of(std::span(&first, 1)), sum);
  } else if constexpr (std::is_trivially_destructible_v<std::ranges::range_value_t<First>>) {
    return checksum(bytes_of(std::span(std::data(first), std::size(first))), sum);
  } else {
    for (const auto& part : first) sum = checksum_of(part, sum);
    return sum;
  }
}

}  // namespace millrace::inline base
