#include "kernels/flow/projection.hpp"

#include <hwy/cache_control.h>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/projection.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/curvature-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

template <class Real>
HWY_FLATTEN DeliveredBits<Real> deliver_plane(const Stencil<Real>& velocity, Horizontal mean,
                                              Horizontal mean_of_lag, const Spacing& spacing,
                                              Patch own, const Delivery<Real>& delivery,
                                              CellSurvey* groups) {
  const Spread<Real> all;
  const Triple<Real> per_length = per_cell_length<Real>(spacing);
  const Triple<Real> per_two_lengths = per_cell_length<Real>(spacing, 0.5);
  const Vector<Real> of_mean = all(speed_of(mean_of_lag, spacing));
  const Vector<Real> scale = all(delivery.scale);
  const Vector<Real> limit_in_y = all(delivery.limit_in_y);
  const Vector<Real> share_of_v = all(delivery.share_of_v);
  const Stencil<Real> planes = velocity;
  const Index count = own.cells.size();
  Bits<Real> of_fields;
  Bits<Real> of_divergence;
  for_each_group(own.rows, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> u;
    LineSum<Real> w;
    LineSum<Real> lags;
    LineSum<Real> squared_lags;
    Vector<Real> largest_lag = all(0);
    Vector<Real> largest_speed = all(0);
    Vector<Real> largest_divergence = all(0);
    for (Index row = rows.begin; row < rows.end; ++row) {
      const auto line = [&](const BasicView<Real>& to) { return to.first + row * to.stride_z; };
      const std::array to{line(delivery.velocity[kU]), line(delivery.velocity[kV]),
                          line(delivery.velocity[kW])};
      Real* const to_divergence = line(delivery.divergence);
      along_line<Real>(count, [&](Index i, auto inside) HWY_ATTR {
        const Cells<Real> cells{planes, row, i};
        const auto speed_along = [&](int c, Horizontal stream) HWY_ATTR {
          const Vector<Real> both = cells.at(c) + cells.ahead(c);
          return hn::Abs(c == kV ? both : both + all(2 * stream.of(c))) * per_two_lengths[c];
        };
        const Vector<Real> in_y = hn::Min(speed_along(kV, {}), limit_in_y);
        const auto in_plane = [&](Horizontal stream) HWY_ATTR {
          return speed_along(kU, stream) + speed_along(kW, stream);
        };
        const Vector<Real> lag = inside(multiply_add(share_of_v, in_y, in_plane(mean_of_lag)));
        const Vector<Real> divergence = inside(cells.divergence(per_length));
        const Triple<Real> value{inside(cells.at(kU)), inside(cells.at(kV)), inside(cells.at(kW))};
        u.add(value[kU]);
        w.add(value[kW]);
        const Vector<Real> surplus = inside(lag - of_mean);
        lags.add(surplus);
        squared_lags.add(surplus * surplus);
        largest_lag = hn::Max(largest_lag, lag);
        largest_speed = hn::Max(largest_speed, inside(in_plane(mean) + in_y));
        largest_divergence = hn::Max(largest_divergence, hn::Abs(divergence));
#pragma GCC unroll 3
        for (int c = 0; c < kComponents; ++c) {
          of_fields.add(value[c]);
          hn::Stream(value[c], LanesOf<Real>(), to[c] + i);
        }
        const Vector<Real> scaled = inside(scale * divergence);
        of_divergence.add(scaled);
        if (i + kLanes<Real> <= count)
          return hn::Stream(scaled, LanesOf<Real>(), to_divergence + i);
        hn::BlendedStore(scaled, hn::FirstN(LanesOf<Real>(), std::max<Index>(count - i, 0)),
                         LanesOf<Real>(), to_divergence + i);
      });
    }
    groups[group] = {{u.total(), w.total()},      lags.total(),
                     squared_lags.total(),        largest_lane(largest_lag),
                     largest_lane(largest_speed), largest_lane(largest_divergence)};
  });
  return {of_fields.total(), of_divergence.total()};
}

template <class Real>
HWY_FLATTEN CorrectionBits<Real> correct_plane(const Correction<Real>& correction, Index j,
                                               const PlaneCorrection& plane,
                                               const Spacing& spacing) {
  const Spread<Real> all;
  const Correction<Real> c = correction;
  const Box& box = c.phi.box;
  const Horizontal shift = plane.shift;
  const double weight = plane.weight, to_below = plane.below, to_above = plane.above;
  const Vector<Real> in_x = all(c.step * weight * spacing.per_dx);
  const Vector<Real> in_y = all(c.step * spacing.per_gap);
  const Vector<Real> in_z = all(c.step * weight * spacing.per_dz);
  const Vector<Real> swept = all(plane.swept);
  const CurvatureWeights curvature_weights = plane.curvature;
  Bits<Real> of_fields, of_phi, of_p, of_p_before;
  Bits<Real> of_new_u, of_new_v, of_new_w, of_new_p;
  for (Index k = box.z.begin; k < box.z.end; ++k) {
    Real* u = c.velocity[kU].line(j, k);
    Real* v = c.velocity[kV].line(j, k);
    Real* w = c.velocity[kW].line(j, k);
    const Real* phi = c.phi.line(j, k);
    const Real* below = c.phi.line(std::max<Index>(j - 1, 0), k);  // v stays zero on the wall
    const Real* above = to_above != 0 ? c.phi.line(j + 1, k) : phi;
    const Real* behind = c.phi.line(j, k - 1);
    const Real* p = c.p.line(j, k);
    Real* p_before = c.p_before.line(j, k);
    Vector<Real> before_behind = load(p_before - 1);  // each is read before it is overwritten
    along_line<Real>(box.x.size(), [&](Index i, auto inside) HWY_ATTR {
      const auto take = [&](const Real* line, Bits<Real>& bits) HWY_ATTR {
        const Vector<Real> value = load(line + i);
        bits.add(inside(value));
        return value;
      };
      const auto put = [&](Vector<Real> value, Real* line, Bits<Real>& bits) HWY_ATTR {
        bits.add(inside(value));
        store(value, line + i);
      };
      const Vector<Real> here = take(phi, of_phi);
      put(take(u, of_fields) + multiply_add(in_x, load(phi + i - 1) - here, all(shift.u)), u,
          of_new_u);
      put(multiply_add(in_y, load(below + i) - here, take(v, of_fields)), v, of_new_v);
      put(take(w, of_fields) + multiply_add(in_z, load(behind + i) - here, all(shift.w)), w,
          of_new_w);
      const Vector<Real> newer = take(p, of_p), older = take(p_before, of_p_before);
      const Vector<Real> curvature =
          curvature_of<Real>({load(p + i - 1), newer, load(p + i + 1)}, before_behind,
                             load(p_before + i + 1), curvature_weights);
      before_behind = load(p_before + i + kLanes<Real> - 1);
      const Vector<Real> guess = guess_of<Real>(c.guess, newer, older, curvature);
      const Vector<Real> bend = multiply_add(all(to_below), load(below + i) - here,
                                             all(to_above) * (load(above + i) - here));
      const Vector<Real> miss =
          multiply_add(swept, load(phi + i + 1) - load(phi + i - 1), here - bend);
      const Vector<Real> pressure = guess + (miss + all(c.constant));
      // Past the line's end the old values stay, since the next line's ghosts may be there.
      put(hn::Xor(older, inside(hn::Xor(older, pressure))), p_before, of_new_p);
    });
  }
  return {{of_fields.total(), of_phi.total(), of_p.total(), of_p_before.total()},
          {of_new_u.total(), of_new_v.total(), of_new_w.total()},
          of_new_p.total()};
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

void finish_deliveries() { hwy::FlushStream(); }

template <class Real>
DeliveredBits<Real> deliver_plane(const Stencil<Real>& velocity, Horizontal mean,
                                  Horizontal mean_of_lag, const Spacing& spacing, Patch own,
                                  const Delivery<Real>& delivery, CellSurvey* groups) {
  return MILLRACE_CHOSEN(deliver_plane<Real>)(velocity, mean, mean_of_lag, spacing, own, delivery,
                                              groups);
}
MILLRACE_IN_BOTH_PRECISIONS(deliver_plane);

template <class Real>
CorrectionBits<Real> correct_plane(const Correction<Real>& correction, Index j,
                                   const PlaneCorrection& plane, const Spacing& spacing) {
  return MILLRACE_CHOSEN(correct_plane<Real>)(correction, j, plane, spacing);
}
MILLRACE_IN_BOTH_PRECISIONS(correct_plane);

}  // namespace millrace::inline kernels
#endif
