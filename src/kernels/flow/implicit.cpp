#include "kernels/flow/implicit.hpp"

#include <cmath>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/implicit.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/gusts-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

// One plane of the vertical lines of a system. A vector with an excess needs pivots of its own. All
// others use the band's, or are left alone.
template <class Real, bool kScalar>
class ImplicitLines {
  static constexpr Spread<Real> all{};
  static constexpr int kSlots = kScalar ? 1 : kComponents;
  static constexpr Index kVector = kVectorValues<Real>;
  static constexpr Index kBacks = kSlots * kVector;  // of one vector

 public:
  HWY_INLINE explicit ImplicitLines(const ImplicitPlane<Real>& plane)
      : rows_(plane.rows),
        below_(plane.next.below.slots[0]),
        here_(plane.next.here.slots[0]),
        above_(plane.next.above.slots[0]),
        pitch_(plane.patch.pitch),
        places_(plane.patch.template whole_vectors<Real>()) {}

  HWY_INLINE BitSum<Real> eliminate(const Excess<Real>& excess, const EliminatedPlane<Real>& below,
                                    OwnBacks<Real>& backs) {
    const bool in_band = band(kU).lower != 0 || band(kU).upper != 0;
    // With no link downwards the weight is zero, and any finite values will do.
    if (below.rows == nullptr && band(kU).lower == 0) below_ = here_;
    std::array<Real, kBacks> of_band{};
    for (int c = 0; c < kSlots && below.rows != nullptr; ++c)
      std::fill_n(&of_band[c * kVector], kVector, (*below.rows)[c].template band_in<Real>().back);
    const Weights pivot = weights(&BandRow::pivot);
    const Weights lower = weights(&BandRow::lower);

    const Real* unread = below.backs.values;
    Real* unwritten = backs.values;
    backs.vectors = {};
    const auto eliminate_in_band = [&](int c, Index at) HWY_ATTR {
      const Vector<Real> r = load(here_ + at);
      writer_.replace(r, pivot[c] * multiply_add(lower[c], load(below_ + at), r), here_ + at);
    };
    walk(excess.vectors | below.backs.vectors, in_band, eliminate_in_band,
         [&](Index number) HWY_ATTR {
           const Real* const from = below.backs.vectors.has(number)
                                        ? std::exchange(unread, unread + kBacks)
                                        : of_band.data();
           const bool has_excess = excess.vectors.has(number);
           if (!has_excess && !in_band) return;
           bool differs = false;
           for (Index lane = 0; lane < kVector; lane += kLanes<Real>) {
             const Index place = CellFlags::place_of<Real>(number) + lane;
             differs |= has_excess
                            ? eliminate_own<true>(excess, place, from + lane, unwritten + lane)
                            : eliminate_own<false>(excess, place, from + lane, unwritten + lane);
           }
           backs.vectors.set_if(differs, number);
           unwritten += static_cast<Index>(differs) * kBacks;
         });
    return writer_.growth();
  }

  // What lies beside the cells may decide whether a vector has backs of its own. So a line with no
  // link upwards keeps even the sign of a zero, as it does in a vector that has none.
  HWY_INLINE BitSum<Real> substitute(const OwnBacks<Real>& backs) {
    const bool in_band = band(kU).upper != 0;
    const Weights back = weights(&BandRow::back);
    const Real* unread = backs.values;
    const auto substitute_in_band = [&](int c, Index at) HWY_ATTR {
      fetch_ahead(here_ + at);
      const Vector<Real> old = load(here_ + at);
      writer_.replace(old, multiply_add(back[c], load(above_ + at), old), here_ + at);
    };
    walk(backs.vectors, in_band, substitute_in_band, [&](Index number) HWY_ATTR {
      for (int c = 0; c < kSlots; ++c) {
        for (Index lane = 0; lane < kVector; lane += kLanes<Real>, unread += kLanes<Real>) {
          const Index at = c * kSlotValues<Real> + CellFlags::place_of<Real>(number) + lane;
          fetch_ahead(unread);
          if (in_band) fetch_ahead(here_ + at);
          const Vector<Real> old = load(here_ + at);
          const Vector<Real> x = multiply_add(load(unread), load(above_ + at), old);
          writer_.replace(old, in_band ? x : hn::IfThenElse(load(unread) == all(0), old, x),
                          here_ + at);
        }
      }
    });
    return writer_.growth();
  }

 private:
  using Weights = std::array<Vector<Real>, kSlots>;

  HWY_INLINE const BandRow& band(int c) const { return rows_[c].template band_in<Real>(); }
  HWY_INLINE Weights weights(double BandRow::*which) const {
    Weights spread;
#pragma GCC unroll 3
    for (int c = 0; c < kSlots; ++c) spread[c] = all(band(c).*which);
    return spread;
  }

  // Goes through the patch in order, with all that lies between its rows. Calls own(number) for
  // each of `vectors`, and in the band plain(slot, offset in the sheet) for the rest.
  template <class Plain, class Own>
  HWY_INLINE void walk(const CellFlags& vectors, bool in_band, const Plain& plain,
                       const Own& own) const {
    const Index end = CellFlags::number_of<Real>(places_.end);
    for (Index from = CellFlags::number_of<Real>(places_.begin); from < end;) {
      const Index number = vectors.next(from, end);
      const Index last = CellFlags::place_of<Real>(in_band ? number : from);
      for (Index place = CellFlags::place_of<Real>(from); place < last; place += kLanes<Real>) {
#pragma GCC unroll 3
        for (int c = 0; c < kSlots; ++c) plain(c, c * kSlotValues<Real> + place);
      }
      if (number < end) own(number);
      from = number + 1;
    }
  }

  // Returns whether any of its backs differs from the band's.
  template <bool kExcess>
  HWY_INLINE bool eliminate_own(const Excess<Real>& excess, Index place, const Real* backs_below,
                                Real* backs) {
    // Sheets in main memory may have another pitch. A row's first vector is the one before cell 0.
    const Index k = kExcess ? (place + kVector + kMargin * pitch_) / pitch_ - kMargin : 0;
    const Index i = place - k * pitch_;
    const auto room = [&](Shift shift) HWY_ATTR {
      return kExcess ? room_at(Cells<Real>{excess.carrier, k, i}, shift, excess.room) : all(1);
    };
    // Of the cells behind along each axis, and then of these.
    constexpr int kOwn = kComponents;
    const std::array<Vector<Real>, kOwn + 1> rooms{room(-along(kU)), room(-along(kV)),
                                                   room(-along(kW)), room({})};
    auto differs = hn::FirstN(LanesOf<Real>(), 0);
#pragma GCC unroll 3
    for (int c = 0; c < kSlots; ++c) {
      const ImplicitRow& row = rows_[c];
      const Index at = c * kSlotValues<Real> + place;
      Vector<Real> lower = all(row.band.lower);
      Vector<Real> upper = all(row.band.upper);
      const Vector<Real> old = load(here_ + at);
      Vector<Real> r = old;
      Vector<Real> own = all(row.band.own);
      if constexpr (kExcess) {
        const Cells<Real> now{excess.now, k, i};
        const Cells<Real> older{excess.older, k, i};
        const auto add_side = [&](Shift face, Shift side, double limit, double of_means,
                                  Vector<Real>& weight) HWY_ATTR {
          Vector<Real> v;
          if constexpr (kScalar)
            v = all(-side.y) * Cells<Real>{excess.carrier, k, i}.at(kV, face);
          else
            v = all(side.y < 0 ? 0.5 : -0.5) * (now.at(kV, face - along(c)) + now.at(kV, face));
          const Vector<Real> other = kScalar   ? room(side)
                                     : c == kV ? rooms[side.y < 0 ? kV : kOwn]
                                               : rooms[c];
          const Vector<Real> inflow = beyond(
              v, all(0.5) * (all(limit) * other + all(limit) * (c == kV ? other : rooms[kOwn])));
          const auto pair = [&](const Cells<Real>& cells) HWY_ATTR {
            return kScalar ? cells.at(c, side) + cells.at(c) : cells.at(c, side) - cells.at(c);
          };
          const Vector<Real> rise = pair(now);
          const Vector<Real> older_rise = pair(older);
          if constexpr (kScalar) own = negated_multiply_add(all(2 * row.on_next), inflow, own);
          weight = multiply_add(all(row.on_next), inflow, weight);
          r = multiply_add(inflow,
                           negated_multiply_add(
                               all(row.on_next), rise,
                               multiply_add(all(row.on_older), older_rise - rise, all(of_means))),
                           r);
        };
        add_side({}, -along(kV), row.limit_below, row.of_means.behind, lower);
        add_side(along(kV), along(kV), row.limit_above, row.of_means.ahead, upper);
      }
      const Vector<Real> pivot =
          all(1) /
          negated_multiply_add(lower, load(backs_below + c * kVector), own + (lower + upper));
      writer_.replace(old, pivot * multiply_add(lower, load(below_ + at), r), here_ + at);
      store(pivot * upper, backs + c * kVector);
      differs = hn::Or(differs, pivot * upper != all(band(c).back));
    }
    return !hn::AllFalse(LanesOf<Real>(), differs);
  }

  const ImplicitRows rows_;  // a copy, which no store can change
  const Real* below_;
  Real* const here_;
  const Real* const above_;
  const Index pitch_;
  const Range places_;
  Overwriter<Real> writer_;
};

template <class Real>
HWY_FLATTEN BitSum<Real> eliminate_plane(const ImplicitPlane<Real>& plane,
                                         const Excess<Real>& excess,
                                         const EliminatedPlane<Real>& below,
                                         OwnBacks<Real>& backs) {
  if (plane.is_scalar) return ImplicitLines<Real, true>(plane).eliminate(excess, below, backs);
  return ImplicitLines<Real, false>(plane).eliminate(excess, below, backs);
}

template <class Real>
HWY_FLATTEN BitSum<Real> substitute_plane(const ImplicitPlane<Real>& plane,
                                          const OwnBacks<Real>& backs) {
  if (plane.is_scalar) return ImplicitLines<Real, true>(plane).substitute(backs);
  return ImplicitLines<Real, false>(plane).substitute(backs);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
void eliminate(BandRow& row, double back_below) {
  const auto lower = static_cast<Real>(row.lower), upper = static_cast<Real>(row.upper);
  const Real pivot = 1 / std::fma(-lower, static_cast<Real>(back_below),
                                  static_cast<Real>(row.own) + (lower + upper));
  row.pivot = pivot;
  row.back = pivot * upper;
}
MILLRACE_IN_BOTH_PRECISIONS(eliminate);

template <class Real>
BitSum<Real> eliminate_plane(const ImplicitPlane<Real>& plane, const Excess<Real>& excess,
                             const EliminatedPlane<Real>& below, OwnBacks<Real>& backs) {
  return MILLRACE_CHOSEN(eliminate_plane<Real>)(plane, excess, below, backs);
}
MILLRACE_IN_BOTH_PRECISIONS(eliminate_plane);

template <class Real>
BitSum<Real> substitute_plane(const ImplicitPlane<Real>& plane, const OwnBacks<Real>& backs) {
  return MILLRACE_CHOSEN(substitute_plane<Real>)(plane, backs);
}
MILLRACE_IN_BOTH_PRECISIONS(substitute_plane);

}  // namespace millrace::inline kernels
#endif
