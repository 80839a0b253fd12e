#include "kernels/flow/implicit.hpp"

#include <cmath>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/implicit.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/excess-inl.hpp"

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
        diagonals_(plane.diagonals),
        pitch_(plane.patch.pitch),
        places_(plane.patch.template whole_vectors<Real>()),
        backs_(weights(&BandRow::back)) {
#pragma GCC unroll 3
    for (int c = 0; c < kSlots; ++c)
      plain_[c] = {all(rows_[c].band.lower), all(rows_[c].band.upper), all(rows_[c].band.own),
                   all(0)};
  }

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

    const ExcessTerms<Real, kScalar> terms(excess, rows_, pitch_);

    const Real* unread = below.backs.values;
    Real* unwritten = backs.values;
    backs.vectors = {};
    const auto eliminate_in_band = [&](int c, Index at) HWY_ATTR {
      const Vector<Real> r = load(here_ + at);
      writer_.replace(r, pivot[c] * multiply_add(lower[c], load(below_ + at), r), here_ + at);
    };
    CellFlags own = excess.vectors | below.backs.vectors;
    if (diagonals_ != nullptr) own = own | diagonals_->vectors;
    walk(own, in_band, eliminate_in_band, [&](Index number) HWY_ATTR {
      const Real* const from =
          below.backs.vectors.has(number) ? std::exchange(unread, unread + kBacks) : of_band.data();
      const bool has_excess = excess.vectors.has(number);
      if (!has_excess && !in_band && (diagonals_ == nullptr || !diagonals_->vectors.has(number)))
        return;
      bool differs = false;
      for (Index lane = 0; lane < kVector; lane += kLanes<Real>) {
        const Index place = CellFlags::place_of<Real>(number) + lane;
        differs |= has_excess ? eliminate_own<true>(terms, place, from + lane, unwritten + lane)
                              : eliminate_own<false>(terms, place, from + lane, unwritten + lane);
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
    const Real* unread = backs.values;
    const auto substitute_in_band = [&](int c, Index at) HWY_ATTR {
      fetch_ahead(here_ + at);
      const Vector<Real> old = load(here_ + at);
      writer_.replace(old, multiply_add(backs_[c], load(above_ + at), old), here_ + at);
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
  HWY_INLINE bool eliminate_own(const ExcessTerms<Real, kScalar>& terms, Index place,
                                const Real* backs_below, Real* backs) {
    const auto around = terms.around(place);  // which costs nothing if it is not used
    auto differs = hn::FirstN(LanesOf<Real>(), 0);
#pragma GCC unroll 3
    for (int c = 0; c < kSlots; ++c) {
      const Index at = c * kSlotValues<Real> + place;
      const Vector<Real> old = load(here_ + at);
      RowOfLines<Real> row = plain_[c];
      row.r = old;
      if (diagonals_ != nullptr) row.own = row.own + load(diagonals_->values + at);
      if constexpr (kExcess) terms.add(around, c, row);
      const Vector<Real> pivot =
          all(1) / negated_multiply_add(row.lower, load(backs_below + c * kVector),
                                        row.own + (row.lower + row.upper));
      writer_.replace(old, pivot * multiply_add(row.lower, load(below_ + at), row.r), here_ + at);
      store(pivot * row.upper, backs + c * kVector);
      differs = hn::Or(differs, pivot * row.upper != backs_[c]);
    }
    return !hn::AllFalse(LanesOf<Real>(), differs);
  }

  const ImplicitRows rows_;  // a copy, which no store can change
  const Real* below_;
  Real* const here_;
  const Real* const above_;
  const CellDiagonals<Real>* const diagonals_;
  const Index pitch_;
  const Range places_;
  // The band's.
  const Weights backs_;
  std::array<RowOfLines<Real>, kSlots> plain_;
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
