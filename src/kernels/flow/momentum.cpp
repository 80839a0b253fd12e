#include "kernels/flow/momentum.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/momentum.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::HWY_NAMESPACE::flow {

// Advection and viscosity along one axis.
template <int kOf, int kAxis>
HWY_INLINE Vector transport(const VelocityLine& now, Index i, const ComponentWeights& w,
                            Vector share_below, Vector share_above) {
  const Index step = now.step[kAxis];
  const double* c = now.at[kOf] + i;
  const Vector behind = load(c - step);
  const Vector ahead = load(c + step);
  const Vector carry = all(w.carry[kAxis]);
  if constexpr (kAxis == kOf && kAxis != kV) {
    const Vector both = behind + ahead;
    return all(w.viscous_ahead[kAxis]) * both + carry * (behind - ahead) * (both + load(c));
  }
  const auto flux = [&](const double* b) HWY_ATTR {
    const double* a = b - now.step[kOf];
    if constexpr (kOf == kV && kAxis != kV) return share_below * load(a) + share_above * load(b);
    return load(a) + load(b);
  };
  const double* carrier = now.at[kAxis] + i;
  return (all(w.viscous_behind[kAxis]) + carry * flux(carrier)) * behind +
         (all(w.viscous_ahead[kAxis]) - carry * flux(carrier + step)) * ahead;
}

HWY_INLINE void fetch(const double* address) { __builtin_prefetch(address, 0, 2); }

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
  const Index up = now.step[kV];
  const Index offset = (k - strip.z.begin) * now.step[kW];
  const Index behind = kOf == kV ? fields.to_plane_below : -now.step[kOf];
  const double* q = fields.q + offset;
  const double* divergence = kDivergent ? fields.divergence + offset : nullptr;
  // The strip's first and last lines also fetch those beside them, and v does so for the pressure.
  const Index ahead = form.continues ? up : 0;
  const Index beside = k == strip.z.begin ? -now.step[kW] : k == strip.z.end - 1 ? now.step[kW] : 0;
  const double* coming = now.at[kOf] + up + ahead;
  const double* coming_beside = now.at[kOf] + (kOf == kV ? up + ahead : ahead) + beside;
  const double* coming_pressure = kOf == kV
                                      ? fields.upcoming[k == strip.z.begin ? 0 : 1] - now.step[kW]
                                      : fields.upcoming[kOf == kU ? 0 : 1] + offset;
  double* next = fields.next[kOf].line(strip.j, k);
  // Where a link has no weight, another thread may be writing its far end.
  const double* next_below = form.joined_below ? next - up : now.at[kOf];
  const double* older_above = form.joined_above ? next + up : now.at[kOf];
  const double* older_below = kInBand ? fields.older_below[kOf] + offset : nullptr;
  double* older_kept = kInBand ? fields.older_kept[kOf] + offset : nullptr;

  const bool drifts = kDivergent && kOf != kV && fields.drift != nullptr;
  LineSum drift;
  for (Index i = 0; i < nx; i += kLanes) {
    // The next plane comes from memory while this one is computed.
    fetch(coming + i);
    fetch(coming_beside + i);
    fetch(next + i + ahead + (kInBand ? ahead : 0));
    fetch(coming_pressure + i);

    const Vector c = load(now.at[kOf] + i);
    Vector sum = all(w.own) * c - all(w.gradient) * (load(q + i) - load(q + i + behind));
    if constexpr (kOf == kU) sum += all(w.force);
    if constexpr (kDivergent) {
      const Vector here = load(divergence + i);
      const Vector there = load(divergence + i + behind);
      const Vector half = kOf == kV ? share_above * here + share_below * there : here + there;
      const Vector carried = kOf == kU ? c + mean_u : c;
      sum += carried * half;
      // The skew-symmetric form itself differs from the conservative one by c div / 2.
      if (drifts) drift.add(within((carried + c) * half, i, nx));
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
    sum = (sum + transport<kOf, kU>(now, i, w, share_below, share_above)) +
          (transport<kOf, kV>(now, i, w, share_below, share_above) +
           transport<kOf, kW>(now, i, w, share_below, share_above));
    if constexpr (kInBand) sum = (sum + all(w.eliminate) * load(next_below + i)) * all(w.pivot);
    store(sum, next + i);
  }
  wrap_line(next, nx);
  return drifts ? drift.total() : 0;
}

template <bool kHasOlder, bool kDivergent, bool kInBand>
void advance_lines(const MomentumFields& fields, const MomentumWeights& weights, MomentumForm form,
                   Strip strip) {
  for (Index k = strip.z.begin; k < strip.z.end; ++k) {
    Drift drift;
    drift.u = advance_line<kU, kHasOlder, kDivergent, kInBand>(fields, weights, form, strip, k);
    advance_line<kV, kHasOlder, kDivergent, kInBand>(fields, weights, form, strip, k);
    drift.w = advance_line<kW, kHasOlder, kDivergent, kInBand>(fields, weights, form, strip, k);
    if (fields.drift != nullptr) fields.drift[k - strip.z.begin] = drift;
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

void guess_pressure(const GuessFields& fields, PressureGuess guess, const Spacing& spacing,
                    Strip strip) {
  using namespace flow;
  const Index nx = fields.p.box.x.size();
  for (Index k = strip.z.begin; k < strip.z.end; ++k) {
    const Index offset = (k - strip.z.begin) * fields.p.stride_z;
    const double* newer = fields.p.line(strip.j, k);
    const double* older = fields.p_before.line(strip.j, k);
    const auto extrapolated = [&](Index i) HWY_ATTR {
      return all(guess.newer) * load(newer + i) + all(guess.older) * load(older + i);
    };
    double* q = fields.q + offset;
    if (fields.divergence == nullptr) {
      for (Index i = 0; i < nx; i += kLanes) store(extrapolated(i), q + i);
    } else {
      const VelocityLine line(fields.velocity, strip.j, k);
      const Spacing scaled = spacing;
      double* kept = fields.divergence + offset;
      for (Index i = 0; i < nx; i += kLanes) {
        const Vector divergence = line.divergence(i, scaled);
        store(extrapolated(i) + all(guess.relax) * divergence, q + i);
        store(divergence, kept + i);
      }
      wrap_line(kept, nx);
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

void guess_pressure(const GuessFields& fields, PressureGuess guess, const Spacing& spacing,
                    Strip strip) {
  HWY_DYNAMIC_DISPATCH(guess_pressure)(fields, guess, spacing, strip);
}

}  // namespace millrace
#endif
