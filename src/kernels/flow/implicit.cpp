#include "kernels/flow/implicit.hpp"

#include <bit>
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

// Calls body(i, bit) with the first cell of each chunk that is flagged, and its flag.
template <class Real, class Body>
HWY_INLINE void for_each_chunk(RowFlags chunks, const Body& body) {
  for (; chunks != 0; chunks &= chunks - 1)
    body(std::countr_zero(chunks) * kChunk<Real> - kMargin, chunks & -chunks);
}

// One plane of the vertical lines of a system. A chunk with an excess needs pivots of its own. All
// others use the band's, or are left alone.
template <class Real, bool kScalar>
class ImplicitLines {
  static constexpr Spread<Real> all{};
  static constexpr int kSlots = kScalar ? 1 : kComponents;
  static constexpr Index kSlot = kSlotValues<Real>;

 public:
  HWY_INLINE ImplicitLines(const ImplicitPlane<Real>& plane, Ledger<Real>& ledger)
      : rows_(plane.rows),
        next_(plane.next),
        diagonals_(plane.diagonals),
        patch_(plane.patch),
        whole_row_(~RowFlags{0} >> (64 - patch_.width / kChunk<Real>)),
        backs_(weights(&BandRow::back)),
        writer_(ledger) {}
  ImplicitLines(const ImplicitLines&) = delete;
  HWY_INLINE ~ImplicitLines() {}  // NOLINT(modernize-use-equals-default): that would have no target

  HWY_INLINE void eliminate(const Excess<Real>& excess, const EliminatedPlane<Real>& below,
                            OwnBacks<Real>& backs) {
    const bool in_band = band(kU).lower != 0 || band(kU).upper != 0;
    // With no link downwards the weight is zero, and any finite values will do.
    if (below.rows == nullptr && band(kU).lower == 0) next_.below = next_.here;
    RowFlags any = 0;
    for (Index k = patch_.rows.begin; k < patch_.rows.end; ++k) {
      RowFlags own = excess.chunks[k];
      if (diagonals_ != nullptr) own |= diagonals_->chunks[k];
      if (in_band && below.rows != nullptr) own |= below.backs.chunks[k - patch_.rows.begin];
      any |= backs.chunks[k - patch_.rows.begin] = own;
    }
    if (in_band) eliminate_in_band(backs);
    backs.count = any != 0 ? eliminate_own(excess, below, backs) : 0;
  }

  // What lies beside the cells may decide whether a chunk has backs of its own. So a line with no
  // link upwards keeps even the sign of a zero, as it does in a chunk that has none.
  HWY_INLINE void substitute(const OwnBacks<Real>& backs) {
    const bool in_band = band(kU).upper != 0;
    const Real* unread = backs.values;
    if (next_.above == nullptr) {
      for (; unread < backs.values + backs.count; unread += kLanes<Real>)
        for_each_slot([&](int c) HWY_ATTR { writer_.retire(load(unread + c * kSlot)); });
      return;
    }
    for (Index k = patch_.rows.begin; k < patch_.rows.end; ++k) {
      const RowFlags own = backs.chunks[k - patch_.rows.begin];
      const Real* const here = next_.here + patch_.places[k];
      const Real* const above = next_.above + patch_.places[k];
      for_each_value(in_band ? whole_row_ & ~own : 0, [&](int c, Index at) HWY_ATTR {
        const Vector<Real> old = load(here + at);
        writer_.replace(old, multiply_add(backs_[c], load(above + at), old), here + at);
      });
      for_each_value(own, [&](int c, Index at) HWY_ATTR {
        const Vector<Real> old = load(here + at), back = load(unread + c * kSlot);
        const Vector<Real> x = multiply_add(back, load(above + at), old);
        writer_.retire(back);
        writer_.replace(old, in_band ? x : hn::IfThenElse(back == all(0), old, x), here + at);
        if (c + 1 == kSlots) unread += kLanes<Real>;
      });
    }
  }

 private:
  using Weights = std::array<Vector<Real>, kSlots>;

  template <class Body>
  static HWY_INLINE void for_each_slot(const Body& body) {
#pragma GCC unroll 3
    for (int c = 0; c < kSlots; ++c) body(c);
  }
  // Calls body(slot, place in the row) for each vector of those chunks.
  template <class Body>
  static HWY_INLINE void for_each_value(RowFlags chunks, const Body& body) {
    for_each_chunk<Real>(chunks, [&](Index first, RowFlags) HWY_ATTR {
      for (Index i = first; i < first + kChunk<Real>; i += kLanes<Real>)
        for_each_slot([&](int c) HWY_ATTR { body(c, c * kSlot + i); });
    });
  }

  HWY_INLINE const BandRow& band(int c) const { return rows_[c].template band_in<Real>(); }
  HWY_INLINE Weights weights(double BandRow::*which) const {
    Weights spread;
    for_each_slot([&](int c) HWY_ATTR { spread[c] = all(band(c).*which); });
    return spread;
  }

  // All but the chunks that are flagged there.
  HWY_INLINE void eliminate_in_band(const OwnBacks<Real>& own) {
    const Weights pivot = weights(&BandRow::pivot), lower = weights(&BandRow::lower);
    for (Index k = patch_.rows.begin; k < patch_.rows.end; ++k) {
      const Real* const here = next_.here + patch_.places[k];
      const Real* const below = next_.below + patch_.places[k];
      const RowFlags plain = whole_row_ & ~own.chunks[k - patch_.rows.begin];
      for_each_value(plain, [&](int c, Index at) HWY_ATTR {
        const Vector<Real> r = load(here + at);
        writer_.replace(r, pivot[c] * multiply_add(lower[c], load(below + at), r), here + at);
      });
    }
  }

  // Those that are flagged in `backs`. It leaves the flags of those whose backs differ from the
  // band's, and returns the count of their values.
  HWY_INLINE Index eliminate_own(const Excess<Real>& excess, const EliminatedPlane<Real>& below,
                                 const OwnBacks<Real>& backs) {
    const ExcessTerms<Real, kScalar> terms(excess, rows_);
    std::array<RowOfLines<Real>, kSlots> plain;
    Weights band_below;
    for_each_slot([&](int c) HWY_ATTR {
      plain[c] = {all(rows_[c].band.lower), all(rows_[c].band.upper), all(rows_[c].band.own),
                  all(0)};
      band_below[c] =
          all(below.rows != nullptr ? (*below.rows)[c].template band_in<Real>().back : 0);
    });
    const Real* of_row_below = below.rows != nullptr ? below.backs.values : backs.values;
    const Real* unwritten = backs.values;
    for (Index k = patch_.rows.begin; k < patch_.rows.end; ++k) {
      const RowPlaces row = patch_.around(k);
      const RowFlags fast = excess.chunks[k];
      const RowFlags lower = below.rows != nullptr ? below.backs.chunks[k - patch_.rows.begin] : 0;
      RowFlags kept = 0;
      const auto eliminate_chunk = [&](Index first, RowFlags flag) HWY_ATTR {
        const Real* const from = of_row_below + std::popcount(lower & (flag - 1)) * kChunk<Real>;
        // No branch, since the processor could not foresee it.
        const auto has_own = hn::FirstN(LanesOf<Real>(), (lower & flag) != 0 ? kLanes<Real> : 0);
        auto differs = hn::FirstN(LanesOf<Real>(), 0);
        for (Index lane = 0; lane < kChunk<Real>; lane += kLanes<Real>) {
          std::array<RowOfLines<Real>, kSlots> lines = plain;
          const Index place = row.here + first + lane;
          for_each_slot([&](int c) HWY_ATTR {
            lines[c].r = load(next_.here + c * kSlot + place);
            writer_.retire(lines[c].r);
            if (diagonals_ != nullptr)
              lines[c].own = lines[c].own + load(diagonals_->values + c * kSlot + place);
          });
          const auto solve = [&](int c) HWY_ATTR {
            const RowOfLines<Real>& line = lines[c];
            const Vector<Real> back_below =
                hn::IfThenElse(has_own, load(from + c * kSlot + lane), band_below[c]);
            const Vector<Real> pivot =
                all(1) /
                negated_multiply_add(line.lower, back_below, line.own + (line.lower + line.upper));
            const Vector<Real> from_below = load(next_.below + c * kSlot + place);
            writer_.put(pivot * multiply_add(line.lower, from_below, line.r),
                        next_.here + c * kSlot + place);
            Writer<Real>::lay(pivot * line.upper, unwritten + c * kSlot + lane);
            differs = hn::Or(differs, pivot * line.upper != backs_[c]);
          };
          if ((fast & flag) == 0) {
            for_each_slot(solve);
            continue;
          }
          const auto around = terms.around(row, first + lane);
          for_each_slot([&](int c) HWY_ATTR {
            terms.add(around, c, lines[c]);
            solve(c);
          });
        }
        const auto keeps = static_cast<RowFlags>(!hn::AllFalse(LanesOf<Real>(), differs));
        kept |= flag & -keeps;
        unwritten += keeps * kChunk<Real>;
      };
      for_each_chunk<Real>(backs.chunks[k - patch_.rows.begin], eliminate_chunk);
      backs.chunks[k - patch_.rows.begin] = kept;
      of_row_below += std::popcount(lower) * kChunk<Real>;
    }
    for (const Real* back = backs.values; back < unwritten; back += kLanes<Real>)
      for_each_slot([&](int c) HWY_ATTR { writer_.keep(load(back + c * kSlot)); });
    return unwritten - backs.values;
  }

  const ImplicitRows& rows_;
  Stencil<Real> next_;
  const CellDiagonals<Real>* const diagonals_;
  const Patch patch_;
  const RowFlags whole_row_;
  const Weights backs_;  // the band's
  Writer<Real> writer_;
};

template <class Real>
HWY_FLATTEN void eliminate_plane(const ImplicitPlane<Real>& plane, const Excess<Real>& excess,
                                 const EliminatedPlane<Real>& below, OwnBacks<Real>& backs,
                                 Ledger<Real>& ledger) {
  if (plane.is_scalar)
    return ImplicitLines<Real, true>(plane, ledger).eliminate(excess, below, backs);
  ImplicitLines<Real, false>(plane, ledger).eliminate(excess, below, backs);
}

template <class Real>
HWY_FLATTEN void substitute_plane(const ImplicitPlane<Real>& plane, const OwnBacks<Real>& backs,
                                  Ledger<Real>& ledger) {
  if (plane.is_scalar) return ImplicitLines<Real, true>(plane, ledger).substitute(backs);
  ImplicitLines<Real, false>(plane, ledger).substitute(backs);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
void eliminate(BandRow& row, double back_below) {
  const auto lower = static_cast<Real>(row.lower), upper = static_cast<Real>(row.upper);
  const Real diagonal = static_cast<Real>(row.own) + (lower + upper);
  const Real pivot =
      1 / (lower != 0 ? std::fma(-lower, static_cast<Real>(back_below), diagonal) : diagonal);
  row.pivot = pivot;
  row.back = pivot * upper;
}
MILLRACE_IN_BOTH_PRECISIONS(eliminate);

template <class Real>
void eliminate_plane(const ImplicitPlane<Real>& plane, const Excess<Real>& excess,
                     const EliminatedPlane<Real>& below, OwnBacks<Real>& backs,
                     Ledger<Real>& ledger) {
  MILLRACE_CHOSEN(eliminate_plane<Real>)(plane, excess, below, backs, ledger);
}
MILLRACE_IN_BOTH_PRECISIONS(eliminate_plane);

template <class Real>
void substitute_plane(const ImplicitPlane<Real>& plane, const OwnBacks<Real>& backs,
                      Ledger<Real>& ledger) {
  MILLRACE_CHOSEN(substitute_plane<Real>)(plane, backs, ledger);
}
MILLRACE_IN_BOTH_PRECISIONS(substitute_plane);

}  // namespace millrace::inline kernels
#endif
