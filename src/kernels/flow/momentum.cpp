#include "kernels/flow/momentum.hpp"

#include "kernels/flow/fetcher.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/momentum.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/sheets-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

// Advection and viscosity of one vector of cells. The three components share most of their loads.
template <class Real>
class Transport {
 public:
  HWY_INLINE Transport(const Cells<Real>& now, const MomentumWeights& weights)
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

  const Cells<Real>& now_;
  const MomentumWeights& w_;
};

template <class Real, bool kHasOlder, bool kInBand, bool kIsThird>
HWY_NOINLINE HWY_FLATTEN void advance_rows(const MomentumSheets<Real>& given,
                                           const MomentumWeights& weights, Patch patch,
                                           Ledger<Real>& ledger, Fetcher& fetcher) {
  const Spread<Real> all;
  // Copies, which no store can change.
  const MomentumWeights w = weights;
  const MomentumSheets<Real> sheets = given;
  Writer<Real> writer(ledger);
  for (Index k = patch.rows.begin; k < patch.rows.end; ++k) {
    fetcher.fetch_some();
    const RowPlaces row = patch.around(k);
    along_row<Real>(patch, [&](Index i) HWY_ATTR {
      const Cells<Real> now{sheets.now, row, i}, older{sheets.older, row, i};
      const Cells<Real> pressure{sheets.pressure, row, i};
      const Transport<Real> transport(now, w);
      Triple<Real> result;
#pragma GCC unroll 3
      for (int c = 0; c < kComponents; ++c) {
        Vector<Real> change = multiply_add(
            all(w.gradient[c]), pressure.at(0, -along(c)) - pressure.at(0), transport.sum[c]);
        if constexpr (kHasOlder) {
          change = multiply_add(all(w.carry), now.at(c) - older.at(c), change);
          if (c == kU) change = multiply_add(all(w.mean_flow), transport.inflow_of_u, change);
          writer.retire(older.at(c));
        }
        if constexpr (kInBand) {
          const Sides in_y = w.of(c).older;
          change = multiply_add(all(in_y.behind), older.at(c, -along(kV)) - older.at(c), change);
          change = multiply_add(all(in_y.ahead), older.at(c, along(kV)) - older.at(c), change);
        }
        if constexpr (kIsThird) writer.retire(now.at(c));
        result[c] = now.at(c) + change;
      }
      writer.retire(pressure.at(0));
#pragma GCC unroll 3
      for (int c = 0; c < kComponents; ++c)
        writer.put(result[c], sheets.next + row.here + i + c * kSlotValues<Real>);
    });
  }
}

template <class Real>
void advance_momentum(const MomentumSheets<Real>& sheets, const MomentumWeights& weights,
                      Patch patch, Ledger<Real>& ledger, Fetcher& fetcher) {
  const bool in_band = sheets.older.below != nullptr;
  const auto advance =
      sheets.older.here == nullptr ? advance_rows<Real, false, false, false>
      : sheets.is_third
          ? (in_band ? advance_rows<Real, true, true, true> : advance_rows<Real, true, false, true>)
          : (in_band ? advance_rows<Real, true, true, false>
                     : advance_rows<Real, true, false, false>);
  advance(sheets, weights, patch, ledger, fetcher);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
void advance_momentum(const MomentumSheets<Real>& sheets, const MomentumWeights& weights,
                      Patch patch, Ledger<Real>& ledger, Fetcher& fetcher) {
  MILLRACE_CHOSEN(advance_momentum<Real>)(sheets, weights, patch, ledger, fetcher);
}
MILLRACE_IN_BOTH_PRECISIONS(advance_momentum);

}  // namespace millrace::inline kernels
#endif
