#include "kernels/flow/measure.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/measure.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/gaps-inl.hpp"
#include "kernels/flow/sheets-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

template <class V>
HWY_INLINE V squares(V a, V b) {
  return multiply_add(b, b, a * a);
}

template <class Real, bool kOnUpperWall>
HWY_FLATTEN void measure_groups(const Stencil<Real>& velocity, const MeansAround& means,
                                const Spacing& spacing, bool on_lower_wall, Patch own,
                                CellMeasures* groups) {
  const Spread<Real> all;
  const double dy = 1 / spacing.per_dy, per_dx = spacing.per_dx;
  const double v_height = spacing.per_dy / spacing.per_gap;
  // Every term is in units of 1 / dx, and relative to the cell's height.
  const double in_y = spacing.per_dy / per_dx, in_z = spacing.per_dz / per_dx;
  const double shear = (on_lower_wall ? 0.5 : 1) * in_y * spacing.per_gap / per_dx;
  const struct {
    Vector<Real> in_y, in_z, of_z, of_v, shear, on_top;
    Triple<Real> below, above;  // the means' rises
  } w{all(in_y),
      all(in_z),
      all(in_z * in_z),
      all(v_height),
      all(shear),
      all(in_y * in_y / 2),
      {all(means.here.u - means.below.u), all(0), all(means.here.w - means.below.w)},
      {all(means.here.u - means.above.u), all(0), all(means.here.w - means.above.w)}};
  const Stencil<Real> planes = velocity;

  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> departure;
    LineSum<Real> squared_u_and_w;
    LineSum<Real> squared_gradient;
    LineSum<Real> squared_v;
    Vector<Real> divergence = all(0);
    Vector<Real> steepest = all(0);
    for (Index row = rows.begin; row < rows.end; ++row) {
      along_own_cells(
          planes, own, row, [&](const Cursor<Real>& cells, auto inside) MILLRACE_INLINED {
            const Triple<Real> value{held(cells.at(kU)), held(cells.at(kV)), held(cells.at(kW))};
            const auto fall = [&](int c, Shift to) HWY_ATTR { return value[c] - cells.at(c, to); };
            const auto sheared = [&](Shift to, const Triple<Real>& of_means) HWY_ATTR {
              return squares(fall(kU, to) + of_means[kU], fall(kW, to) + of_means[kW]);
            };
            departure.add(inside(value[kU]));
            squared_u_and_w.add(inside(squares(value[kU], value[kW])));
            squared_v.add_product(inside(value[kV]), inside(value[kV]));

            const Vector<Real> du = fall(kU, along(kU)), dw = fall(kW, along(kW));
            const Vector<Real> dv = w.in_y * fall(kV, along(kV));
            divergence =
                held(hn::Max(divergence, inside(hn::Abs(multiply_add(w.in_z, dw, du + dv)))));
            const auto with_v = [&](Vector<Real> sum, Shift to) HWY_ATTR {
              return held(multiply_add(w.of_v * fall(kV, to), fall(kV, to), sum));
            };
            const Vector<Real> along_z = with_v(squares(dw, fall(kU, along(kW))), along(kW));
            Vector<Real> sum = multiply_add(du, du, multiply_add(dv, dv, w.of_z * along_z));
            sum = with_v(multiply_add(fall(kW, along(kU)), fall(kW, along(kU)), sum), along(kU));
            sum = multiply_add(w.shear, sheared(-along(kV), w.below), sum);
            if constexpr (kOnUpperWall)
              sum = multiply_add(w.on_top, sheared(along(kV), w.above), sum);
            squared_gradient.add(inside(sum));
            steepest = hn::Max(steepest, inside(sum));
          });
    }
    const double of_v = v_height * squared_v.fine_total();
    groups[group] = {dy * departure.total(),
                     dy * (squared_u_and_w.fine_total() + of_v),
                     dy * per_dx * per_dx * squared_gradient.total(),
                     dy * of_v,
                     per_dx * largest_lane(divergence),
                     per_dx * per_dx * largest_lane(steepest)};
  });
}

template <class Real>
void measure_plane(const Stencil<Real>& velocity, const MeansAround& means, const Spacing& spacing,
                   bool on_lower_wall, bool on_upper_wall, Patch own, CellMeasures* groups) {
  if (on_upper_wall)
    return measure_groups<Real, true>(velocity, means, spacing, on_lower_wall, own, groups);
  measure_groups<Real, false>(velocity, means, spacing, on_lower_wall, own, groups);
}

template <class Real>
HWY_FLATTEN void sum_bends(const BendSheets<Real>& velocity, Horizontal of_mean,
                           const PressurePlanes<Real>& pressures, double scale,
                           const Spacing& spacing, Patch own, const Gaps& gaps, CellBends* groups) {
  const Spread<Real> all;
  const BendSheets<Real> sheets = velocity;
  const PressurePlanes<Real> planes = pressures;
  const Triple<Real> per_gap{all(scale * spacing.per_dx), all(scale * spacing.per_gap),
                             all(scale * spacing.per_dz)};
  const Vector<Real> v_height = all(spacing.per_dy / spacing.per_gap);
  const auto squared = [&](Vector<Real> u, Vector<Real> v, Vector<Real> w)
                           HWY_ATTR { return multiply_add(v_height * v, v, squares(u, w)); };
  const Counted<Real> counted(gaps);
  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> of_velocity;
    LineSum<Real> of_pressure;
    for (Index k = rows.begin; k < rows.end; ++k) {
      if (!counted.has_row(k)) continue;
      const RowPlaces row = own.around(k);
      along_line<Real>(own.cells.size(), [&](Index i, auto inside) MILLRACE_INLINED {
        const auto change = [&](Shift shift) HWY_ATTR {
          return pressure_at(planes, 0, k, i, shift) - pressure_at(planes, 1, k, i, shift);
        };
        Triple<Real> bend, push;
#pragma GCC unroll 3
        for (int c = 0; c < kComponents; ++c) {
          bend[c] = bend_at(sheets, c, row.here + i) + all(of_mean.of(c));
          push[c] = per_gap[c] * (change({}) - change(-along(c)));
        }
        of_velocity.add(inside(counted(i, squared(bend[kU], bend[kV], bend[kW]))));
        of_pressure.add(inside(counted(i, squared(push[kU], push[kV], push[kW]))));
      });
    }
    groups[group] = {of_velocity.total() / spacing.per_dy, of_pressure.total() / spacing.per_dy};
  });
}

template <class Real>
HWY_FLATTEN void sum_drift(const Stencil<Real>& velocity, Horizontal mean, const Spacing& spacing,
                           Patch own, Horizontal* groups) {
  const Spread<Real> all;
  const Vector<Real> in_y = all(spacing.per_dy / spacing.per_dx);
  const Vector<Real> in_z = all(spacing.per_dz / spacing.per_dx);
  const Vector<Real> twice_u = all(2 * mean.u), twice_w = all(2 * mean.w);
  const Stencil<Real> planes = velocity;
  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> of_u;
    LineSum<Real> of_w;
    for (Index row = rows.begin; row < rows.end; ++row) {
      along_own_cells(
          planes, own, row, [&](const Cursor<Real>& cells, auto inside) MILLRACE_INLINED {
            const Vector<Real> u = held(cells.at(kU)), far_u = held(cells.at(kU, along(kU)));
            const Vector<Real> w = held(cells.at(kW)), far_w = held(cells.at(kW, along(kW)));
            const Vector<Real> dv = cells.at(kV, along(kV)) - cells.at(kV);
            const Vector<Real> divergence =
                inside(multiply_add(in_z, far_w - w, multiply_add(in_y, dv, far_u - u)));
            of_u.add_product(divergence, inside(u + far_u + twice_u));
            of_w.add_product(divergence, inside(w + far_w + twice_w));
          });
    }
    groups[group] = {spacing.per_dx / 2 * of_u.total(), spacing.per_dx / 2 * of_w.total()};
  });
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
void measure_plane(const Stencil<Real>& velocity, const MeansAround& means, const Spacing& spacing,
                   bool on_lower_wall, bool on_upper_wall, Patch own, CellMeasures* groups) {
  MILLRACE_CHOSEN(measure_plane<Real>)
  (velocity, means, spacing, on_lower_wall, on_upper_wall, own, groups);
}
MILLRACE_IN_BOTH_PRECISIONS(measure_plane);

template <class Real>
void sum_bends(const BendSheets<Real>& velocity, Horizontal of_mean,
               const PressurePlanes<Real>& pressures, double scale, const Spacing& spacing,
               Patch own, const Gaps& gaps, CellBends* groups) {
  MILLRACE_CHOSEN(sum_bends<Real>)(velocity, of_mean, pressures, scale, spacing, own, gaps, groups);
}
MILLRACE_IN_BOTH_PRECISIONS(sum_bends);

template <class Real>
void sum_drift(const Stencil<Real>& velocity, Horizontal mean, const Spacing& spacing, Patch own,
               Horizontal* groups) {
  MILLRACE_CHOSEN(sum_drift<Real>)(velocity, mean, spacing, own, groups);
}
MILLRACE_IN_BOTH_PRECISIONS(sum_drift);

}  // namespace millrace::inline kernels
#endif
