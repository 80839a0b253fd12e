#include "kernels/flow/measure.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/measure.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::HWY_NAMESPACE {

using namespace flow;

HWY_INLINE Vector squared(Vector value) { return value * value; }

void measure_lines(const Velocity& velocity, LineTotals plane_mean, const Spacing& spacing,
                   Strip strip, LineMeasures* measures) {
  const Index nx = velocity[kU].box.x.size();
  const Spacing s = spacing;
  const double dy = 1 / spacing.per_dy;
  const Vector per_dx = all(spacing.per_dx);
  const Vector per_dy = all(spacing.per_dy);
  const Vector per_dz = all(spacing.per_dz);
  // Every term is relative to the cell's height, by which the totals are multiplied.
  const Vector v_height = all(spacing.per_dy / spacing.per_gap);
  const Vector shear = all((strip.j == 0 ? 0.5 : 1) * spacing.per_gap * spacing.per_dy);
  const Vector per_dx2 = per_dx * per_dx;
  const Vector per_dz2 = per_dz * per_dz;

  for (Index k = strip.z.begin; k < strip.z.end; ++k) {
    const VelocityLine line(velocity, strip.j, k);
    const Index up = line.step[kV];
    const Index side = line.step[kW];
    LineSum departure;
    LineSum squared_departure;
    LineSum squared_gradient;
    Vector speed = all(0);
    Vector divergence = all(0);
    for (Index i = 0; i < nx; i += kLanes) {
      const double* at_u = line.at[kU] + i;
      const double* at_v = line.at[kV] + i;
      const double* at_w = line.at[kW] + i;
      const Vector u = load(at_u);
      const Vector v = load(at_v);
      const Vector w = load(at_w);

      const Vector u_prime = u - all(plane_mean.u);
      departure.add(within(u_prime, i, nx));
      squared_departure.add(
          within(squared(u_prime) + squared(w - all(plane_mean.w)) + v_height * squared(v), i, nx));

      const Vector du_dx = line.across(kU, i) * per_dx;
      const Vector dv_dy = line.across(kV, i) * per_dy;
      const Vector dw_dz = line.across(kW, i) * per_dz;
      const Vector along = squared(du_dx) + squared(dv_dy) + squared(dw_dz);
      const Vector in_x = squared(load(at_w + 1) - w) + v_height * squared(load(at_v + 1) - v);
      const Vector in_y = squared(u - load(at_u - up)) + squared(w - load(at_w - up));
      const Vector in_z =
          squared(load(at_u + side) - u) + v_height * squared(load(at_v + side) - v);
      squared_gradient.add(within(along + per_dx2 * in_x + shear * in_y + per_dz2 * in_z, i, nx));

      divergence = hn::Max(divergence, within(hn::Abs(du_dx + dv_dy + dw_dz), i, nx));
      speed = hn::Max(speed, within(line.twice_speed(i, s), i, nx));
    }
    measures[k - strip.z.begin] = {dy * departure.total(), dy * squared_departure.total(),
                                   dy * squared_gradient.total(), largest_lane(speed) / 2,
                                   largest_lane(divergence)};
  }
}

}  // namespace millrace::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace {

HWY_EXPORT(measure_lines);

void measure_lines(const Velocity& velocity, LineTotals plane_mean, const Spacing& spacing,
                   Strip strip, LineMeasures* measures) {
  HWY_DYNAMIC_DISPATCH(measure_lines)(velocity, plane_mean, spacing, strip, measures);
}

}  // namespace millrace
#endif
