#include "stepping/tile_parts.hpp"

namespace millrace::inline stepping {
namespace {

constexpr Index kStripRows = 2 * kRowsInGroup;
// Strips pay once a system's sheets would take this much, at so many slots for each plane.
constexpr double kMostWaitingBytes = 8e6;
constexpr Index kWaitingSlots = 14;
constexpr Index kLeastRows = 4 * (kStripRows + kMostStages);
// A part's margins and its stages' stencils reach this far past a cut, in y and in z.
constexpr Index kZone = kMargin + 1;
// A cut is so many planes beyond the farthest fast cell, whose memory fades by this much each time.
constexpr Index kSparePlanes = kZone + 4;
constexpr double kFading = 1.0 / 16;

}  // namespace

TileParts::TileParts(const SweepTables& tables)
    : tables_(tables), ny_(tables.grid.ny()), fast_(ny_ + 1) {
  parts_.reserve(3);
  repairs_.reserve(2);
}

Range TileParts::hull(Range a, Range b) {
  if (a.empty() || b.empty()) return a.empty() ? b : a;
  return {std::min(a.begin, b.begin), std::max(a.end, b.end)};
}

std::span<const TilePart> TileParts::begin_tile(Index rows, Index row_bytes) {
  rows_ = rows;
  std::ranges::fill(fast_, Range{});
  const auto layer = [&](int wall) -> Index {
    const bool pays = tables_.plan.is_whole_step() && rows >= kLeastRows &&
                      tallest_[wall] * kWaitingSlots * rows * row_bytes > kMostWaitingBytes;
    return pays ? static_cast<Index>(reach_[wall]) + kSparePlanes : 0;
  };
  Range core{layer(0), ny_ - layer(1)};
  // Each cut is well within its own wall's half, all of whose joined planes it has passed.
  if (core.size() < ny_ && (core.begin + kZone > ny_ / 2 || core.end - kZone <= ny_ / 2))
    core = {ny_, ny_};
  parts_.clear();
  for (const TilePart part :
       {TilePart{{0, core.begin}, {0, rows}, kStripRows}, TilePart{core, {0, rows}},
        TilePart{{core.end, ny_}, {0, rows}, kStripRows}})
    if (!part.planes.empty()) parts_.push_back(part);
  return parts_;
}

Range TileParts::crossing(Index j) const {
  Range rows;
  for (Index face = j - kZone; face <= j + kZone; ++face)
    rows = hull(rows, tables_.joins(face) ? Range{0, rows_} : fast_[face]);
  return rows;
}

// From the wall, to the first plane beyond the cut at which the tile could have been cut.
void TileParts::add_repair(Index cut, Index direction) {
  const Range crossed = crossing(cut);
  if (crossed.empty()) return;
  const Range inner{kSparePlanes, ny_ - kSparePlanes};
  while (inner.contains(cut) && !crossing(cut).empty()) cut += direction;
  const Range planes = !inner.contains(cut) ? Range{0, ny_}
                       : direction > 0      ? Range{0, cut}
                                            : Range{cut, ny_};
  const Range rows{std::max<Index>(crossed.begin - kZone, 0) / kRowsInGroup * kRowsInGroup,
                   std::min(round_up(crossed.end + kZone, kRowsInGroup), rows_)};
  if (!repairs_.empty() && repairs_[0].planes.end + 2 * kZone > planes.begin)
    repairs_[0] = {{0, ny_}, hull(repairs_[0].rows, rows)};
  else
    repairs_.push_back({planes, rows});
}

std::span<const TilePart> TileParts::repairs() {
  repairs_.clear();
  for (const TilePart& part : parts_) {
    if (part.strip == 0 || part.planes.size() == ny_) continue;
    if (part.planes.begin == 0)
      add_repair(part.planes.end, 1);
    else
      add_repair(part.planes.begin, -1);
  }
  if (tables_.plan.is_whole_step()) learn();
  return repairs_;
}

void TileParts::learn() {
  for (const int wall : {0, 1}) {
    Index reach = 0, tallest = 0;
    for (Index distance = 1, height = 0; distance <= ny_ / 2; ++distance) {
      height = is_joined(wall == 0 ? distance : ny_ - distance) ? height + 1 : 0;
      if (height > 0) reach = distance;
      tallest = std::max(tallest, height);
    }
    reach_[wall] = std::max<double>(reach, reach_[wall] - kFading);
    tallest_[wall] = std::max<double>(tallest, tallest_[wall] - kFading);
  }
}

}  // namespace millrace::inline stepping
