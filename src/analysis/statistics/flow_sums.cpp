#include "analysis/statistics/flow_sums.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "analysis/statistics/flow_sums.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "analysis/statistics/plane_total-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline analysis::HWY_NAMESPACE {
namespace {

struct ScalarMomentTerms {
  template <class T>
  using Sums = ScalarMomentSums<T>;
  const Flow& flow;
  const SplitView& scalar;
  double origin;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    const auto u = at.whole(flow.u), w = at.whole(flow.w), whole = at.whole(scalar);
    const auto half = At::all(0.5), s = whole() - At::all(origin);
    const auto u_here = half * (u() + u(0, 0, 1)), w_here = half * (w() + w(0, 1));
    add_powers(s, sums.s);
    sums.u += u_here;
    sums.w += w_here;
    sums.u_flux += u_here * s;
    sums.v_flux += at.of(flow.v)() * half * (s + whole(-1) - At::all(origin));
    sums.w_flux += w_here * s;
  }
};

struct ScalarBudgetTerms {
  template <class T>
  using Sums = ScalarBudgetSums<T>;
  const Flow& flow;
  const SplitView& scalar;
  PlaneSpacings d;
  double fall, rise;  // of the profile

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    const auto u = at.whole(flow.u), w = at.whole(flow.w);
    const auto v = at.of(flow.v), around = at.of(scalar);
    const auto s = around(), below = around(-1), above = around(1);
    const auto ahead = around(0, 0, 1) - s, behind = s - around(0, 0, -1);
    const auto right = around(0, 1) - s, left = s - around(0, -1);
    sums.square += squared(s);
    sums.along_x += squared(behind);
    sums.along_y += squared(s - below);
    sums.along_z += squared(left);
    sums.lower_flux_of_square += v() * s * below;

    const auto of_mean = At::all(-d.per_dy / 2) * (v(1) * At::all(rise) + v() * At::all(fall));
    const auto advection = At::all(-d.per_dx / 2) * (u(0, 0, 1) * ahead + u() * behind) +
                           At::all(-d.per_dy / 2) * (v(1) * (above - s) + v() * (s - below)) +
                           At::all(-d.per_dz / 2) * (w(0, 1) * right + w() * left);
    const auto diffusion = At::all(d.per_dx * d.per_dx) * (ahead - behind) +
                           At::all(d.per_dz * d.per_dz) * (right - left) +
                           At::all(d.per_dy * d.per_gap_above) * (above - s) -
                           At::all(d.per_dy * d.per_gap) * (s - below);
    sums.production += At::all(2) * s * of_mean;
    sums.lower_production += v() * of_mean;
    sums.upper_production += v(1) * of_mean;
    sums.lower_advection += v() * advection;
    sums.upper_advection += v(1) * advection;
    sums.lower_diffusion += v() * diffusion;
    sums.upper_diffusion += v(1) * diffusion;

    const auto lower = At::all(0.5) * (s + below), p = present_pressure(at, flow);
    sums.v_advection += lower * advection_of_v(at, flow, d);
    sums.v_diffusion += lower * diffusion_of_v(at, flow, d, 1);
    sums.lower_pressure += p * lower;
    sums.upper_pressure += p * At::all(0.5) * (s + above);
  }
};

struct SpanwiseFluxTerms {
  template <class T>
  using Sums = SpanwiseFluxSums<T>;
  const Flow& flow;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    const auto v = at.of(flow.v), w = at.of(flow.w);
    sums.vw += At::all(0.25) * (v() + v(0, -1)) * (w() + w(-1));
  }
};

struct WallWaveTerms {
  template <class T>
  using Sums = WallWaveSums<T>;
  const Flow& flow;
  Index outward;
  double steady;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    const auto w = at.whole(flow.w);
    const auto wall = At::all(0.5) * (w() + w(outward)) - At::all(steady);
    sums.square += squared(wall);
    sums.product += wall * (w() - At::all(steady));
  }
};

}  // namespace

void scalar_moments(const Flow& flow, const Case& settings, Index scalar, Index j,
                    ScalarMomentSums<>& sums) {
  const ScalarMomentTerms terms{flow, flow.scalars[scalar], origin_of(settings.scalars[scalar])};
  sums = total_of(terms, flow.u, j);
}

void scalar_budgets(const Flow& flow, const Grid& grid, Index scalar, Index j,
                    ScalarBudgetSums<>& sums) {
  const SplitView& s = flow.scalars[scalar];
  const ScalarBudgetTerms terms{flow,
                                s,
                                {grid, j},
                                s.profile_at(j) - s.profile_at(j - 1),
                                s.profile_at(j + 1) - s.profile_at(j)};
  sums = total_of(terms, flow.u, j);
}

void spanwise_flux(const Flow& flow, Index j, SpanwiseFluxSums<>& sums) {
  sums = total_of(SpanwiseFluxTerms{flow}, flow.u, j);
}

void wall_wave(const Flow& flow, Index j, Index outward, double steady, WallWaveSums<>& sums) {
  sums = total_of(WallWaveTerms{flow, outward, steady}, flow.u, j);
}

}  // namespace millrace::inline analysis::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline analysis {

HWY_EXPORT(scalar_moments);
HWY_EXPORT(scalar_budgets);
HWY_EXPORT(spanwise_flux);
HWY_EXPORT(wall_wave);

ScalarMomentSums<> sum_scalar_moments(const Flow& flow, const Case& settings, Index scalar,
                                      Index j) {
  ScalarMomentSums<> sums{};
  HWY_DYNAMIC_DISPATCH(scalar_moments)(flow, settings, scalar, j, sums);
  return sums;
}

ScalarBudgetSums<> sum_scalar_budgets(const Flow& flow, const Grid& grid, Index scalar, Index j) {
  ScalarBudgetSums<> sums{};
  HWY_DYNAMIC_DISPATCH(scalar_budgets)(flow, grid, scalar, j, sums);
  // The lower wall's v obeys no equation, and has nothing below it.
  if (j == 0) sums.v_advection = sums.v_diffusion = 0;
  return sums;
}

SpanwiseFluxSums<> sum_spanwise_flux(const Flow& flow, Index j) {
  SpanwiseFluxSums<> sums{};
  HWY_DYNAMIC_DISPATCH(spanwise_flux)(flow, j, sums);
  return sums;
}

WallWaveSums<> sum_wall_wave(const Flow& flow, Index j, Index outward, double steady) {
  WallWaveSums<> sums{};
  HWY_DYNAMIC_DISPATCH(wall_wave)(flow, j, outward, steady, sums);
  return sums;
}

}  // namespace millrace::inline analysis
#endif
