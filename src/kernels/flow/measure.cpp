#include "kernels/flow/measure.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/measure.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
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
  const Horizontal to_below = means.below - means.here;
  const Horizontal to_above = means.above - means.here;
  const double dy = 1 / spacing.per_dy;
  const Triple<Real> per_length = per_cell_length<Real>(spacing);
  // Every term is relative to the cell's height, by which the totals are multiplied.
  const Vector<Real> v_height = all(spacing.per_dy / spacing.per_gap);
  const Vector<Real> shear = all((on_lower_wall ? 0.5 : 1) * spacing.per_gap * spacing.per_dy);
  const Vector<Real> per_dx2 = per_length[kU] * per_length[kU];
  const Vector<Real> per_dy2 = per_length[kV] * per_length[kV];
  const Vector<Real> per_dz2 = per_length[kW] * per_length[kW];
  const Stencil<Real> planes = velocity;

  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> departure;
    LineSum<Real> squared_departure;
    LineSum<Real> squared_gradient;
    LineSum<Real> squared_v;
    Vector<Real> divergence = all(0);
    Vector<Real> steepest = all(0);
    for (Index k = rows.begin; k < rows.end; ++k) {
      const RowPlaces row = own.around(k);
      along_line<Real>(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        const OwnCells<Real> cells{planes, row, i};
        const auto change = [&](int c, Shift to) HWY_ATTR { return cells.at(c, to) - cells.at(c); };
        const auto with_v = [&](Vector<Real> sum, Vector<Real> v)
                                HWY_ATTR { return multiply_add(v_height * v, v, sum); };
        const auto of_u_and_w = [&](Shift to)
                                    HWY_ATTR { return squares(change(kU, to), change(kW, to)); };
        const auto sheared = [&](Shift to, Horizontal of_means) HWY_ATTR {
          return squares(change(kU, to) + all(of_means.u), change(kW, to) + all(of_means.w));
        };
        departure.add(inside(cells.at(kU)));
        squared_departure.add(inside(with_v(squares(cells.at(kU), cells.at(kW)), cells.at(kV))));

        const Vector<Real> dv = cells.across(kV);
        Vector<Real> sum = per_dx2 * with_v(of_u_and_w(along(kU)), change(kV, along(kU)));
        sum = multiply_add(per_dy2 * dv, dv, sum);
        sum = multiply_add(shear, sheared(-along(kV), to_below), sum);
        if constexpr (kOnUpperWall)
          sum = multiply_add(all(0.5) * per_dy2, sheared(along(kV), to_above), sum);
        sum = multiply_add(per_dz2, with_v(of_u_and_w(along(kW)), change(kV, along(kW))), sum);
        squared_gradient.add(inside(sum));
        steepest = hn::Max(steepest, inside(sum));
        squared_v.add(inside(v_height * cells.at(kV) * cells.at(kV)));
        divergence = hn::Max(divergence, inside(hn::Abs(cells.divergence(per_length))));
      });
    }
    groups[group] = {dy * departure.total(),        dy * squared_departure.fine_total(),
                     dy * squared_gradient.total(), dy * squared_v.total(),
                     largest_lane(divergence),      largest_lane(steepest)};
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
                           const Spacing& spacing, Patch own, CellBends* groups) {
  const Spread<Real> all;
  const BendSheets<Real> sheets = velocity;
  const PressurePlanes<Real> planes = pressures;
  const Triple<Real> per_gap{all(scale * spacing.per_dx), all(scale * spacing.per_gap),
                             all(scale * spacing.per_dz)};
  const Vector<Real> v_height = all(spacing.per_dy / spacing.per_gap);
  const auto squared = [&](Vector<Real> u, Vector<Real> v, Vector<Real> w)
                           HWY_ATTR { return multiply_add(v_height * v, v, squares(u, w)); };
  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> of_velocity;
    LineSum<Real> of_pressure;
    for (Index k = rows.begin; k < rows.end; ++k) {
      const RowPlaces row = own.around(k);
      along_line<Real>(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        const auto change = [&](Shift shift) HWY_ATTR {
          return pressure_at(planes, 0, k, i, shift) - pressure_at(planes, 1, k, i, shift);
        };
        Triple<Real> bend, push;
#pragma GCC unroll 3
        for (int c = 0; c < kComponents; ++c) {
          bend[c] = bend_at(sheets, c, row.here + i) + all(of_mean.of(c));
          push[c] = per_gap[c] * (change({}) - change(-along(c)));
        }
        of_velocity.add(inside(squared(bend[kU], bend[kV], bend[kW])));
        of_pressure.add(inside(squared(push[kU], push[kV], push[kW])));
      });
    }
    groups[group] = {of_velocity.total() / spacing.per_dy, of_pressure.total() / spacing.per_dy};
  });
}

template <class Real>
HWY_FLATTEN void sum_drift(const Stencil<Real>& velocity, Horizontal mean, const Spacing& spacing,
                           Patch own, Horizontal* groups) {
  const Spread<Real> all;
  const Triple<Real> per_length = per_cell_length<Real>(spacing, 0.5);
  const Stencil<Real> planes = velocity;
  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> u;
    LineSum<Real> w;
    for (Index k = rows.begin; k < rows.end; ++k) {
      const RowPlaces row = own.around(k);
      along_line<Real>(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        const OwnCells<Real> cells{planes, row, i};
        const Vector<Real> half_divergence = cells.divergence(per_length);
        u.add(inside(half_divergence * (cells.at(kU) + cells.ahead(kU) + all(2 * mean.u))));
        w.add(inside(half_divergence * (cells.at(kW) + cells.ahead(kW) + all(2 * mean.w))));
      });
    }
    groups[group] = {u.total(), w.total()};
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
               Patch own, CellBends* groups) {
  MILLRACE_CHOSEN(sum_bends<Real>)(velocity, of_mean, pressures, scale, spacing, own, groups);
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
