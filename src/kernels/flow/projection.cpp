#include "kernels/flow/projection.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/projection.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::HWY_NAMESPACE {

using namespace flow;

void take_divergence(const Velocity& velocity, double scale, const Spacing& spacing, Strip strip,
                     const View& out, LineSurvey* surveys) {
  const Index nx = out.box.x.size();
  const Spacing s = spacing;
  for (Index k = strip.z.begin; k < strip.z.end; ++k) {
    const VelocityLine line(velocity, strip.j, k);
    double* to = out.line(strip.j, k);
    LineSum u;
    LineSum w;
    Vector speed = all(0);
    Vector strain = all(0);
    Vector largest = all(0);
    for (Index i = 0; i < nx; i += kLanes) {
      u.add(within(load(line.at[kU] + i), i, nx));
      w.add(within(load(line.at[kW] + i), i, nx));
      const Vector du_dx = line.across(kU, i) * all(s.per_dx);
      const Vector dv_dy = line.across(kV, i) * all(s.per_dy);
      const Vector dw_dz = line.across(kW, i) * all(s.per_dz);
      const Vector divergence = du_dx + dv_dy + dw_dz;
      strain = hn::Max(strain, within(hn::Abs(du_dx) + hn::Abs(dv_dy) + hn::Abs(dw_dz), i, nx));
      largest = hn::Max(largest, within(hn::Abs(divergence), i, nx));
      speed = hn::Max(speed, within(line.twice_speed(i, s), i, nx));
      store(all(scale) * divergence, to + i);
    }
    surveys[k - strip.z.begin] = {
        {u.total(), w.total()},
        {largest_lane(speed) / 2, largest_lane(strain), largest_lane(largest)}};
  }
}

void subtract_gradient(const Velocity& velocity, const ConstView& phi, double step,
                       LineTotals shift, const Spacing& spacing, Strip strip) {
  const Index nx = phi.box.x.size();
  const double along_x = step * spacing.per_dx;
  const Vector along_y = all(step * spacing.per_gap);
  const Vector along_z = all(step * spacing.per_dz);
  for (Index k = strip.z.begin; k < strip.z.end; ++k) {
    const auto [u, v, w] = VelocityLine(velocity, strip.j, k).at;
    const double* here = phi.line(strip.j, k);
    const double* below = strip.j == 0 ? here : here - phi.stride_y;
    const double* behind = here - phi.stride_z;
    const double first_u = u[0] + (shift.u - along_x * (here[0] - here[nx - 1]));
    for (Index i = 0; i < nx; i += kLanes) {
      const Vector centre = load(here + i);
      store(load(u + i) + (all(shift.u) - all(along_x) * (centre - load(here + i - 1))), u + i);
      store(load(v + i) - along_y * (centre - load(below + i)), v + i);
      store(load(w + i) + (all(shift.w) - along_z * (centre - load(behind + i))), w + i);
    }
    u[0] = first_u;
    for (double* line : {u, v, w}) wrap_line(line, nx);
  }
}

template <std::size_t kCount>
HWY_INLINE void combine_few(double* out, Index nx, std::span<const Term> given, double constant) {
  std::array<Term, kCount> terms;
  std::copy_n(given.begin(), kCount, terms.begin());
  for (Index i = 0; i < nx; i += kLanes) {
    Vector sum = all(constant);
#pragma GCC unroll 3
    for (const Term& term : terms) sum += all(term.weight) * load(term.line + i);
    store(sum, out + i);
  }
}

void combine_lines(double* out, Index nx, std::span<const Term> terms, double constant) {
  if (terms.size() == 2) {
    combine_few<2>(out, nx, terms, constant);
  } else if (terms.size() == 3) {
    combine_few<3>(out, nx, terms, constant);
  } else {
    for (Index i = 0; i < nx; i += kLanes) {
      Vector sum = all(constant);
      for (const Term& term : terms) sum += all(term.weight) * load(term.line + i);
      store(sum, out + i);
    }
  }
  wrap_line(out, nx);
}

}  // namespace millrace::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace {

HWY_EXPORT(take_divergence);
HWY_EXPORT(subtract_gradient);
HWY_EXPORT(combine_lines);

void take_divergence(const Velocity& velocity, double scale, const Spacing& spacing, Strip strip,
                     const View& out, LineSurvey* surveys) {
  HWY_DYNAMIC_DISPATCH(take_divergence)(velocity, scale, spacing, strip, out, surveys);
}

void subtract_gradient(const Velocity& velocity, const ConstView& phi, double step,
                       LineTotals shift, const Spacing& spacing, Strip strip) {
  HWY_DYNAMIC_DISPATCH(subtract_gradient)(velocity, phi, step, shift, spacing, strip);
}

void combine_lines(double* out, Index nx, std::span<const Term> terms, double constant) {
  HWY_DYNAMIC_DISPATCH(combine_lines)(out, nx, terms, constant);
}

}  // namespace millrace
#endif
