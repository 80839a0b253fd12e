#include "kernels/flow/momentum.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/momentum.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::flow {

// The equations of one vector of cells. All three share one loop, and so most of their loads.
template <MomentumForm kForm>
class Equations {
 public:
  static constexpr bool kDivergent =
      kForm == MomentumForm::relaxing || kForm == MomentumForm::drifting;

  HWY_INLINE Equations(const Cells& now, const MomentumWeights& weights) : now_(now), w_(weights) {
    along_itself<kU>();
    along_itself<kV>();
    along_itself<kW>();
    // The two of a pair read the same cells.
    along<kU, kV>();
    along<kV, kU>();
    along<kU, kW>();
    along<kW, kU>();
    along<kV, kW>();
    along<kW, kV>();
  }

  Triple sum;     // own c, force, advection and viscosity
  Triple inflow;  // -E

  HWY_INLINE const HeightWeights& height(int c) const { return c == kV ? w_.face : w_.centre; }

 private:
  HWY_INLINE double carry(int c, int axis) const {
    return axis == kV ? height(c).carry_y : axis == kU ? w_.carry_x : w_.carry_z;
  }
  HWY_INLINE double viscous(int c, int axis, bool ahead) const {
    if (axis == kV) return ahead ? height(c).viscous_above : height(c).viscous_below;
    return axis == kU ? w_.viscous_x : w_.viscous_z;
  }

  template <int kOf>
  HWY_INLINE void along_itself() {
    const Vector c = now_.at(kOf);
    const Vector behind = now_.at(kOf, -now_.step[kOf]);
    const Vector ahead = now_.ahead(kOf);
    const Vector both = behind + ahead;
    const Vector own = all(height(kOf).own);
    Vector total = kOf == kU ? multiply_add(own, c, all(w_.force)) : own * c;
    if constexpr (kOf == kV) {
      total = multiply_add(all(viscous(kV, kV, false)), behind, total);
      total = multiply_add(all(viscous(kV, kV, true)), ahead, total);
    } else {
      total = multiply_add(all(viscous(kOf, kOf, true)), both, total);
    }
    inflow[kOf] = all(carry(kOf, kOf)) * (behind - ahead);
    sum[kOf] = multiply_add(inflow[kOf], both + c, total);
  }

  template <int kOf, int kAxis>
  HWY_INLINE void along() {
    const Index step = now_.step[kAxis];
    const auto flux = [&](Index side) HWY_ATTR {
      const Vector a = now_.at(kAxis, side - now_.step[kOf]);
      const Vector b = now_.at(kAxis, side);
      if constexpr (kOf == kV) return multiply_add(all(w_.share_below / w_.share_above), a, b);
      return a + b;
    };
    const Vector rate = all(carry(kOf, kAxis) * (kOf == kV ? w_.share_above : 1));
    const Vector in = flux(0);
    const Vector out = flux(step);
    const Vector behind = multiply_add(rate, in, all(viscous(kOf, kAxis, false)));
    const Vector ahead = negated_multiply_add(rate, out, all(viscous(kOf, kAxis, true)));
    sum[kOf] = multiply_add(behind, now_.at(kOf, -step), sum[kOf]);
    sum[kOf] = multiply_add(ahead, now_.at(kOf, step), sum[kOf]);
    if constexpr (kDivergent) inflow[kOf] = multiply_add(rate, in - out, inflow[kOf]);
  }

  const Cells& now_;
  const MomentumWeights& w_;
};

template <MomentumForm kForm, bool kInBand>
HWY_FLATTEN void advance_lines(const MomentumFields& fields, const MomentumWeights& weights,
                               Strip strip) {
  const MomentumWeights w = weights;
  for (Index k = strip.z.begin; k < strip.z.end; ++k) {
    Cells now(fields.now, strip.j, k);
    const std::array next = Cells(fields.next, strip.j, k).line;
    const double* p = fields.p.line(strip.j, k);
    const double* p_before = fields.p_before.line(strip.j, k);
    const Index up = now.step[kV];
    // Where a link has no weight, another thread may be writing its far end.
    const Index above = fields.joined_above ? up : 0;
    const Range share =
        Range{0, std::ssize(fields.upcoming)}.part(k - strip.z.begin, strip.z.size());
    const Upcoming upcoming = fields.upcoming.subspan(share.begin, share.size());
    const std::array handed = fields.handed;
    const Index place = (k - strip.z.begin) * now.step[kW];
    LineSum drift_u;
    LineSum drift_w;

    for_each_vector(now, strip.x.cells, [&](auto mask) HWY_ATTR {
      const Index i = now.i;
      if (kLanes == kVectorDoubles || i % kVectorDoubles == 0)  // once for each cache line
        for (const double* start : upcoming) fetch(start + (i - strip.x.cells.begin));
      const auto pressure = [&](Index offset) HWY_ATTR {
        return multiply_add(all(w.older_pressure), load(p_before + offset + i),
                            load(p + offset + i));
      };
      const Equations<kForm> terms(now, w);
      const Vector q = pressure(0);
      const Vector divergence =
          now.divergence({all(w.carry_x), all(w.centre.carry_y), all(w.carry_z)});
      Triple result;
      Triple hand;
#pragma GCC unroll 3
      for (int c = 0; c < kComponents; ++c) {
        const HeightWeights& height = terms.height(c);
        Vector sum = multiply_add(all(w.gradient[c]), pressure(-now.step[c]) - q, terms.sum[c]);
        if constexpr (kForm == MomentumForm::relaxing) {
          sum = negated_multiply_add(now.at(c) + all(w.offset[c]), terms.inflow[c], sum);
          sum = negated_multiply_add(all(w.relax[c]), divergence, sum);
        } else if constexpr (kForm == MomentumForm::drifting) {
          const Vector carried = c == kU ? now.at(c) + all(w.offset[c]) : now.at(c);
          sum = negated_multiply_add(carried, terms.inflow[c], sum);
          // The skew-symmetric form itself differs from the conservative one by c E.
          if (c != kV)
            (c == kU ? drift_u : drift_w).add(mask((carried + now.at(c)) * terms.inflow[c]));
        }
        const Vector older = load(next[c] + i);
        if constexpr (kForm != MomentumForm::first)
          sum = multiply_add(all(height.older_own), older, sum);
        if constexpr (kInBand) {
          if constexpr (kForm != MomentumForm::first)
            sum = multiply_add(all(height.older_above), load(next[c] + above + i), sum);
          sum = all(height.pivot) * (sum + load(handed[c] + place + i));
          hand[c] = all(height.hand_next) * sum;
          if constexpr (kForm != MomentumForm::first)
            hand[c] = multiply_add(all(height.hand_older), older, hand[c]);
        }
        result[c] = sum;
      }
#pragma GCC unroll 3
      for (int c = 0; c < kComponents; ++c) {
        store(result[c], next[c] + i);
        if constexpr (kInBand) store(hand[c], handed[c] + place + i);
      }
    });
    if (strip.x.last)
      for (double* line : next) wrap_line(line, fields.p.box.x.size());
    if constexpr (kForm == MomentumForm::drifting)
      fields.drift[k - strip.z.begin].add({-drift_u.total(), -drift_w.total()});
  }
}

template <MomentumForm kForm>
void advance_in_form(const MomentumFields& fields, const MomentumWeights& weights, Strip strip) {
  if (fields.handed[kU] != nullptr) return advance_lines<kForm, true>(fields, weights, strip);
  advance_lines<kForm, false>(fields, weights, strip);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow

namespace millrace::inline kernels::HWY_NAMESPACE {

void advance_momentum(const MomentumFields& fields, const MomentumWeights& weights,
                      MomentumForm form, Strip strip) {
  switch (form) {
    case MomentumForm::first:
      return flow::advance_in_form<MomentumForm::first>(fields, weights, strip);
    case MomentumForm::later:
      return flow::advance_in_form<MomentumForm::later>(fields, weights, strip);
    case MomentumForm::relaxing:
      return flow::advance_in_form<MomentumForm::relaxing>(fields, weights, strip);
    case MomentumForm::drifting:
      return flow::advance_in_form<MomentumForm::drifting>(fields, weights, strip);
  }
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(advance_momentum);

void advance_momentum(const MomentumFields& fields, const MomentumWeights& weights,
                      MomentumForm form, Strip strip) {
  HWY_DYNAMIC_DISPATCH(advance_momentum)(fields, weights, form, strip);
}

}  // namespace millrace::inline kernels
#endif
