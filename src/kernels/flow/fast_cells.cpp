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

// Searches the upper faces of one plane, a row at a time.
template <class Real>
class FaceSearch {
 public:
  HWY_INLINE FaceSearch(const Stencil<Real>& velocity, double limit, const RoomWeights& room,
                        Patch patch)
      : planes_(velocity),
        patch_(patch),
        room_(room),
        limit_(all(limit)),
        slow_(limit_ * all(room.least)) {}

  // The chunks that have a fast face or follow one. `known` is as in flag_fast_cells.
  HWY_INLINE RowFlags in_row(Index k, RowRoom& known) const {
    const Real* const v = planes_.above + kV * kSlotValues<Real> + patch_.places[k];
    RowRoom here = std::exchange(known, RowRoom::unknown);
    Vector<Real> fastest = all(0);
    // A lane beside the cells may not be a number. Max then gives its second value.
    along_row<Real>(patch_,
                    [&](Index i) HWY_ATTR { fastest = hn::Max(hn::Abs(load(v + i)), fastest); });
    if (!any(fastest > slow_)) return 0;
    const RowPlaces row = patch_.around(k);
    if (here == RowRoom::unknown) here = room_of_row(row, {});
    known = room_of_row(row, along(kV));
    if (here == RowRoom::full && known == RowRoom::full)
      return any(fastest > limit_) ? faster(v, [&](Index) HWY_ATTR { return limit_; }) : 0;
    return faster(v, [&](Index i) HWY_ATTR {
      const Cells<Real> cells{planes_, row, i};
      return limit_ * hn::Min(room_(cells, {}), room_(cells, along(kV)));
    });
  }

 private:
  static constexpr Spread<Real> all{};

  static HWY_INLINE bool any(hn::Mask<LanesOf<Real>> mask) {
    return !hn::AllFalse(LanesOf<Real>(), mask);
  }

  HWY_INLINE RowRoom room_of_row(RowPlaces row, Shift plane) const {
    Vector<Real> least = all(1);
    along_row<Real>(patch_, [&](Index i) HWY_ATTR {
      least = hn::Min(room_.unclamped({planes_, row, i}, plane), least);
    });
    return any(least < all(1)) ? RowRoom::cramped : RowRoom::full;
  }

  // It has no branch on the values, which the processor could not foresee.
  template <class Limit>
  HWY_INLINE RowFlags faster(const Real* v, const Limit& limit_at) const {
    RowFlags chunks = 0;
    Vector<Real> cell = hn::Iota(LanesOf<Real>(), 0) - all(kMargin);
    along_row<Real>(patch_, [&](Index i) HWY_ATTR {
      const auto inside =
          hn::And(cell >= all(patch_.cells.begin - 1), cell < all(patch_.cells.end));
      std::uint64_t lanes = 0;
      hn::StoreMaskBits(LanesOf<Real>(), hn::And(inside, hn::Abs(load(v + i)) > limit_at(i)),
                        reinterpret_cast<std::uint8_t*>(&lanes));
      const auto place = static_cast<std::uint64_t>(i + kMargin);
      const std::uint64_t feeds_next = lanes << place % kChunk<Real> >> (kChunk<Real> - 1);
      chunks |= (static_cast<RowFlags>(lanes != 0) | feeds_next << 1) << place / kChunk<Real>;
      cell += all(kLanes<Real>);
    });
    return chunks;
  }

  const Stencil<Real> planes_;
  const Patch patch_;
  const Room<Real> room_;
  const Vector<Real> limit_;
  const Vector<Real> slow_;  // the limit of a cell with the least room
};

template <class Real>
HWY_FLATTEN Range flag_fast_cells(const Stencil<Real>& velocity, double limit,
                                  const RoomWeights& room, Patch patch, ByRow<RowRoom>& known,
                                  ByRow<RowFlags>& flags) {
  const FaceSearch<Real> search(velocity, limit, room, patch);
  Range flagged{patch.rows.end, patch.rows.begin};
  RowFlags behind = 0;
  for (Index row = patch.rows.begin - 1; row < patch.rows.end; ++row) {
    const RowFlags own = search.in_row(row, known[row]);
    flags[row] = own | std::exchange(behind, own);
    if (flags[row] != 0 && row >= patch.rows.begin)
      flagged = {std::min(flagged.begin, row), row + 1};
  }
  return flagged;
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
Range flag_fast_cells(const Stencil<Real>& velocity, double limit, const RoomWeights& room,
                      Patch patch, ByRow<RowRoom>& known, ByRow<RowFlags>& flags) {
  return MILLRACE_CHOSEN(flag_fast_cells<Real>)(velocity, limit, room, patch, known, flags);
}
MILLRACE_IN_BOTH_PRECISIONS(flag_fast_cells);

}  // namespace millrace::inline kernels
#endif
