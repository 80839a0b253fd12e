#include "stepping/tiling.hpp"

namespace millrace::inline stepping {
namespace {

// Tiles begin on vector boundaries. The last may have a few cells more than its whole vectors.
std::vector<Range> cuts_in_x(Range x) {
  const Range vectors{
      0, std::max<Index>(ceil_div(x.size() - kWidestTile % kVectorDoubles, kVectorDoubles), 1)};
  const Index count = ceil_div(vectors.size(), kWidestTile / kVectorDoubles);
  std::vector<Range> ranges;
  for (Index n = 0; n < count; ++n) {
    const Range part = vectors.part(n, count);
    ranges.push_back({x.begin + part.begin * kVectorDoubles, x.begin + part.end * kVectorDoubles});
  }
  ranges.back().end = x.end;
  return ranges;
}

// The count of tiles in z that the threads finish soonest. A tile repeats a few rows of its
// neighbours, and deep tiles repeat the least.
Index count_in_z(Index groups, Index count_in_x, int threads) {
  constexpr Index kRepeatedRows = 4;
  Index best = 0;
  Index least_rows = 0;

  for (Index count = ceil_div(groups, kDeepestTile / kRowsInGroup); count <= groups; ++count) {
    const Index rows = ceil_div(count * count_in_x, threads) *
                       (ceil_div(groups, count) * kRowsInGroup + kRepeatedRows);
    if (best != 0 && rows >= least_rows) continue;
    best = count;
    least_rows = rows;
  }
  return best;
}

}  // namespace

Tiling::Tiling(const Box& block, int threads) {
  const std::vector<Range> in_x = cuts_in_x(block.x);
  const Range in_z{0, ceil_div(block.z.size(), kRowsInGroup)};
  const Index count = count_in_z(in_z.size(), std::ssize(in_x), threads);
  groups = in_z.size() * std::ssize(in_x);
  for (Index n = 0; n < count; ++n) {
    const Range part = in_z.part(n, count);
    const Range z =
        Range{block.z.begin + part.begin * kRowsInGroup, block.z.begin + part.end * kRowsInGroup}
            .intersect(block.z);
    for (Index place = 0; place < std::ssize(in_x); ++place)
      tiles.push_back({z, in_x[place], place * in_z.size() + part.begin});
  }
}

}  // namespace millrace::inline stepping
