#include "analysis/statistics/flow_sums.hpp"

#include "physics/forces.hpp"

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

// The whole velocity at the place of one component. `share` is this cell's in the volume of v.
template <int kPlace, class At>
HWY_INLINE auto velocity_at(At at, const Flow& flow, double share) {
  const auto u = at.whole(flow.u), w = at.whole(flow.w);
  const auto v = at.of(flow.v);
  const auto quarter = At::all(0.25), own = At::all(share / 2), below = At::all((1 - share) / 2);
  if constexpr (kPlace == kU)
    return std::array{u(), quarter * (v() + v(0, 0, -1) + v(1) + v(1, 0, -1)),
                      quarter * (w() + w(0, 0, -1) + w(0, 1) + w(0, 1, -1))};
  else if constexpr (kPlace == kV)
    return std::array{own * (u() + u(0, 0, 1)) + below * (u(-1) + u(-1, 0, 1)), v(),
                      own * (w() + w(0, 1)) + below * (w(-1) + w(-1, 1))};
  else
    return std::array{quarter * (u() + u(0, 0, 1) + u(0, -1) + u(0, -1, 1)),
                      quarter * (v() + v(0, -1) + v(1) + v(1, -1)), w()};
}

// One of the forces of physics/forces.hpp, less any part that is the same all over the plane.
struct ForceInPlane {
  ForceInPlane(const Flow& now, const Case& of_case, BodyForce which, Index j)
      : flow(now),
        settings(of_case),
        force(which),
        drag{canopy_drag(settings, kU, j), canopy_drag(settings, kV, j),
             canopy_drag(settings, kW, j)},
        canopy(canopy_velocity(settings)),
        share(PlaneSpacings(settings.grid, j).share) {
    if (force != BodyForce::sponge) return;
    const Grid& grid = settings.grid;
    sponge = {sponge_rate(settings, grid.y(std::max<Index>(j - 1, 0))),
              sponge_rate(settings, grid.y_faces[j]), sponge_rate(settings, grid.y(j))};
  }

  template <int kAlong, class At>
  HWY_INLINE typename At::Vector along(At at) const {
    if (force == BodyForce::sponge)
      return At::all(kAlong == kV ? -sponge.face : -sponge.centre) *
             at.of(field_of(flow, static_cast<Variable>(kAlong)))();
    if (force == BodyForce::buoyancy) {
      auto sum = At::all(0);
      for (std::size_t n = 0; n < settings.scalars.size() && kAlong == kV; ++n) {
        const auto s = at.whole(flow.scalars[n]);
        sum += At::all(settings.scalars[n].buoyancy / 2) * (s() + s(-1));
      }
      return sum;
    }
    auto velocity = velocity_at<kAlong>(at, flow, share);
    if (force == BodyForce::rotation) {
      constexpr int kNext = (kAlong + 1) % kComponents, kLast = (kAlong + 2) % kComponents;
      return At::all(2 * settings.flow.rotation[kLast]) * velocity[kNext] -
             At::all(2 * settings.flow.rotation[kNext]) * velocity[kLast];
    }
    for (int c = 0; c < kComponents; ++c) velocity[c] -= At::all(canopy[c]);
    return At::all(-drag[kAlong]) * velocity[kAlong] *
           hn::Sqrt(squared(velocity[kU]) + squared(velocity[kV]) + squared(velocity[kW]));
  }

  const Flow& flow;
  const Case& settings;
  BodyForce force;
  std::array<double, kComponents> drag, canopy;
  double share;
  struct {
    double below = 0, face = 0, centre = 0;
  } sponge;
};

struct ForceTerms {
  template <class T>
  using Sums = ForceSums<T>;
  ForceInPlane force;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    const Flow& flow = force.flow;
    const auto u = at.of(flow.u), v = at.of(flow.v);
    const auto along_x = force.along<kU>(at), along_y = force.along<kV>(at);
    sums.u += u() * along_x;
    sums.v += v() * along_y;
    sums.w += at.of(flow.w)() * force.along<kW>(at);
    sums.lower_u += At::all(0.5) * (v() + v(0, 0, -1)) * along_x;
    sums.upper_u += At::all(0.5) * (v(1) + v(1, 0, -1)) * along_x;
    sums.u_at_v += At::all(0.25) * (u() + u(0, 0, 1) + u(-1) + u(-1, 0, 1)) * along_y;
    for (Index n = 0; n < std::ssize(force.settings.scalars); ++n) {
      const auto s = at.of(flow.scalars[n]);
      sums.scalars[n] += At::all(0.5) * (s() + s(-1)) * along_y;
      if (force.force == BodyForce::sponge)
        sums.scalars[n] -= v() * (At::all(force.sponge.centre / 2) * s() +
                                  At::all(force.sponge.below / 2) * s(-1));
    }
  }
};

struct DragTerms {
  template <class T>
  using Sums = DragSums<T>;
  ForceInPlane force;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    sums.x += force.along<kU>(at);
    sums.z += force.along<kW>(at);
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

void force_work(const Flow& flow, const Case& settings, BodyForce force, Index j,
                ForceSums<>& sums) {
  sums = total_of(ForceTerms{{flow, settings, force, j}}, flow.u, j);
}

void mean_drag(const Flow& flow, const Case& settings, Index j, DragSums<>& sums) {
  sums = total_of(DragTerms{{flow, settings, BodyForce::drag, j}}, flow.u, j);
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
HWY_EXPORT(force_work);
HWY_EXPORT(mean_drag);
HWY_EXPORT(spanwise_flux);
HWY_EXPORT(wall_wave);

bool acts(BodyForce force, const Case& settings) {
  if (force == BodyForce::rotation) return rotation_rate(settings) != 0;
  if (force == BodyForce::sponge) return settings.sponge.rate != 0;
  return force == BodyForce::drag ? settings.canopy.drag != 0 : is_buoyant(settings);
}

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

ForceSums<> sum_force(const Flow& flow, const Case& settings, BodyForce force, Index j) {
  ForceSums<> sums{};
  HWY_DYNAMIC_DISPATCH(force_work)(flow, settings, force, j, sums);
  return sums;
}

DragSums<> sum_drag(const Flow& flow, const Case& settings, Index j) {
  DragSums<> sums{};
  if (canopy_drag(settings, kU, j) != 0) HWY_DYNAMIC_DISPATCH(mean_drag)(flow, settings, j, sums);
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
