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
        in_band_(band(kU).lower != 0 || band(kU).upper != 0),
        backs_(weights(&BandRow::back)),
        writer_(ledger) {}
  ImplicitLines(const ImplicitLines&) = delete;
  HWY_INLINE ~ImplicitLines() {}  // NOLINT(modernize-use-equals-default): that would have no target

  HWY_INLINE void eliminate(const Excess<Real>& excess, const EliminatedPlane<Real>& below,
                            OwnBacks<Real>& backs) {
    // With no link downwards the weight is zero, and any finite values will do.
    if (below.rows == nullptr && band(kU).lower == 0) next_.below = next_.here;
    RowFlags any = 0;
    for (Index k = patch_.rows.begin; k < patch_.rows.end; ++k) {
      RowFlags own = excess.chunks[k];
      if (diagonals_ != nullptr) own |= diagonals_->chunks[k];
      if (in_band_ && below.rows != nullptr) own |= below.backs.chunks[k - patch_.rows.begin];
      any |= backs.chunks[k - patch_.rows.begin] = own;
    }
    if (in_band_) eliminate_in_band(backs);
    backs.count = any == 0 ? 0
                  : excess.older.here != excess.now.here
                      ? eliminate_own<true>(excess, below, backs)
                      : eliminate_own<false>(excess, below, backs);
  }

  // What lies beside the cells may decide whether a chunk has backs of its own. So a line with no
  // link upwards keeps even the sign of a zero, as it does in a chunk that has none.
  HWY_INLINE void substitute(const OwnBacks<Real>& backs) {
    const bool band_goes_on = band(kU).upper != 0;
    const Real* unread = backs.values;
    if (next_.above == nullptr) {
      for (; unread < backs.values + backs.count; unread += kLanes<Real>)
        for_each_slot([&](int c) HWY_ATTR { writer_.retire(load(unread + c * kSlot)); });
      return;
    }
    for (Index k = patch_.rows.begin; k < patch_.rows.end; ++k) {
      const RowFlags own = backs.chunks[k - patch_.rows.begin];
      const Real* const here = next_.here + patch_.place(k);
      const Real* const above = next_.above + patch_.place(k);
      for_each_value(band_goes_on ? whole_row_ & ~own : 0, [&](int c, Index at) HWY_ATTR {
        const Vector<Real> old = load(here + at);
        writer_.replace(old, multiply_add(backs_[c], load(above + at), old), here + at);
      });
      for_each_value(own, [&](int c, Index at) HWY_ATTR {
        const Vector<Real> old = load(here + at), back = load(unread + c * kSlot);
        const Vector<Real> x = multiply_add(back, load(above + at), old);
        writer_.retire(back);
        writer_.replace(old, band_goes_on ? x : hn::IfThenElse(back == all(0), old, x), here + at);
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

  // Which lines share a chunk depends on the vectors' width, so not even the sign of a zero may. In
  // the band it comes out positive. Elsewhere a line with no excess keeps its own.
  static HWY_INLINE Vector<Real> eliminated(Vector<Real> pivot, Vector<Real> lower,
                                            Vector<Real> below, Vector<Real> r) {
    return multiply_add(pivot, multiply_add(lower, below, r), hn::Zero(LanesOf<Real>()));
  }

  // All but the chunks that are flagged there.
  HWY_INLINE void eliminate_in_band(const OwnBacks<Real>& own) {
    const Weights pivot = weights(&BandRow::pivot), lower = weights(&BandRow::lower);
    for (Index k = patch_.rows.begin; k < patch_.rows.end; ++k) {
      const Real* const here = next_.here + patch_.place(k);
      const Real* const below = next_.below + patch_.place(k);
      const RowFlags plain = whole_row_ & ~own.chunks[k - patch_.rows.begin];
      for_each_value(plain, [&](int c, Index at) HWY_ATTR {
        const Vector<Real> r = load(here + at);
        writer_.replace(r, eliminated(pivot[c], lower[c], load(below + at), r), here + at);
      });
    }
  }

  struct OwnWeights {
    ExcessTerms<Real, kScalar> terms;
    std::array<RowOfLines<Real>, kSlots> plain;
    Weights band;
    Vector<Real> one;
    // The band's backs in the plane below, for a chunk that has none of its own.
    alignas(64) std::array<std::array<Real, kChunk<Real>>, kSlots> band_below;
  };

  // Returns whether any of its backs differs from the band's. Those below are `apart` for each
  // slot.
  template <bool kExcess, bool kHasOlder>
  HWY_INLINE bool eliminate_vector(const OwnWeights& w, RowPlaces row, Index i,
                                   const Real* backs_below, Index apart, const Real* backs) {
    const Cursor<Real> next(next_, row, i);
    auto differs = hn::FirstN(LanesOf<Real>(), 0);
    const auto solve = [&](int c, const auto& add_excess) MILLRACE_INLINED {
      RowOfLines<Real> line = w.plain[c];
      line.r = held(next.at(c));
      writer_.retire(line.r);
      if (diagonals_ != nullptr)
        line.own = line.own + load(diagonals_->values + c * kSlot + row.here + i);
      add_excess(line);
      const Vector<Real> pivot =
          w.one / negated_multiply_add(line.lower, load(backs_below + c * apart),
                                       line.own + (line.lower + line.upper));
      const Vector<Real> x = eliminated(pivot, line.lower, next.at(c, -along(kV)), line.r);
      writer_.put(in_band_ ? x : hn::IfThenElse(x == next.at(c), next.at(c), x), next.place(c));
      Writer<Real>::lay(pivot * line.upper, backs + c * kSlot);
      differs = hn::Or(differs, pivot * line.upper != w.band[c]);
    };
    if constexpr (kExcess)
      w.terms.template for_each_slot<kHasOlder>(row, i, solve);
    else
      for_each_slot([&](int c) MILLRACE_INLINED { solve(c, [](RowOfLines<Real>&) HWY_ATTR {}); });
    return !hn::AllFalse(LanesOf<Real>(), differs);
  }

  // Those that are flagged in `backs`. It leaves the flags of those whose backs differ from the
  // band's, and returns the count of their values.
  template <bool kHasOlder>
  HWY_INLINE Index eliminate_own(const Excess<Real>& excess, const EliminatedPlane<Real>& below,
                                 const OwnBacks<Real>& backs) {
    OwnWeights w{{excess, rows_}, {}, backs_, all(1)};
    for_each_slot([&](int c) HWY_ATTR {
      w.plain[c] = {all(rows_[c].band.lower), all(rows_[c].band.upper), all(rows_[c].band.own),
                    all(0)};
      if (below.rows != nullptr)
        w.band_below[c].fill((*below.rows)[c].template band_in<Real>().back);
    });
    keep_in_memory<Real>(w);
    const Real* of_row_below = below.backs.values;
    const Real* unwritten = backs.values;
    for (Index k = patch_.rows.begin; k < patch_.rows.end; ++k) {
      const RowPlaces row = patch_.around(k);
      const RowFlags fast = excess.chunks[k];
      const RowFlags lower = below.rows != nullptr ? below.backs.chunks[k - patch_.rows.begin] : 0;
      RowFlags kept = 0;
      const auto eliminate_chunk = [&](Index first, RowFlags flag) MILLRACE_INLINED {
        // With no branch, since the processor could not foresee it.
        const std::array<const Real*, 2> sources{
            w.band_below[0].data(),
            of_row_below + std::popcount(lower & (flag - 1)) * kChunk<Real>};
        const auto has_own = static_cast<Index>((lower & flag) != 0);
        const Index apart = kChunk<Real> + has_own * (kSlot - kChunk<Real>);
        bool differs = false;
        for (Index lane = 0; lane < kChunk<Real>; lane += kLanes<Real>) {
          const Real* const from = sources[has_own] + lane;
          differs |= (fast & flag) != 0 ? eliminate_vector<true, kHasOlder>(
                                              w, row, first + lane, from, apart, unwritten + lane)
                                        : eliminate_vector<false, false>(w, row, first + lane, from,
                                                                         apart, unwritten + lane);
        }
        kept |= flag & -static_cast<RowFlags>(differs);
        unwritten += static_cast<Index>(differs) * kChunk<Real>;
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
  const bool in_band_;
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
