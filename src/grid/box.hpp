// Half-open ranges and boxes of global cell indices: j in y, k in z, i in x.
#pragma once

#include <algorithm>

#include "base/json_fwd.hpp"
#include "base/numbers.hpp"

namespace millrace::inline grid {

struct Range {
  Index begin = 0;
  Index end = 0;

  constexpr Index size() const { return std::max<Index>(end - begin, 0); }
  constexpr bool empty() const { return end <= begin; }
  constexpr bool contains(Index i) const { return begin <= i && i < end; }
  constexpr Range intersect(Range other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  // Part `index` of `count` parts whose sizes differ by at most one.
  constexpr Range part(Index index, Index count) const {
    return {begin + size() * index / count, begin + size() * (index + 1) / count};
  }
  bool operator==(const Range&) const = default;
};

struct Box {
  Range y, z, x;

  constexpr Index size() const { return y.size() * z.size() * x.size(); }
  constexpr bool empty() const { return y.empty() || z.empty() || x.empty(); }
  constexpr Box intersect(const Box& other) const {
    return {y.intersect(other.y), z.intersect(other.z), x.intersect(other.x)};
  }
  bool operator==(const Box&) const = default;
};

MILLRACE_HAS_JSON(Range);
MILLRACE_HAS_JSON(Box);

}  // namespace millrace::inline grid
