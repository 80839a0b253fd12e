#include "kernels/flow/projection.hpp"

#include <hwy/cache_control.h>

#include "grid/view_sums.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/projection.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/curvature-inl.hpp"
#include "kernels/flow/gusts-inl.hpp"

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
  const Vector<Real> limit_with_v = all(delivery.limit_with_v);
  const Vector<Real> share_of_v = all(delivery.share_of_v);
  const Stencil<Real> planes = velocity;
  const Index count = own.cells.size();
  Bits<Real> of_fields;
  Bits<Real> of_divergence;
  const Index faces = count + (delivery.ends_x ? 1 : 0);
  const auto put = [&](Vector<Real> value, Real* to) HWY_ATTR {
    of_fields.add(value);
    hn::Stream(value, LanesOf<Real>(), to);
  };
  for_each_group(own.rows, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> u;
    LineSum<Real> w;
    LineSum<Real> lags;
    LineSum<Real> squared_lags;
    LineSum<Real> squared_divergences;
    Vector<Real> largest_lag = all(0);
    Vector<Real> largest_speed = all(0);
    Vector<Real> largest_divergence = all(0);
    for (Index row = rows.begin; row < rows.end; ++row) {
      const auto line = [&](const BasicView<Real>& to) { return to.first + row * to.stride_z; };
      const std::array to{line(delivery.velocity[kU]), line(delivery.velocity[kV]),
                          line(delivery.velocity[kW])};
      Real* const to_divergence = line(delivery.divergence);
      const auto end_of_u = [&](Index i) HWY_ATTR {
        return hn::IfThenElseZero(hn::FirstN(LanesOf<Real>(), std::max<Index>(faces - i, 0)),
                                  load(planes.here.line(kU, row) + i));
      };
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
        squared_divergences.add(divergence * divergence);
        largest_lag = hn::Max(largest_lag, lag);
        const Vector<Real> level = in_plane(mean);
        largest_speed =
            hn::Max(largest_speed, inside(hn::Max(level, hn::Min(level + in_y, limit_with_v))));
        largest_divergence = hn::Max(largest_divergence, hn::Abs(divergence));
#pragma GCC unroll 3
        for (int c = 0; c < kComponents; ++c) {
          put(c == kU && i + kLanes<Real> > count ? end_of_u(i) : value[c], to[c] + i);
        }
        const Vector<Real> scaled = inside(scale * divergence);
        of_divergence.add(scaled);
        if (i + kLanes<Real> <= count)
          return hn::Stream(scaled, LanesOf<Real>(), to_divergence + i);
        hn::BlendedStore(scaled, hn::FirstN(LanesOf<Real>(), std::max<Index>(count - i, 0)),
                         LanesOf<Real>(), to_divergence + i);
      });
      for (Index i = round_up(count, kVectorValues<Real>); i < round_up(faces, kVectorValues<Real>);
           i += kLanes<Real>)
        put(end_of_u(i), to[kU] + i);
    }
    groups[group] = {{u.total(), w.total()},
                     lags.total(),
                     squared_lags.total(),
                     squared_divergences.total(),
                     largest_lane(largest_lag),
                     largest_lane(largest_speed),
                     largest_lane(largest_divergence)};
  });
  along_line<Real>(delivery.ends_z ? count : 0, [&](Index i, auto inside) HWY_ATTR {
    const BasicView<Real>& w = delivery.velocity[kW];
    put(inside(load(planes.here.line(kW, own.rows.end) + i)),
        w.first + own.rows.end * w.stride_z + i);
  });
  return {of_fields.total(), of_divergence.total()};
}

// Without kLong, it leaves out the terms that only a long step has.
template <class Real, bool kLong>
HWY_FLATTEN CorrectionBits<Real> correct_lines(const Correction<Real>& correction, Index j,
                                               Range rows, const PlaneCorrection& plane,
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
  const GustTerm<Real> gust_term(c.gusts, c.step, spacing);
  BitSum<Real> of_far_faces = 0, of_far_phi = 0;
  Bits<Real> of_fields, of_phi, of_p, of_p_before;
  Bits<Real> of_new_u, of_new_v, of_new_w, of_new_p;
  for (Index k = rows.begin; k < rows.end; ++k) {
    Real* u = c.velocity[kU].line(j, k);
    Real* v = c.velocity[kV].line(j, k);
    Real* w = c.velocity[kW].line(j, k);
    const Real* phi = c.phi.line(j, k);
    const Real* below = c.phi.line(std::max<Index>(j - 1, 0), k);  // v stays zero on the wall
    const Real* above = j + 1 < box.y.end ? c.phi.line(j + 1, k) : phi;
    const Real* behind = c.phi.line(j, k - 1);
    const Real* ahead = c.phi.line(j, k + 1);
    const Real* far_w = c.velocity[kW].line(j, k + 1);
    of_far_faces += bits_of(u[box.x.size()]);
    const Real* p = c.p.line(j, k);
    Real* p_before = c.p_before.line(j, k);
    Vector<Real> before_behind = load(p_before - 1);  // each is read before it is overwritten
    const auto fetch_inputs = [&](Index i) HWY_ATTR __attribute__((always_inline)) {
      if (begins_cache_line<Real>(i))
        fetch_ahead<Real>(u + i, v + i, far_w + i, above + i, p + i, p_before + i);
    };
    fetch_inputs(-kVectorValues<Real>);
    along_line<Real>(box.x.size(), [&](Index i, auto inside) HWY_ATTR {
      fetch_inputs(i);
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
      const Triple<Real> before{load_shifted(phi + i, -1), load(below + i), load(behind + i)};
      const Triple<Real> after{load(phi + i + 1), load(above + i), load(ahead + i)};
      const Triple<Real> near{
          take(u, of_fields) + multiply_add(in_x, before[kU] - here, all(shift.u)),
          multiply_add(in_y, before[kV] - here, take(v, of_fields)),
          take(w, of_fields) + multiply_add(in_z, before[kW] - here, all(shift.w))};
      const Vector<Real> of_gusts =
          gust_term(near,
                    {load_shifted(u + i, 1) + multiply_add(in_x, here - after[kU], all(shift.u)),
                     all(0), load(far_w + i) + multiply_add(in_z, here - after[kW], all(shift.w))},
                    {after[kU] - before[kU], after[kV] - before[kV], after[kW] - before[kW]});
      put(near[kU], u, of_new_u);
      put(near[kV], v, of_new_v);
      put(near[kW], w, of_new_w);
      const Vector<Real> newer = take(p, of_p), older = take(p_before, of_p_before);
      const Vector<Real> bend =
          multiply_add(all(to_below), before[kV] - here, all(to_above) * (after[kV] - here));
      Vector<Real> guess = guess_of<Real>(c.guess, newer, older);
      Vector<Real> miss = here - bend + of_gusts;
      if constexpr (kLong) {
        const Vector<Real> curvature =
            curvature_of<Real>({load_shifted(p + i, -1), newer, load_shifted(p + i, 1)},
                               before_behind, load_shifted(p_before + i, 1), curvature_weights);
        before_behind = load_shifted(p_before + i + kLanes<Real>, -1);
        guess = guess_of<Real>(c.guess, newer, older, curvature);
        miss = multiply_add(swept, after[kU] - before[kU], miss);
      }
      const Vector<Real> pressure = guess + (miss + all(c.constant));
      // Past the line's end the old values stay, since the next line's ghosts may be there.
      put(hn::Xor(older, inside(hn::Xor(older, pressure))), p_before, of_new_p);
    });
    of_far_phi += bits_of(phi[box.x.size()]);
  }
  if (rows.end == box.z.end) {
    of_far_faces += sum_past_z(c.velocity[kW], {j, j + 1});
    of_far_phi += sum_past_z(c.phi, {j, j + 1});
  }
  return {{of_fields.total() + of_far_faces, of_phi.total() + of_far_phi, of_p.total(),
           of_p_before.total()},
          {of_new_u.total(), of_new_v.total(), of_new_w.total()},
          of_new_p.total()};
}

template <class Real>
CorrectionBits<Real> correct_rows(const Correction<Real>& correction, Index j, Range rows,
                                  const PlaneCorrection& plane, const Spacing& spacing) {
  if (correction.guess.curved == 0 && plane.swept == 0)
    return correct_lines<Real, false>(correction, j, rows, plane, spacing);
  return correct_lines<Real, true>(correction, j, rows, plane, spacing);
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
CorrectionBits<Real> correct_rows(const Correction<Real>& correction, Index j, Range rows,
                                  const PlaneCorrection& plane, const Spacing& spacing) {
  return MILLRACE_CHOSEN(correct_rows<Real>)(correction, j, rows, plane, spacing);
}
MILLRACE_IN_BOTH_PRECISIONS(correct_rows);

}  // namespace millrace::inline kernels
#endif
