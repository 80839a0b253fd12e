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

// Searches the upper faces of one plane, a row at a time.
template <class Real>
class FaceSearch {
 public:
  HWY_INLINE FaceSearch(const Stencil<Real>& velocity, double limit, const RoomWeights& room,
                        Range cells)
      : planes_(velocity),
        cells_(cells),
        room_(room),
        limit_(all(limit)),
        slow_(limit_ * all(room.least)) {}

  // Where the widest vector of the first cell begins.
  HWY_INLINE Index first_place() const { return cells_.begin & -kVector; }

  // A bit for each widest vector, from that one, that has a fast face or follows one.
  HWY_INLINE std::uint64_t in_row(Index row, RowRoom here, RowRoom& above) const {
    const Real* const v = planes_.above.line(kV, row);
    Vector<Real> fastest = all(0);
    // A lane beside the cells may not be a number. Max then gives its second value.
    for (Index i = first(); i < cells_.end; i += kLanes<Real>)
      fastest = hn::Max(hn::Abs(load(v + i)), fastest);
    if (!any(fastest > slow_)) return 0;
    if (here == RowRoom::unknown) here = room_of_row(row, {});
    above = room_of_row(row, along(kV));
    if (here == RowRoom::full && above == RowRoom::full)
      return any(fastest > limit_) ? faster(v, [&](Index) HWY_ATTR { return limit_; }) : 0;
    return faster(v, [&](Index i) HWY_ATTR {
      const Cells<Real> cells{planes_, row, i};
      return limit_ * hn::Min(room_(cells, {}), room_(cells, along(kV)));
    });
  }

 private:
  static constexpr Spread<Real> all{};
  static constexpr Index kVector = kVectorValues<Real>;

  static HWY_INLINE bool any(hn::Mask<LanesOf<Real>> mask) {
    return !hn::AllFalse(LanesOf<Real>(), mask);
  }
  HWY_INLINE Index first() const { return cells_.begin & -kLanes<Real>; }

  HWY_INLINE RowRoom room_of_row(Index row, Shift plane) const {
    Vector<Real> least = all(1);
    for (Index i = first(); i < cells_.end; i += kLanes<Real>)
      least = hn::Min(room_.unclamped({planes_, row, i}, plane), least);
    return any(least < all(1)) ? RowRoom::cramped : RowRoom::full;
  }

  // It has no branch on the values, which the processor could not foresee.
  template <class Limit>
  HWY_INLINE std::uint64_t faster(const Real* v, const Limit& limit_at) const {
    std::uint64_t vectors = 0;
    Vector<Real> cell = hn::Iota(LanesOf<Real>(), 0) + all(first());
    for (Index i = first(); i < cells_.end; i += kLanes<Real>, cell += all(kLanes<Real>)) {
      const auto inside = hn::And(cell >= all(cells_.begin), cell < all(cells_.end));
      std::uint64_t lanes = 0;
      hn::StoreMaskBits(LanesOf<Real>(), hn::And(inside, hn::Abs(load(v + i)) > limit_at(i)),
                        reinterpret_cast<std::uint8_t*>(&lanes));
      const auto place = static_cast<std::uint64_t>(i - first_place());
      const std::uint64_t feeds_next = lanes << place % kVector >> (kVector - 1);
      vectors |= (static_cast<std::uint64_t>(lanes != 0) | feeds_next << 1) << place / kVector;
    }
    return vectors;
  }

  const Stencil<Real> planes_;
  const Range cells_;
  const Room<Real> room_;
  const Vector<Real> limit_;
  const Vector<Real> slow_;  // the limit of a cell with the least room
};

template <class Real>
HWY_FLATTEN bool flag_fast_cells(const Stencil<Real>& velocity, double limit,
                                 const RoomWeights& room, Patch patch, RowRooms& known,
                                 CellFlags& flags) {
  const FaceSearch<Real> search(velocity, limit, room, {patch.cells.begin - 1, patch.cells.end});
  const RowRooms here = std::exchange(known, {});
  flags = {};
  bool any = false;
  for (Index row = patch.rows.begin - 1; row < patch.rows.end; ++row) {
    const std::uint64_t vectors = search.in_row(row, here[row + kMargin], known[row + kMargin]);
    if (vectors == 0) continue;
    for (const Index fed : {row, row + 1})
      flags.set_run(CellFlags::number_of<Real>(patch.place(fed, search.first_place())), vectors);
    any = true;
  }
  return any;
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
bool flag_fast_cells(const Stencil<Real>& velocity, double limit, const RoomWeights& room,
                     Patch patch, RowRooms& known, CellFlags& flags) {
  return MILLRACE_CHOSEN(flag_fast_cells<Real>)(velocity, limit, room, patch, known, flags);
}
MILLRACE_IN_BOTH_PRECISIONS(flag_fast_cells);

}  // namespace millrace::inline kernels
#endif
