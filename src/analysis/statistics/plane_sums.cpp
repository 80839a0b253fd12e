#include "analysis/statistics/plane_sums.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "analysis/statistics/plane_sums.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "analysis/statistics/plane_total-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline analysis::HWY_NAMESPACE {
namespace {

// In double, since the fourth power of a small disturbance is beyond the range of a float.
struct MomentTerms {
  template <class T>
  using Sums = MomentSums<T>;
  const Flow& flow;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    const auto u = at.of(flow.u), v = at.of(flow.v), w = at.of(flow.w), p = at.of(flow.p);
    u.fetch_ahead();
    v.fetch_ahead();
    w.fetch_ahead();
    p.fetch_ahead();
    add_powers(u(), sums.u);
    add_powers(v(), sums.v);
    add_powers(w(), sums.w);
    add_powers(p(), sums.p);
    sums.uv += At::all(0.25) * (v() + v(0, 0, -1)) * (u() + u(-1));
  }
};

// Of u if `kSpanwise` is 0, and of w if it is 1.
template <Index kSpanwise>
struct TangentialTerms : InStoredPrecision {
  template <class T>
  using Sums = TangentialSums<T>;
  const Flow& flow;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    const auto a = at.of(kSpanwise ? flow.w : flow.u), v = at.of(flow.v);
    const auto lower = At::all(0.5) * (v() + v(0, -kSpanwise, kSpanwise - 1));
    const auto upper = At::all(0.5) * (v(1) + v(1, -kSpanwise, kSpanwise - 1));
    sums.mean += a();
    sums.mean_below += a(-1);
    sums.mean_above += a(1);
    sums.square += squared(a());
    sums.along_x += squared(a() - a(0, 0, -1));
    sums.along_y += squared(a() - a(-1));
    sums.along_z += squared(a() - a(0, -1));
    sums.lower_flux += lower * a();
    sums.lower_flux_below += lower * a(-1);
    sums.lower_flux_of_square += lower * a() * a(-1);
    sums.upper_flux += upper * a();
  }
};

struct NormalTerms : InStoredPrecision {
  template <class T>
  using Sums = NormalSums<T>;
  const Flow& flow;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    const auto u = at.of(flow.u), v = at.of(flow.v), w = at.of(flow.w);
    const auto dv_x = v() - v(0, 0, -1), dv_z = v() - v(0, -1);
    sums.square += squared(v());
    sums.along_x += squared(dv_x);
    sums.along_y += squared(v(1) - v());
    sums.along_z += squared(dv_z);
    sums.flux_of_square += At::all(0.5) * (v() + v(1)) * v() * v(1);
    sums.cross_x += (w() - w(-1)) * dv_z;
    sums.cross_y += (u() - u(0, -1)) * (w() - w(0, 0, -1));
    sums.cross_z += dv_x * (u() - u(-1));
    sums.uw += At::all(0.25) * (u() + u(0, -1)) * (w() + w(0, 0, -1));
    sums.vw += At::all(0.25) * (v() + v(0, -1)) * (w() + w(-1));
  }
};

struct PressureTerms : InStoredPrecision {
  template <class T>
  using Sums = PressureSums<T>;
  const Flow& flow;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    const auto u = at.of(flow.u), v = at.of(flow.v), w = at.of(flow.w);
    const auto p = present_pressure(at, flow);
    const auto half_p = At::all(0.5) * p;
    sums.mean += p;
    sums.u_below += half_p * (u(-1) + u(-1, 0, 1));
    sums.u += half_p * (u() + u(0, 0, 1));
    sums.u_above += half_p * (u(1) + u(1, 0, 1));
    sums.v_lower += p * v();
    sums.v_upper += p * v(1);
    sums.w += half_p * (w() + w(0, 1));
    sums.du_along_x += p * (u(0, 0, 1) - u());
    sums.dw_along_z += p * (w(0, 1) - w());
    sums.dv_lower_along_x += half_p * (v(0, 0, 1) - v(0, 0, -1));
    sums.dv_upper_along_x += half_p * (v(1, 0, 1) - v(1, 0, -1));
  }
};

// Advection along each axis is -(c+ (a+ - a) + c- (a - a-)) / (2 d), where c is the carrier on
// either side of the control volume.
struct ShearTerms : InStoredPrecision {
  template <class T>
  using Sums = ShearSums<T>;

  const Flow& flow;
  PlaneSpacings d;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    add_rates_of_u(at, sums);
    add_rates_of_v(at, sums);
  }

  template <class At>
  HWY_INLINE void add_rates_of_u(At at, Sums<typename At::Vector>& sums) const {
    const auto u = at.of(flow.u), v = at.of(flow.v);
    const auto whole_u = at.whole(flow.u), w = at.whole(flow.w);
    const auto lower = At::all(0.5) * (v() + v(0, 0, -1));
    const auto upper = At::all(0.5) * (v(1) + v(1, 0, -1));
    u.fetch_ahead(1);
    v.fetch_ahead(1);
    at.of(flow.w).fetch_ahead(1);
    at.of(flow.p_before).fetch_ahead();
    const auto rise = whole_u.rise(0), fall = whole_u.rise(-1);
    const auto advection = At::all(-d.per_dx / 4) * (whole_u(0, 0, 1) + whole_u(0, 0, -1)) *
                               (u(0, 0, 1) - u(0, 0, -1)) +
                           At::all(-d.per_dy / 2) * (upper * rise + lower * fall) +
                           At::all(-d.per_dz / 4) * ((w(0, 1) + w(0, 1, -1)) * (u(0, 1) - u()) +
                                                     (w() + w(0, 0, -1)) * (u() - u(0, -1)));
    const auto diffusion =
        At::all(d.per_dy * d.per_gap_above) * rise - At::all(d.per_dy * d.per_gap) * fall;
    sums.lower_u_advection += lower * advection;
    sums.upper_u_advection += upper * advection;
    sums.lower_u_diffusion += lower * diffusion;
    sums.upper_u_diffusion += upper * diffusion;
    sums.lower_lower += lower * lower;
    sums.lower_upper += lower * upper;
    sums.upper_upper += upper * upper;
  }

  template <class At>
  HWY_INLINE void add_rates_of_v(At at, Sums<typename At::Vector>& sums) const {
    const auto u = at.of(flow.u);
    const auto advection = advection_of_v(at, flow, d);
    const auto diffusion = diffusion_of_v(at, flow, d, 2);
    const auto u_here = At::all(0.25) * (u() + u(0, 0, 1) + u(-1) + u(-1, 0, 1));
    sums.v_advection += advection;
    sums.u_v_advection += u_here * advection;
    sums.u_v_diffusion += u_here * diffusion;
  }
};

struct PlainTerms {
  template <class T>
  using Sums = T;
  const SplitView& field;

  template <class At>
  HWY_INLINE void add(At at, typename At::Vector& sum) const {
    at.of(field).fetch_ahead();
    sum += at.of(field)();
  }
};

// Of u' v on the lower face, with u averaged to v's place.
struct QuadrantTerms : InStoredPrecision {
  template <class T>
  using Sums = QuadrantSums<T>;
  const Flow& flow;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    const auto u = at.of(flow.u);
    const auto fast = At::all(0.25) * (u() + u(0, 0, 1) + u(-1) + u(-1, 0, 1));
    const auto rising = at.of(flow.v)();
    const auto zero = At::all(0);
    const auto add_to = [&](Index quadrant, auto inside) HWY_ATTR {
      sums.uv[quadrant] += hn::IfThenElseZero(inside, fast * rising);
      sums.share[quadrant] += hn::IfThenElseZero(inside, At::all(1));
    };
    add_to(0, hn::And(fast > zero, rising > zero));
    add_to(1, hn::And(fast<zero, rising> zero));
    add_to(2, hn::And(fast < zero, rising < zero));
    add_to(3, hn::And(fast > zero, rising < zero));
  }
};

}  // namespace

void moments(const Flow& flow, Index j, MomentSums<>& sums) {
  sums = total_of(MomentTerms{flow}, flow.u, j);
}

// Lines are read five times while they are in cache, so that each pass fits the registers.
void budgets(const Flow& flow, const Grid& grid, Index j, BudgetSums& sums) {
  Total u(TangentialTerms<0>{{}, flow}, flow.u);
  Total w(TangentialTerms<1>{{}, flow}, flow.u);
  Total v(NormalTerms{{}, flow}, flow.u);
  Total p(PressureTerms{{}, flow}, flow.u);
  Total shear(ShearTerms{{}, flow, {grid, j}}, flow.u);
  add_plane(j, flow.u.box().z, shear, u, w, v, p);
  sums = {u.result(), w.result(), v.result(), p.result(), shear.result()};
}

void quadrants(const Flow& flow, Index j, QuadrantSums<>& sums) {
  sums = total_of(QuadrantTerms{{}, flow}, flow.u, j);
}

void plain(const SplitView& field, Index j, double& sum) {
  sum = total_of(PlainTerms{field}, field, j);
}

}  // namespace millrace::inline analysis::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline analysis {

HWY_EXPORT(moments);
HWY_EXPORT(budgets);
HWY_EXPORT(quadrants);
HWY_EXPORT(plain);

MomentSums<> sum_moments(const Flow& flow, Index j) {
  MomentSums<> sums{};
  HWY_DYNAMIC_DISPATCH(moments)(flow, j, sums);
  return sums;
}

BudgetSums sum_budgets(const Flow& flow, const Grid& grid, Index j) {
  BudgetSums sums{};
  HWY_DYNAMIC_DISPATCH(budgets)(flow, grid, j, sums);
  // The lower wall's v obeys no equation, and has nothing below it.
  if (j == 0) sums.shear.v_advection = sums.shear.u_v_advection = sums.shear.u_v_diffusion = 0;
  return sums;
}

QuadrantSums<> sum_quadrants(const Flow& flow, Index j) {
  QuadrantSums<> sums{};
  HWY_DYNAMIC_DISPATCH(quadrants)(flow, j, sums);
  return sums;
}

double sum_plane(const SplitView& field, Index j) {
  double sum = 0;
  HWY_DYNAMIC_DISPATCH(plain)(field, j, sum);
  return sum +
         field.profile_at(j) * static_cast<double>(field.box().z.size() * field.box().x.size());
}

}  // namespace millrace::inline analysis
#endif
