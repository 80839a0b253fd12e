#include "kernels/flow/implicit.hpp"

#include <bit>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/implicit.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

template <class Real>
constexpr Index bit_of(Index cell) {
  return (cell + kVectorValues<Real>) / kVectorValues<Real>;
}

template <class Real>
HWY_FLATTEN bool flag_fast_cells(Sheet<Real> velocity, double limit, Patch patch,
                                 CellFlags& flags) {
  const Spread<Real> all;
  flags.fill(0);
  bool any = false;
  for (Index row = patch.rows.begin - 1; row < patch.rows.end; ++row) {
    const Real* v = velocity.line(kV, row);
    const Index first = patch.cells.begin - 1;
    const Index last = std::max(patch.cells.end - kLanes<Real>, first);
    Vector<Real> largest = hn::Abs(load(v + last));
    for (Index i = first; i < last; i += kLanes<Real>)
      largest = hn::Max(largest, hn::Abs(load(v + i)));
    if (hn::AllFalse(LanesOf<Real>(), largest > all(limit))) continue;
    std::uint64_t found = 0;
    for (Index i = -kVectorValues<Real>; i < patch.cells.end; i += kLanes<Real>) {
      const auto place = hn::Iota(LanesOf<Real>(), static_cast<Real>(i));
      const auto inside = hn::And(place >= all(first), place < all(patch.cells.end));
      const auto fast = hn::And(inside, hn::Abs(load(v + i)) > all(limit));
      const auto feeds_next = hn::And(fast, place == all(i | (kVectorValues<Real> - 1)));
      const std::uint64_t bits = (hn::AllFalse(LanesOf<Real>(), fast) ? 0U : 1U) |
                                 (hn::AllFalse(LanesOf<Real>(), feeds_next) ? 0U : 2U);
      found |= bits << bit_of<Real>(i);
    }
    flags[kMargin + row] |= found;
    flags[kMargin + row + 1] |= found;
    any = any || found != 0;
  }
  return any;
}

// Writes over values, and keeps count of how that changes the sum of their bits.
template <class Real>
class Overwriter {
 public:
  HWY_INLINE Overwriter() {}  // NOLINT(modernize-use-equals-default): that would have no target

  HWY_INLINE void replace(Vector<Real> old, Vector<Real> value, Real* at) {
    lost_.add(old);
    gained_.add(value);
    store(value, at);
  }
  HWY_INLINE BitSum<Real> growth() const { return gained_.total() - lost_.total(); }

 private:
  Bits<Real> lost_, gained_;
};

// The vertical lines through one row of a system. A line with an excess needs pivots of its own,
// from there for as long as its cells stay joined. All others use the band's, or are left alone.
template <class Real, bool kScalar>
class ImplicitLines {
  static constexpr Spread<Real> all{};
  static constexpr int kSlots = kScalar ? 1 : kComponents;

 public:
  HWY_INLINE ImplicitLines(const ImplicitSystem<Real>& system, Patch patch, Index row,
                           Overwriter<Real>& writer)
      : s_(system),
        writer_(writer),
        row_(row),
        pitch_(patch.pitch),
        shared_(bit_of<Real>(patch.pitch - 1)) {
    const bool gives_last = patch.cells.begin < 0 && row + 1 < patch.rows.end;
    const Index last = std::min(bit_of<Real>(patch.cells.end - 1), shared_ - (gives_last ? 1 : 0));
    every_ = (std::uint64_t{2} << last) - (std::uint64_t{1} << bit_of<Real>(patch.cells.begin));
  }

  HWY_INLINE void solve() {
    std::uint64_t own = 0;
    for (Index j = s_.planes.begin; j < s_.planes.end; ++j) {
      const std::uint64_t fast_below = fast(j - 1) | fast(j);
      const std::uint64_t own_below = joined(j, false) ? own : own & fast_below;
      const std::uint64_t excess = fast_below | fast(j + 1);
      own = own_below | excess;
      s_.own_pivots[j] = own;
      if (in_band(j)) for_each(every_ & ~own, [&](Index i) HWY_ATTR { eliminate_in_band(j, i); });
      for_each(own & ~excess, [&](Index i) HWY_ATTR { eliminate_own<false>(j, i, own_below); });
      for_each(excess, [&](Index i) HWY_ATTR { eliminate_own<true>(j, i, own_below); });
    }
    for (Index j = s_.planes.end - 1; j >= s_.planes.begin; --j) {
      if (j + 1 == s_.planes.end && !joined(j, true)) continue;
      own = s_.own_pivots[j];
      if (joined(j, true))
        for_each(every_ & ~own, [&](Index i) HWY_ATTR { substitute<false>(j, i); });
      for_each(own, [&](Index i) HWY_ATTR { substitute<true>(j, i); });
    }
  }

 private:
  // The last vector of the row before is this one's first.
  HWY_INLINE std::uint64_t fast(Index face) const {
    return (s_.fast[face][kMargin + row_] | s_.fast[face][kMargin + row_ - 1] >> shared_) & every_;
  }
  HWY_INLINE bool joined(Index j, bool above) const {
    const BandRow& band = s_.rows[j][kU].template band_in<Real>();
    return (above ? band.upper : band.lower) != 0;
  }
  HWY_INLINE bool in_band(Index j) const { return joined(j, false) || joined(j, true); }
  HWY_INLINE Real* next(Index j, int c, Index i) const {
    return s_.next[j].slots[0] + (c * kSlotValues<Real> + row_ * pitch_ + i);
  }
  HWY_INLINE Real* back(Index j, int c, Index i) const {
    const Index line = (j - s_.planes.begin) * kComponents + c;
    return s_.scratch + line * pitch_ + (line + 1) * kVectorValues<Real> + i;
  }

  template <class Body>
  HWY_INLINE static void for_each(std::uint64_t flags, const Body& body) {
    for (; flags != 0; flags &= flags - 1)
      for (Index lane = 0; lane < kVectorValues<Real>; lane += kLanes<Real>)
        body((std::countr_zero(flags) - 1) * kVectorValues<Real> + lane);
  }

  // The solution so far in the plane below, or zero where there is no link to it.
  HWY_INLINE Vector<Real> solved_below(Index j, int c, Index i) const {
    return j > s_.planes.begin || joined(j, false) ? load(next(j - 1, c, i)) : all(0);
  }

  HWY_INLINE void eliminate_in_band(Index j, Index i) const {
#pragma GCC unroll 3
    for (int c = 0; c < kSlots; ++c) {
      const BandRow& band = s_.rows[j][c].template band_in<Real>();
      Real* x = next(j, c, i);
      fetch(x + pitch_);
      const Vector<Real> r = load(x);
      writer_.replace(r, all(band.pivot) * multiply_add(all(band.lower), solved_below(j, c, i), r),
                      x);
    }
  }

  template <bool kExcess>
  HWY_INLINE void eliminate_own(Index j, Index i, std::uint64_t own_below) const {
    const bool has_back = (own_below >> bit_of<Real>(i) & 1) != 0;
#pragma GCC unroll 3
    for (int c = 0; c < kSlots; ++c) {
      const ImplicitRow& row = s_.rows[j][c];
      Vector<Real> lower = all(row.band.lower);
      Vector<Real> upper = all(row.band.upper);
      const Vector<Real> old = load(next(j, c, i));
      Vector<Real> r = old;
      Vector<Real> own = all(row.band.own);
      if constexpr (kExcess) {
        const Cells<Real> now{{s_.now[j - 1], s_.now[j], s_.now[j + 1]}, row_, i};
        const Cells<Real> older{
            {s_.older[std::max(j - 1, s_.planes.begin)], s_.older[j], s_.older[j + 1]}, row_, i};
        const auto add_side = [&](Shift face, Shift side, double limit, double of_means,
                                  Vector<Real>& weight) HWY_ATTR {
          Vector<Real> v;
          if constexpr (kScalar)
            v = all(-side.y) * load(s_.carrier[j + face.y].line(kV, row_) + i);
          else
            v = all(side.y < 0 ? 0.5 : -0.5) * (now.at(kV, face - along(c)) + now.at(kV, face));
          const Vector<Real> inflow = v - hn::Min(hn::Max(v, all(-limit)), all(limit));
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
      const Vector<Real> back_below = has_back ? load(back(j - 1, c, i))
                                      : j > s_.planes.begin
                                          ? all(s_.rows[j - 1][c].template band_in<Real>().back)
                                          : all(0);
      const Vector<Real> pivot =
          all(1) / negated_multiply_add(lower, back_below, own + (lower + upper));
      writer_.replace(old, pivot * multiply_add(lower, solved_below(j, c, i), r), next(j, c, i));
      store(pivot * upper, back(j, c, i));
    }
  }

  template <bool kOwn>
  HWY_INLINE void substitute(Index j, Index i) const {
#pragma GCC unroll 3
    for (int c = 0; c < kSlots; ++c) {
      const Vector<Real> weight =
          kOwn ? load(back(j, c, i)) : all(s_.rows[j][c].template band_in<Real>().back);
      const Vector<Real> old = load(next(j, c, i));
      writer_.replace(old, multiply_add(weight, load(next(j + 1, c, i)), old), next(j, c, i));
    }
  }

  const ImplicitSystem<Real> s_;
  Overwriter<Real>& writer_;
  const Index row_;
  const Index pitch_;
  const Index shared_;  // the bit of a row's last vector
  std::uint64_t every_;
};

template <class Real, bool kScalar>
HWY_FLATTEN BitSum<Real> solve_rows(const ImplicitSystem<Real>& system, Patch patch) {
  Overwriter<Real> writer;
  for (Index row = patch.rows.begin; row < patch.rows.end; ++row)
    ImplicitLines<Real, kScalar>(system, patch, row, writer).solve();
  return writer.growth();
}

template <class Real>
BitSum<Real> solve_implicit(const ImplicitSystem<Real>& system, Patch patch) {
  return (system.carrier != nullptr ? solve_rows<Real, true> : solve_rows<Real, false>)(system,
                                                                                        patch);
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
bool flag_fast_cells(Sheet<Real> velocity, double limit, Patch patch, CellFlags& flags) {
  return MILLRACE_CHOSEN(flag_fast_cells<Real>)(velocity, limit, patch, flags);
}
MILLRACE_IN_BOTH_PRECISIONS(flag_fast_cells);

template <class Real>
BitSum<Real> solve_implicit(const ImplicitSystem<Real>& system, Patch patch) {
  return MILLRACE_CHOSEN(solve_implicit<Real>)(system, patch);
}
MILLRACE_IN_BOTH_PRECISIONS(solve_implicit);

}  // namespace millrace::inline kernels
#endif
