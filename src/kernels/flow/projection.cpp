#include "kernels/flow/projection.hpp"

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
    of_far_phi += bits_of(phi[-1]) + bits_of(phi[box.x.size()]);
  }
  if (rows.begin == box.z.begin) of_far_phi += sum_before_z(c.phi, {j, j + 1});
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

template <class Real>
CorrectionBits<Real> correct_rows(const Correction<Real>& correction, Index j, Range rows,
                                  const PlaneCorrection& plane, const Spacing& spacing) {
  return MILLRACE_CHOSEN(correct_rows<Real>)(correction, j, rows, plane, spacing);
}
MILLRACE_IN_BOTH_PRECISIONS(correct_rows);

}  // namespace millrace::inline kernels
#endif
