#include "kernels/flow/momentum.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/momentum.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::HWY_NAMESPACE::flow {

// Advances one component of one line, and returns its drift.
template <int kOf, bool kHasOlder, bool kDivergent, bool kInBand>
HWY_INLINE double advance_line(const MomentumFields& fields, const MomentumWeights& weights,
                               MomentumForm form, Strip strip, Index k) {
  const VelocityLine now(fields.now, strip.j, k);
  const ComponentWeights w = weights.of[kOf];
  const Vector share_below = all(weights.share_below);
  const Vector share_above = all(weights.share_above);
  const Vector mean_u = all(weights.mean_u);
  const Index nx = fields.now[kU].box.x.size();
  const Index offset = (k - strip.z.begin) * now.step[kW];
  const double* q = fields.q + offset;
  const double* q_behind = kOf == kV ? fields.q_below + offset : q - now.step[kOf];
  double* next = fields.next[kOf].line(strip.j, k);
  // Where a link has no weight, another thread may be writing its far end.
  const double* next_below = form.joined_below ? next - now.step[kV] : now.at[kOf];
  const double* older_above = form.joined_above ? next + now.step[kV] : now.at[kOf];
  const double* older_below = kInBand ? fields.older_below[kOf] + offset : nullptr;
  double* older_kept = kInBand ? fields.older_kept[kOf] + offset : nullptr;
  double viscous = 0;
  for (int axis = 0; axis < kComponents; ++axis)
    viscous += w.viscous_behind[axis] + w.viscous_ahead[axis];

  LineSum drift;
  for (Index i = 0; i < nx; i += kLanes) {
    const double* c = now.at[kOf] + i;
    Vector sum = all(w.own) * load(c) - all(w.gradient) * (load(q + i) - load(q_behind + i));
    if constexpr (kOf == kU) sum += all(w.force);
    Vector half_divergence = all(viscous);
#pragma GCC unroll 3
    for (int axis = 0; axis < kComponents; ++axis) {
      const Index step = now.step[axis];
      const double* a = now.at[axis] + i - now.step[kOf];
      const double* b = now.at[axis] + i;
      const bool shared = kOf == kV && axis != kV;
      const Vector flux_behind =
          shared ? share_below * load(a) + share_above * load(b) : load(a) + load(b);
      const Vector flux_ahead = shared ? share_below * load(a + step) + share_above * load(b + step)
                                       : load(a + step) + load(b + step);
      const Vector behind = all(w.viscous_behind[axis]) + all(w.carry[axis]) * flux_behind;
      const Vector ahead = all(w.viscous_ahead[axis]) - all(w.carry[axis]) * flux_ahead;
      sum += behind * load(c - step) + ahead * load(c + step);
      if constexpr (kDivergent) half_divergence -= behind + ahead;
    }
    if constexpr (kDivergent) {
      const Vector carried = kOf == kU ? load(c) + mean_u : load(c);
      sum += carried * half_divergence;
      // The skew-symmetric form itself differs from the conservative one by c div / 2.
      if constexpr (kOf != kV) drift.add(within((carried + load(c)) * half_divergence, i, nx));
    }
    if constexpr (kHasOlder) {
      const Vector older = load(next + i);
      sum += all(w.older_own) * older;
      if constexpr (kInBand) {
        sum +=
            all(w.older_below) * load(older_below + i) + all(w.older_above) * load(older_above + i);
        store(older, older_kept + i);
      }
    }
    if constexpr (kInBand) sum = (sum + all(w.eliminate) * load(next_below + i)) * all(w.pivot);
    store(sum, next + i);
  }
  wrap_line(next, nx);
  return kDivergent && kOf != kV ? drift.total() : 0;
}

template <bool kHasOlder, bool kDivergent, bool kInBand>
void advance_lines(const MomentumFields& fields, const MomentumWeights& weights, MomentumForm form,
                   Strip strip) {
  for (Index k = strip.z.begin; k < strip.z.end; ++k) {
    Drift drift;
    drift.u = advance_line<kU, kHasOlder, kDivergent, kInBand>(fields, weights, form, strip, k);
    advance_line<kV, kHasOlder, kDivergent, kInBand>(fields, weights, form, strip, k);
    drift.w = advance_line<kW, kHasOlder, kDivergent, kInBand>(fields, weights, form, strip, k);
    if constexpr (kDivergent) fields.drift[k - strip.z.begin] = drift;
  }
}

template <bool kInBand>
void advance_in_form(const MomentumFields& fields, const MomentumWeights& weights,
                     MomentumForm form, Strip strip) {
  if (!form.has_older) return advance_lines<false, false, kInBand>(fields, weights, form, strip);
  if (!form.divergent) return advance_lines<true, false, kInBand>(fields, weights, form, strip);
  advance_lines<true, true, kInBand>(fields, weights, form, strip);
}

}  // namespace millrace::HWY_NAMESPACE::flow

namespace millrace::HWY_NAMESPACE {

void advance_momentum(const MomentumFields& fields, const MomentumWeights& weights,
                      MomentumForm form, Strip strip) {
  if (form.in_band) return flow::advance_in_form<true>(fields, weights, form, strip);
  flow::advance_in_form<false>(fields, weights, form, strip);
}

void guess_pressure(const ConstView& p, const ConstView& p_before, const Velocity& velocity,
                    PressureGuess guess, const Spacing& spacing, Strip strip, double* q) {
  using namespace flow;
  const Index nx = p.box.x.size();
  const Spacing relaxed{guess.relax * spacing.per_dx, guess.relax * spacing.per_dy, 0,
                        guess.relax * spacing.per_dz};
  for (Index k = strip.z.begin; k < strip.z.end; ++k, q += p.stride_z) {
    const double* newer = p.line(strip.j, k);
    const double* older = p_before.line(strip.j, k);
    const VelocityLine line(velocity, strip.j, k);
    for (Index i = 0; i < nx; i += kLanes) {
      Vector sum = all(guess.newer) * load(newer + i) + all(guess.older) * load(older + i);
      if (guess.relax != 0) sum += line.divergence(i, relaxed);
      store(sum, q + i);
    }
    wrap_line(q, nx);
  }
}

}  // namespace millrace::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace {

HWY_EXPORT(advance_momentum);
HWY_EXPORT(guess_pressure);

void advance_momentum(const MomentumFields& fields, const MomentumWeights& weights,
                      MomentumForm form, Strip strip) {
  HWY_DYNAMIC_DISPATCH(advance_momentum)(fields, weights, form, strip);
}

void guess_pressure(const ConstView& p, const ConstView& p_before, const Velocity& velocity,
                    PressureGuess guess, const Spacing& spacing, Strip strip, double* q) {
  HWY_DYNAMIC_DISPATCH(guess_pressure)(p, p_before, velocity, guess, spacing, strip, q);
}

}  // namespace millrace
#endif
