#include "kernels/flow/measure.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/measure.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

HWY_INLINE Vector plus_square(Vector sum, Vector value) { return multiply_add(value, value, sum); }
HWY_INLINE Vector squares(Vector a, Vector b) { return plus_square(a * a, b); }

HWY_FLATTEN void measure_lines(const Velocity& velocity, LineTotals plane_mean,
                               const Spacing& spacing, Strip strip, LineMeasures* measures) {
  const double dy = 1 / spacing.per_dy;
  const Triple per_length = per_cell_length(spacing);
  // Every term is relative to the cell's height, by which the totals are multiplied.
  const Vector v_height = all(spacing.per_dy / spacing.per_gap);
  const Vector shear = all((strip.j == 0 ? 0.5 : 1) * spacing.per_gap * spacing.per_dy);
  const Vector per_dx2 = per_length[kU] * per_length[kU];
  const Vector per_dy2 = per_length[kV] * per_length[kV];
  const Vector per_dz2 = per_length[kW] * per_length[kW];

  for (Index k = strip.z.begin; k < strip.z.end; ++k) {
    Cells cells(velocity, strip.j, k);
    const Index up = cells.step[kV];
    const Index side = cells.step[kW];
    const auto change = [&](int c, Index to) HWY_ATTR { return cells.at(c, to) - cells.at(c); };
    const auto with_v = [&](Vector sum, Vector v)
                            HWY_ATTR { return multiply_add(v_height * v, v, sum); };
    LineSum departure;
    LineSum squared_departure;
    LineSum squared_gradient;
    Vector speed = all(0);
    Vector divergence = all(0);
    for_each_vector(cells, strip.x.cells, [&](auto mask) HWY_ATTR {
      const Vector u_prime = cells.at(kU) - all(plane_mean.u);
      departure.add(mask(u_prime));
      squared_departure.add(
          mask(with_v(squares(u_prime, cells.at(kW) - all(plane_mean.w)), cells.at(kV))));

      const Vector dv = cells.across(kV);
      Vector sum = per_dx2 * with_v(squares(change(kU, 1), change(kW, 1)), change(kV, 1));
      sum = multiply_add(per_dy2 * dv, dv, sum);
      sum = multiply_add(shear, squares(change(kU, -up), change(kW, -up)), sum);
      sum = multiply_add(
          per_dz2, with_v(squares(change(kU, side), change(kW, side)), change(kV, side)), sum);
      squared_gradient.add(mask(sum));

      divergence = hn::Max(divergence, mask(hn::Abs(cells.divergence(per_length))));
      speed = hn::Max(speed, mask(cells.twice_speed(per_length)));
    });
    measures[k - strip.z.begin].add({dy * departure.total(), dy * squared_departure.total(),
                                     dy * squared_gradient.total(), largest_lane(speed) / 2,
                                     largest_lane(divergence)});
  }
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(measure_lines);

void measure_lines(const Velocity& velocity, LineTotals plane_mean, const Spacing& spacing,
                   Strip strip, LineMeasures* measures) {
  HWY_DYNAMIC_DISPATCH(measure_lines)(velocity, plane_mean, spacing, strip, measures);
}

}  // namespace millrace::inline kernels
#endif
