#include "kernels/flow/momentum.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/momentum.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/curvature-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

// Advection and viscosity of one vector of cells. The three components share most of their loads.
template <class Real, bool kInScratch>
class Transport {
 public:
  HWY_INLINE Transport(const Cells<Real, kInScratch>& now, const MomentumWeights& weights)
      : now_(now), w_(weights) {
    along_itself<kU>();
    along_itself<kV>();
    along_itself<kW>();
    // The two of a pair read the same cells.
    across<kU, kV>();
    across<kV, kU>();
    across<kU, kW>();
    across<kW, kU>();
    across<kV, kW>();
    across<kW, kV>();
  }

  Triple<Real> sum;
  Vector<Real> inflow_of_u;

 private:
  static constexpr Spread<Real> all{};

  HWY_INLINE double advect(int c, int axis) const {
    return axis == kV ? w_.of(c).advect_y : axis == kU ? w_.advect_x : w_.advect_z;
  }

  // Here the two terms of advection come to advect (behind^2 - ahead^2).
  template <int kOf>
  HWY_INLINE void along_itself() {
    const Vector<Real> c = now_.at(kOf);
    const Vector<Real> behind = now_.at(kOf, -along(kOf));
    const Vector<Real> ahead = now_.ahead(kOf);
    const Vector<Real> both = behind + ahead;
    const Sides linear = w_.of(kOf).linear[kOf];
    sum[kOf] = multiply_add(
        multiply_add(all(advect(kOf, kOf)), both, all((linear.behind - linear.ahead) / 2)),
        behind - ahead, all((linear.behind + linear.ahead) / 2) * multiply_add(all(-2), c, both));
    if constexpr (kOf == kU) inflow_of_u = all(advect(kU, kU)) * (behind - ahead);
  }

  template <int kOf, int kAxis>
  HWY_INLINE void across() {
    const auto flux = [&](Shift side) HWY_ATTR {
      const Vector<Real> a = now_.at(kAxis, side - along(kOf));
      const Vector<Real> b = now_.at(kAxis, side);
      if constexpr (kOf == kV) return multiply_add(all(w_.share_below / w_.share_above), a, b);
      return a + b;
    };
    const Vector<Real> rate = all(advect(kOf, kAxis) * (kOf == kV ? w_.share_above : 1));
    const Vector<Real> in = flux({});
    const Vector<Real> out = flux(along(kAxis));
    const Vector<Real> c = now_.at(kOf);
    const Sides linear = w_.of(kOf).linear[kAxis];
    sum[kOf] = multiply_add(multiply_add(rate, in, all(linear.behind)),
                            now_.at(kOf, -along(kAxis)) - c, sum[kOf]);
    sum[kOf] = multiply_add(negated_multiply_add(rate, out, all(linear.ahead)),
                            now_.at(kOf, along(kAxis)) - c, sum[kOf]);
    if constexpr (kAxis == kV)
      sum[kOf] = multiply_add(all(w_.shear[kOf].behind), in,
                              negated_multiply_add(all(w_.shear[kOf].ahead), out, sum[kOf]));
    if constexpr (kOf == kU) inflow_of_u = multiply_add(rate, in - out, inflow_of_u);
  }

  const Cells<Real, kInScratch>& now_;
  const MomentumWeights& w_;
};

// How far the first stage fetches ahead of itself. What it fetched a whole plane ahead would have
// left the near caches by the time that it was read.
template <class Real>
HWY_INLINE Index rows_ahead(const MomentumSheets<Real>& sheets) {
  return ceil_div(kFetchedAhead<Real>, sheets.next.pitch);
}

// One cache line of each sheet that the first stage is the first to read.
template <class Real>
HWY_INLINE void fetch_inputs(const Stencil<Real>& now, const Sheet<Real>& pressures, Index place) {
#pragma GCC unroll 3
  for (int c = 0; c < kComponents; ++c) fetch(now.above.slots[c] + place);
  fetch(pressures.slots[0] + place);
  fetch(pressures.slots[1] + place);
}

// Scratch sheets that have waited for a tall system are back in main memory, as are the free ones.
template <class Real>
HWY_INLINE void fetch_slots(const Real* first, int slots) {
#pragma GCC unroll 3
  for (int slot = 0; slot < slots; ++slot) fetch_ahead(first + slot * kSlotValues<Real>);
}

// Inlined into a loop over rows, it is a few percent slower.
template <class Real, bool kInScratch, bool kHasOlder, bool kInBand,
          Summed kSummed = Summed::nothing>
HWY_NOINLINE HWY_FLATTEN MomentumBits<Real> advance_row(const MomentumSheets<Real>& sheets,
                                                        const MomentumWeights& weights, Index row,
                                                        Range cells) {
  const Spread<Real> all;
  const MomentumWeights w = weights;
  const std::array guesses = sheets.guesses;
  const CurvatureWeights curvature_weights = sheets.curvature;
  const Stencil<Real> now_planes = sheets.now.from_row(row);
  const Stencil<Real> older_planes = sheets.older.from_row(row);
  Stencil<Real> pressure_planes = sheets.pressure.from_row(row);
  pressure_planes.here.pitch = now_planes.here.pitch;  // already equal; one register is saved
  Real* const next = sheets.next.line(0, row);
  Real* const guessed = kHasOlder ? nullptr : sheets.guessed.line(0, row);
  const Index ahead = rows_ahead(sheets) * now_planes.here.pitch;
  constexpr bool kSums = kSummed != Summed::nothing;  // which is asked for where sheets wait
  Bits<Real> of_next, of_pressure, of_now, of_older;
  for (Index i = cells.begin; i < cells.end; i += kLanes<Real>) {
    const Cells<Real, kInScratch> now{now_planes, 0, i};
    const Cells<Real> older{older_planes, 0, i};
    const Cells<Real, kInScratch> pressure{pressure_planes, 0, i};
    if (!kInScratch && begins_cache_line<Real>(i))
      fetch_inputs(now_planes, pressure_planes.here, i + ahead);
    if constexpr (kSums && kInScratch) {
      fetch_slots(now_planes.above.slots[0] + i, kComponents);
#pragma GCC unroll 3
      for (const Real* slot : (kInBand ? older_planes.above : older_planes.here).slots)
        fetch_ahead(slot + i);
      fetch_slots(pressure_planes.here.slots[0] + i, 1);
    }
    if constexpr (kSums) fetch_slots(next + i, kComponents);
    if constexpr (kSums && !kHasOlder) fetch_slots(guessed + i, kMostStages - 1);
    const auto q = [&](Shift shift) HWY_ATTR {
      if constexpr (kInScratch) return pressure.at(0, shift);
      return multiply_add(all(guesses[0].older / guesses[0].newer), pressure.at(1, shift),
                          pressure.at(0, shift));
    };
    const Transport<Real, kInScratch> transport(now, w);
    Triple<Real> result;
#pragma GCC unroll 3
    for (int c = 0; c < kComponents; ++c) {
      Vector<Real> change = transport.sum[c];
      change = multiply_add(all(w.gradient[c] * guesses[0].newer), q(-along(c)) - q({}), change);
      if constexpr (kHasOlder) {
        change = multiply_add(all(w.carry), now.at(c) - older.at(c), change);
        if (c == kU) change = multiply_add(all(w.mean_flow), transport.inflow_of_u, change);
      }
      if constexpr (kInBand) {
        const Sides in_y = w.of(c).older;
        change = multiply_add(all(in_y.behind), older.at(c, -along(kV)) - older.at(c), change);
        change = multiply_add(all(in_y.ahead), older.at(c, along(kV)) - older.at(c), change);
      }
      result[c] = now.at(c) + change;
      if constexpr (kSums) of_next.add(result[c]);
      if constexpr (kSummed == Summed::inputs_too) {
        of_now.add(now.at(c));
        of_older.add(older.at(c));
      }
    }
    if constexpr (kSums && kInScratch) of_pressure.add(q({}));
    if constexpr (!kHasOlder) {
      const Vector<Real> newer = pressure.at(0);
      const Vector<Real> older_p = pressure.at(1);
      constexpr Shift kAhead = along(kU);
      const Vector<Real> curvature =
          curvature_of<Real>({pressure.at(0, -kAhead), newer, pressure.at(0, kAhead)},
                             pressure.at(1, -kAhead), pressure.at(1, kAhead), curvature_weights);
#pragma GCC unroll 2
      for (int later = 1; later < kMostStages; ++later) {
        const Vector<Real> guess = guess_of<Real>(guesses[later], newer, older_p, curvature);
        if constexpr (kSums) of_pressure.add(guess);
        store(guess, guessed + i + (later - 1) * kSlotValues<Real>);
      }
    }
#pragma GCC unroll 3
    for (int c = 0; c < kComponents; ++c) store(result[c], next + i + c * kSlotValues<Real>);
  }
  if constexpr (!kSums) return {};
  const Index first = row * sheets.next.pitch;
  const Range places{first + cells.begin, first + round_up(cells.end, kLanes<Real>)};
  MomentumBits<Real> bits{{places, of_next.total()}, {places, of_pressure.total()}};
  if constexpr (kSummed == Summed::inputs_too) {
    bits.now = {places, of_now.total()};
    bits.older = {places, of_older.total()};
  }
  return bits;
}

template <class Real, bool kInBand>
auto choose_row_in_scratch(Summed summed) {
  using enum Summed;
  return summed == nothing      ? advance_row<Real, true, true, kInBand>
         : summed == inputs_too ? advance_row<Real, true, true, kInBand, inputs_too>
                                : advance_row<Real, true, true, kInBand, results_and_pressure>;
}

template <class Real>
auto choose_row(const MomentumSheets<Real>& sheets, Summed summed) {
  using enum Summed;
  if (sheets.older.here.empty())
    return summed == nothing ? advance_row<Real, false, false, false>
                             : advance_row<Real, false, false, false, results_and_pressure>;
  const bool in_band = !sheets.older.below.empty();
  if (!sheets.in_scratch)
    return in_band ? advance_row<Real, false, true, true> : advance_row<Real, false, true, false>;
  return in_band ? choose_row_in_scratch<Real, true>(summed)
                 : choose_row_in_scratch<Real, false>(summed);
}

template <class Real>
MomentumBits<Real> advance_momentum(const MomentumSheets<Real>& sheets,
                                    const MomentumWeights& weights, Patch patch, Summed summed) {
  const bool in_scratch = sheets.in_scratch;
  const Patch joined = patch.joined_for(sheets.now.here, sheets.older.here);
  const auto advance = choose_row(sheets, joined.rows.size() == 1 ? summed : Summed::nothing);
  MomentumBits<Real> bits;
  // advance_row fetches neither the cells beside its row, nor the next plane's first rows.
  const Stencil<Real>& now = sheets.now;
  const Index ahead = rows_ahead(sheets);
  for (Index row = joined.rows.begin; row < joined.rows.end; ++row) {
    const Range cells = vectors_of<Real>(joined, row);
    for (const Index i : {cells.begin - 1, round_up(cells.end, kLanes<Real>)})
      if (!in_scratch) fetch_inputs(now, sheets.pressure.here, (row + ahead) * now.here.pitch + i);
    bits = advance(sheets, weights, row, cells);
  }
  if (in_scratch) return bits;
  const Index up = now.above.slots[0] - now.here.slots[0];
  for (Index row = patch.rows.begin - 1; row < patch.rows.begin + ahead; ++row)
    for (Index i = -kVectorValues<Real>; i <= patch.cells.end; i += kVectorValues<Real>)
      fetch_inputs(now, sheets.pressure.here, up + row * now.here.pitch + i);
  return bits;
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
MomentumBits<Real> advance_momentum(const MomentumSheets<Real>& sheets,
                                    const MomentumWeights& weights, Patch patch, Summed summed) {
  return MILLRACE_CHOSEN(advance_momentum<Real>)(sheets, weights, patch, summed);
}
MILLRACE_IN_BOTH_PRECISIONS(advance_momentum);

}  // namespace millrace::inline kernels
#endif
