#include "kernels/flow/fast_cells.hpp"

#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/fast_cells.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/room-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

// Searches the upper faces of one plane, a row at a time. Most rows are ruled out by their fastest
// v alone, and most others by their least room.
template <class Real>
class RowSearch {
 public:
  HWY_INLINE RowSearch(const Stencil<Real>& velocity, double limit, const RoomWeights& room,
                       Patch patch, const CellMask<Real>& cells)
      : planes_(velocity),
        patch_(patch),
        cells_(cells.line()),
        room_(room),
        limit_(all(limit)),
        slow_(limit_ * all(room.least)) {}

  // The chunks that have a fast face or follow one. `least_room` goes in for the plane `here`, and
  // comes out for the one above.
  HWY_INLINE RowFlags in_row(Index k, Real& least_room) const {
    const Real* const v = planes_.above + kV * kSlotValues<Real> + patch_.place(k);
    Real here = std::exchange(least_room, FaceSearch<Real>::kUnknown);
    Vector<Real> fastest = all(0);
    unrolled<Real>(patch_.whole_row(),
                   [&](Index i) HWY_ATTR { fastest = hn::Max(speed(v, i), fastest); });
    if (!any(fastest > slow_)) return 0;
    const RowPlaces row = patch_.around(k);
    if (here < 0) here = room_of_row(row, {});
    least_room = room_of_row(row, along(kV));
    const Real room = std::min(here, least_room);
    if (!any(fastest > limit_ * hn::Set(LanesOf<Real>(), room))) return 0;
    if (room == 1) return faster(v, [&]() HWY_ATTR { return limit_; });
    Cursor<Real> cells(planes_, row);
    return faster(v, [&]() MILLRACE_INLINED {
      const Vector<Real> least =
          hn::Min(room_.unclamped(cells, {}), room_.unclamped(cells, along(kV)));
      cells.move_on();
      return limit_ * room_.clamped(least);
    });
  }

 private:
  static constexpr Spread<Real> all{};

  static HWY_INLINE bool any(hn::Mask<LanesOf<Real>> mask) {
    return !hn::AllFalse(LanesOf<Real>(), mask);
  }
  HWY_INLINE Vector<Real> speed(const Real* v, Index i) const {
    return hn::And(load(v + i), load(cells_ + i));
  }

  HWY_INLINE Real room_of_row(RowPlaces row, Shift plane) const {
    Vector<Real> least = all(1);
    Cursor<Real> cells(planes_, row);
    // A lane beside the cells may not be a number. Min then gives its second value.
    unrolled<Real>(patch_.whole_row(), [&](Index) MILLRACE_INLINED {
      least = hn::Min(room_.unclamped(cells, plane), least);
      cells.skip();
    });
    return hn::GetLane(hn::MinOfLanes(LanesOf<Real>(), room_.clamped(least)));
  }

  // It has no branch on the values, which the processor could not foresee.
  template <class Limit>
  HWY_INLINE RowFlags faster(const Real* v, const Limit& next_limit) const {
    RowFlags chunks = 0, flag = 1;
    std::uint32_t lanes = 0;  // of a chunk, after the last of the one before
    for (Index first = -kMargin; first < patch_.whole_row().end; first += kChunk<Real>, flag *= 2) {
      lanes >>= kChunk<Real>;
      for (Index lane = 0; lane < kChunk<Real>; lane += kLanes<Real>) {
        std::uint64_t bits = 0;
        hn::StoreMaskBits(LanesOf<Real>(), speed(v, first + lane) > next_limit(),
                          reinterpret_cast<std::uint8_t*>(&bits));
        lanes |= bits << (lane + 1);
      }
      chunks |= flag & -static_cast<RowFlags>(lanes != 0);
    }
    return chunks;
  }

  const Stencil<Real> planes_;
  const Patch patch_;
  const Real* const cells_;
  const Room<Real> room_;
  const Vector<Real> limit_;
  const Vector<Real> slow_;  // the limit of a cell with the least room
};

template <class Real>
HWY_FLATTEN bool flag_fast_cells(const Stencil<Real>& velocity, double limit,
                                 const RoomWeights& room, Patch patch, FaceSearch<Real>& search,
                                 ByRow<RowFlags>& flags) {
  const RowSearch<Real> rows(velocity, limit, room, patch, search.cells);
  RowFlags behind = 0, any = 0;
  for (Index row = patch.rows.begin - 1; row < patch.rows.end; ++row) {
    const RowFlags own = rows.in_row(row, search.least_room[row]);
    any |= flags[row] = own | std::exchange(behind, own);
  }
  return any != 0;
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
bool flag_fast_cells(const Stencil<Real>& velocity, double limit, const RoomWeights& room,
                     Patch patch, FaceSearch<Real>& search, ByRow<RowFlags>& flags) {
  return MILLRACE_CHOSEN(flag_fast_cells<Real>)(velocity, limit, room, patch, search, flags);
}
MILLRACE_IN_BOTH_PRECISIONS(flag_fast_cells);

}  // namespace millrace::inline kernels
#endif
