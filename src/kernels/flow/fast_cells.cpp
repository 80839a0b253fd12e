#include "kernels/flow/fast_cells.hpp"

#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/fast_cells.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/gusts-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

// The largest |value + offset| of one slot, in the vectors that meet the cells. A lane that is not
// a number does not count.
template <class Real>
HWY_INLINE double largest_in(const Sheet<Real>& sheet, int slot, double offset, Patch cells) {
  const Spread<Real> all;
  const Patch joined = cells.joined_for(sheet);
  constexpr Index kChains = 4;  // so that no comparison waits for the last
  std::array<Vector<Real>, kChains> largest{all(0), all(0), all(0), all(0)};
  for (Index row = joined.rows.begin; row < joined.rows.end; ++row) {
    const Real* const line = sheet.line(slot, row);
    const auto take = [&](Index i, Index chain) HWY_ATTR {
      largest[chain] = hn::Max(hn::Abs(load(line + i) + all(offset)), largest[chain]);
    };
    Index i = joined.cells.begin & -kLanes<Real>;
    for (; i + (kChains - 1) * kLanes<Real> < joined.cells.end; i += kChains * kLanes<Real>) {
#pragma GCC unroll 4
      for (Index chain = 0; chain < kChains; ++chain) take(i + chain * kLanes<Real>, chain);
    }
    for (; i < joined.cells.end; i += kLanes<Real>) take(i, 0);
  }
  return largest_lane(hn::Max(hn::Max(largest[0], largest[1]), hn::Max(largest[2], largest[3])));
}

// None of the cells has less room than this. It is far cheaper to find than their rooms, and spares
// most of those.
template <class Real>
HWY_INLINE double least_room_in(const Sheet<Real>& velocity, Horizontal mean,
                                const RoomWeights& room, Patch cells) {
  constexpr double kForRounding = 1e-3;
  ++cells.rows.end;
  ++cells.cells.end;
  double least = room.most - kForRounding;
  for (const int c : {kU, kW})
    least -= room.per_length.of(c) * largest_in(velocity, c, mean.of(c), cells);
  return std::clamp(least, room.least, 1.0);
}

template <class Real>
HWY_FLATTEN bool flag_fast_cells(const Stencil<Real>& velocity, double limit,
                                 const RoomWeights& room, Patch patch,
                                 std::optional<double>& least_room, CellFlags& flags) {
  constexpr Index kVector = kVectorValues<Real>;
  const Spread<Real> all;
  const Index first = patch.cells.begin - 1;
  const Patch faces{{patch.rows.begin - 1, patch.rows.end}, {first, patch.cells.end}, patch.pitch};
  const std::optional<double> least_here = std::exchange(least_room, std::nullopt);
  flags = {};

  const double fastest = largest_in(velocity.above, kV, 0, faces);
  const auto slow_with = [&](double of_cell) {
    return static_cast<Real>(limit) * static_cast<Real>(of_cell);
  };
  if (fastest <= slow_with(room.least)) return false;
  least_room = least_room_in(velocity.above, room.means[2], room, faces);
  const Real slow = slow_with(
      std::min(*least_room, least_here ? *least_here
                                       : least_room_in(velocity.here, room.means[1], room, faces)));
  if (fastest <= slow) return false;

  const Room<Real> room_of(room);
  bool any = false;
  for (Index row = faces.rows.begin; row < faces.rows.end; ++row) {
    const Real* v = velocity.above.line(kV, row);
    for (Index i = first & -kLanes<Real>; i < patch.cells.end; i += kLanes<Real>) {
      const Vector<Real> speed = hn::Abs(load(v + i));
      if (HWY_LIKELY(hn::AllFalse(LanesOf<Real>(), speed > all(slow)))) continue;
      const Cells<Real> cells{velocity, row, i};
      const auto above =
          speed > all(limit) * hn::Min(room_of(cells, {}), room_of(cells, along(kV)));
      const auto cell = hn::Iota(LanesOf<Real>(), 0) + all(i);
      const auto fast = hn::And(above, hn::And(cell >= all(first), cell < all(patch.cells.end)));
      const bool is_fast = !hn::AllFalse(LanesOf<Real>(), fast);
      const bool feeds_next =
          !hn::AllFalse(LanesOf<Real>(), hn::And(fast, cell == all(i | (kVector - 1))));
#pragma GCC unroll 2
      for (Index fed = row; fed <= row + 1; ++fed) {
        const Index number = CellFlags::number_of<Real>(patch.place(fed, i & -kVector));
        flags.set_if(is_fast, number);
        flags.set_if(feeds_next, number + 1);
      }
      any |= is_fast;
    }
  }
  return any;
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
bool flag_fast_cells(const Stencil<Real>& velocity, double limit, const RoomWeights& room,
                     Patch patch, std::optional<double>& least_room, CellFlags& flags) {
  return MILLRACE_CHOSEN(flag_fast_cells<Real>)(velocity, limit, room, patch, least_room, flags);
}
MILLRACE_IN_BOTH_PRECISIONS(flag_fast_cells);

}  // namespace millrace::inline kernels
#endif
