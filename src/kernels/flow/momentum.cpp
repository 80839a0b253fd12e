#include "kernels/flow/momentum.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/momentum.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

// Advection and viscosity of one vector of cells. The three components share most of their loads.
template <class Now>
class Transport {
 public:
  HWY_INLINE Transport(const Now& now, const MomentumWeights& weights) : now_(now), w_(weights) {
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

  Triple sum;
  Vector inflow_of_u;

  HWY_INLINE const MomentumWeights::InY& in_y(int c) const { return c == kV ? w_.face : w_.centre; }

 private:
  HWY_INLINE double advect(int c, int axis) const {
    return axis == kV ? in_y(c).advect : axis == kU ? w_.advect_x : w_.advect_z;
  }
  HWY_INLINE double viscous(int c, int axis, bool ahead) const {
    if (axis == kV) return ahead ? in_y(c).viscous_above : in_y(c).viscous_below;
    return axis == kU ? w_.viscous_x : w_.viscous_z;
  }

  // Here the two terms of advection come to advect (behind^2 - ahead^2).
  template <int kOf>
  HWY_INLINE void along_itself() {
    const Vector c = now_.at(kOf);
    const Vector behind = now_.at(kOf, -along(kOf));
    const Vector ahead = now_.ahead(kOf);
    const Vector inflow = all(advect(kOf, kOf)) * (behind - ahead);
    if constexpr (kOf == kV) {
      sum[kOf] = multiply_add(
          all(viscous(kV, kV, false)), behind - c,
          multiply_add(all(viscous(kV, kV, true)), ahead - c, inflow * (behind + ahead)));
    } else {
      const Vector both = behind + ahead;
      const Vector bend = multiply_add(all(-2), c, both);
      sum[kOf] = multiply_add(all(viscous(kOf, kOf, true)), bend,
                              multiply_add(inflow, both, all(kOf == kU ? w_.force : 0)));
    }
    if constexpr (kOf == kU) inflow_of_u = inflow;
  }

  template <int kOf, int kAxis>
  HWY_INLINE void across() {
    const auto flux = [&](Shift side) HWY_ATTR {
      const Vector a = now_.at(kAxis, side - along(kOf));
      const Vector b = now_.at(kAxis, side);
      if constexpr (kOf == kV) return multiply_add(all(w_.share_below / w_.share_above), a, b);
      return a + b;
    };
    const Vector rate = all(advect(kOf, kAxis) * (kOf == kV ? w_.share_above : 1));
    const Vector in = flux({});
    const Vector out = flux(along(kAxis));
    const Vector c = now_.at(kOf);
    sum[kOf] = multiply_add(multiply_add(rate, in, all(viscous(kOf, kAxis, false))),
                            now_.at(kOf, -along(kAxis)) - c, sum[kOf]);
    sum[kOf] = multiply_add(negated_multiply_add(rate, out, all(viscous(kOf, kAxis, true))),
                            now_.at(kOf, along(kAxis)) - c, sum[kOf]);
    if constexpr (kOf == kU) inflow_of_u = multiply_add(rate, in - out, inflow_of_u);
  }

  const Now& now_;
  const MomentumWeights& w_;
};

// What the first stage will be the first to read, a plane from now.
HWY_INLINE void fetch_next_plane(const Stencil& now, const Sheet& pressures, Index row, Index i) {
  const Index place = (now.above.slots[0] - now.here.slots[0]) + row * now.here.pitch + i;
#pragma GCC unroll 3
  for (int c = 0; c < kComponents; ++c) fetch(now.above.slots[c] + place);
  fetch(pressures.slots[0] + place);
  fetch(pressures.slots[1] + place);
}

template <bool kInScratch, bool kHasOlder, bool kInBand>
HWY_FLATTEN void advance_patch(const MomentumSheets& sheets, const MomentumWeights& weights,
                               Patch patch) {
  const MomentumWeights w = weights;
  const std::array guesses = sheets.guesses;
  const Stencil pressure_planes =
      kInScratch ? Stencil{{{sheets.pressure.below.slots[sheets.pressure_slot]}},
                           {{sheets.pressure.here.slots[sheets.pressure_slot]}}}
                 : sheets.pressure;
  double* const guessed = sheets.guessed.slots[0];
  const Stencil now_planes = sheets.now;
  const Stencil older_planes = sheets.older;
  double* const next = sheets.next.slots[0];
  for (Index row = patch.rows.begin; row < patch.rows.end; ++row) {
    for (Index i = first_cell(patch); i < patch.cells.end; i += kLanes) {
      if (!kInScratch && (kLanes == kVectorDoubles || i % kVectorDoubles == 0))
        fetch_next_plane(now_planes, pressure_planes.here, row, i);
      const Index place = row * kScratchPitch + i;
      const Cells<kInScratch> now{now_planes, row, i};
      const Cells<> older{older_planes, row, i};
      const Cells<kInScratch> pressure{pressure_planes, row, i};
      const auto q = [&](Shift shift) HWY_ATTR {
        if constexpr (kInScratch) return pressure.at(0, shift);
        return multiply_add(all(guesses[0].older / guesses[0].newer), pressure.at(1, shift),
                            pressure.at(0, shift));
      };
      const Transport transport(now, w);
      Triple result;
#pragma GCC unroll 3
      for (int c = 0; c < kComponents; ++c) {
        Vector change = transport.sum[c];
        change = multiply_add(all(w.gradient[c] * guesses[0].newer), q(-along(c)) - q({}), change);
        if constexpr (kHasOlder) {
          change = multiply_add(all(w.carry), now.at(c) - older.at(c), change);
          if (c == kU) change = multiply_add(all(w.mean_flow), transport.inflow_of_u, change);
        }
        if constexpr (kInBand) {
          const auto& in_y = transport.in_y(c);
          change =
              multiply_add(all(in_y.older_below), older.at(c, -along(kV)) - older.at(c), change);
          change =
              multiply_add(all(in_y.older_above), older.at(c, along(kV)) - older.at(c), change);
        }
        result[c] = now.at(c) + change;
      }
#pragma GCC unroll 3
      for (int c = 0; c < kComponents; ++c) store(result[c], next + place + c * kSlotDoubles);
      if constexpr (!kHasOlder) {
        const Vector newer = pressure.at(0);
        const Vector older_p = pressure.at(1);
#pragma GCC unroll 2
        for (int later = 1; later < 3; ++later)
          store(multiply_add(all(guesses[later].older), older_p, all(guesses[later].newer) * newer),
                guessed + place + (later - 1) * kSlotDoubles);
      }
    }
  }
}

void advance_momentum(const MomentumSheets& sheets, const MomentumWeights& weights, Patch patch) {
  const bool in_scratch = sheets.guessed.empty();
  const auto advance =
      sheets.older.here.empty() ? advance_patch<false, false, false>
      : sheets.older.below.empty()
          ? (in_scratch ? advance_patch<true, true, false> : advance_patch<false, true, false>)
          : (in_scratch ? advance_patch<true, true, true> : advance_patch<false, true, true>);
  advance(sheets, weights, patch);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(advance_momentum);

void advance_momentum(const MomentumSheets& sheets, const MomentumWeights& weights, Patch patch) {
  HWY_DYNAMIC_DISPATCH(advance_momentum)(sheets, weights, patch);
}

}  // namespace millrace::inline kernels
#endif
