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

template <bool kOnUpperWall>
HWY_FLATTEN void measure_groups(const Stencil& velocity, Horizontal plane_mean,
                                const Spacing& spacing, bool on_lower_wall, Patch own,
                                CellMeasures* groups) {
  const double dy = 1 / spacing.per_dy;
  const Triple per_length = per_cell_length(spacing);
  // Every term is relative to the cell's height, by which the totals are multiplied.
  const Vector v_height = all(spacing.per_dy / spacing.per_gap);
  const Vector shear = all((on_lower_wall ? 0.5 : 1) * spacing.per_gap * spacing.per_dy);
  const Vector per_dx2 = per_length[kU] * per_length[kU];
  const Vector per_dy2 = per_length[kV] * per_length[kV];
  const Vector per_dz2 = per_length[kW] * per_length[kW];
  const Stencil planes = velocity;

  for_each_group(own.rows, [&](Range rows, Index group) HWY_ATTR {
    LineSum departure;
    LineSum squared_departure;
    LineSum squared_gradient;
    Vector divergence = all(0);
    for (Index row = rows.begin; row < rows.end; ++row) {
      along_line(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        const Cells<> cells{planes, row, i};
        const auto change = [&](int c, Shift to) HWY_ATTR { return cells.at(c, to) - cells.at(c); };
        const auto with_v = [&](Vector sum, Vector v)
                                HWY_ATTR { return multiply_add(v_height * v, v, sum); };
        const auto of_u_and_w = [&](Shift to)
                                    HWY_ATTR { return squares(change(kU, to), change(kW, to)); };
        const Vector u_prime = cells.at(kU) - all(plane_mean.u);
        departure.add(inside(u_prime));
        squared_departure.add(
            inside(with_v(squares(u_prime, cells.at(kW) - all(plane_mean.w)), cells.at(kV))));

        const Vector dv = cells.across(kV);
        Vector sum = per_dx2 * with_v(of_u_and_w(along(kU)), change(kV, along(kU)));
        sum = multiply_add(per_dy2 * dv, dv, sum);
        sum = multiply_add(shear, of_u_and_w(-along(kV)), sum);
        if constexpr (kOnUpperWall)
          sum = multiply_add(all(0.5) * per_dy2, of_u_and_w(along(kV)), sum);
        sum = multiply_add(per_dz2, with_v(of_u_and_w(along(kW)), change(kV, along(kW))), sum);
        squared_gradient.add(inside(sum));
        divergence = hn::Max(divergence, inside(hn::Abs(cells.divergence(per_length))));
      });
    }
    groups[group] = {dy * departure.total(), dy * squared_departure.total(),
                     dy * squared_gradient.total(), largest_lane(divergence)};
  });
}

void measure_plane(const Stencil& velocity, Horizontal plane_mean, const Spacing& spacing,
                   bool on_lower_wall, bool on_upper_wall, Patch own, CellMeasures* groups) {
  if (on_upper_wall)
    return measure_groups<true>(velocity, plane_mean, spacing, on_lower_wall, own, groups);
  measure_groups<false>(velocity, plane_mean, spacing, on_lower_wall, own, groups);
}

HWY_FLATTEN void sum_drift(const Stencil& velocity, const Spacing& spacing, Patch own,
                           Horizontal* groups) {
  const Triple per_length = per_cell_length(spacing, 0.5);
  const Stencil planes = velocity;
  for_each_group(own.rows, [&](Range rows, Index group) HWY_ATTR {
    LineSum u;
    LineSum w;
    for (Index row = rows.begin; row < rows.end; ++row) {
      along_line(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        const Cells<true> cells{planes, row, i};
        const Vector half_divergence = cells.divergence(per_length);
        u.add(inside(half_divergence * (cells.at(kU) + cells.ahead(kU))));
        w.add(inside(half_divergence * (cells.at(kW) + cells.ahead(kW))));
      });
    }
    groups[group] = {u.total(), w.total()};
  });
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(measure_plane);
HWY_EXPORT(sum_drift);

void measure_plane(const Stencil& velocity, Horizontal plane_mean, const Spacing& spacing,
                   bool on_lower_wall, bool on_upper_wall, Patch own, CellMeasures* groups) {
  HWY_DYNAMIC_DISPATCH(measure_plane)
  (velocity, plane_mean, spacing, on_lower_wall, on_upper_wall, own, groups);
}

void sum_drift(const Stencil& velocity, const Spacing& spacing, Patch own, Horizontal* groups) {
  HWY_DYNAMIC_DISPATCH(sum_drift)(velocity, spacing, own, groups);
}

}  // namespace millrace::inline kernels
#endif
