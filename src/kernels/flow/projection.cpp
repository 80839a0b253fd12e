#include "kernels/flow/projection.hpp"

#include "grid/view_sums.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/projection.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/curvature-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

// Those of a Correction in one plane, for every lane.
//
// The gusts are found from the sum of the projected velocity on a cell's two faces. That on the far
// face lacks its shift, which is taken off the bounds instead. Another thread may be writing the
// plane above, so v there comes from continuity, in the units of u.
template <class Real>
struct CorrectionWeights {
  struct Axis {
    Vector<Real> gradient, shift;
    Vector<Real> lowest, highest;  // of a sum that is calm
    Vector<Real> gust;
  };

  HWY_INLINE CorrectionWeights(const Correction<Real>& c, const PlaneCorrection& plane,
                               const Spacing& spacing)
      : guess(c.guess), curvature(plane.curvature) {
    const Spread<Real> all;
    const auto axis = [&](double gradient, double shift, double per_length) HWY_ATTR {
      const double calm = 2 * c.gusts.calm / (c.step * per_length);
      return Axis{all(c.step * gradient), all(shift), all(-calm - shift), all(calm - shift),
                  all(c.gusts.share * c.step * per_length / 4)};
    };
    axes = {axis(plane.weight * spacing.per_dx, plane.shift.u, spacing.per_dx),
            axis(spacing.per_gap, 0, spacing.per_dx),
            axis(plane.weight * spacing.per_dz, plane.shift.w, spacing.per_dz)};
    const double in_z = spacing.per_dz / spacing.per_dx;
    of_v = all(2 * spacing.per_dy / spacing.per_dx);
    of_w = all(in_z);
    of_shifts = all(-plane.shift.u - in_z * plane.shift.w);
    below = all(plane.below);
    above = all(plane.above);
    swept = all(plane.swept);
    constant = all(c.constant);
  }

  std::array<Axis, kComponents> axes;
  Vector<Real> of_v, of_w, of_shifts;  // in continuity
  Vector<Real> below, above, swept, constant;
  Guess<Real> guess;
  Curvature<Real> curvature;
};

// Without kLong, it leaves out the terms that only a long step has.
template <class Real, bool kLong>
HWY_FLATTEN CorrectionBits<Real> correct_lines(const Correction<Real>& correction, Index j,
                                               Range rows, const PlaneCorrection& plane,
                                               const Spacing& spacing) {
  const Correction<Real> c = correction;
  const Box& box = c.phi.box;
  const CorrectionWeights<Real> w(c, plane, spacing);
  keep_in_memory<Real>(w);
  BitSum<Real> of_far_faces = 0, of_far_phi = 0;
  Bits<Real> of_fields, of_phi, of_p, of_p_before, of_new_p;
  Bits<Real> of_new[kComponents];
  for (Index k = rows.begin; k < rows.end; ++k) {
    const std::array near{c.velocity[kU].line(j, k), c.velocity[kV].line(j, k),
                          c.velocity[kW].line(j, k)};
    const std::array<const Real*, kComponents> far{near[kU] + 1, nullptr,
                                                   c.velocity[kW].line(j, k + 1)};
    const Real* const phi = c.phi.line(j, k);
    // v stays zero on the wall.
    const std::array behind{phi - 1, c.phi.line(std::max<Index>(j - 1, 0), k),
                            c.phi.line(j, k - 1)};
    const std::array ahead{phi + 1, j + 1 < box.y.end ? c.phi.line(j + 1, k) : phi,
                           c.phi.line(j, k + 1)};
    const Real* const p = c.p.line(j, k);
    Real* const p_before = c.p_before.line(j, k);
    of_far_faces += bits_of(near[kU][box.x.size()]);
    Vector<Real> before_behind = load(p_before - 1);  // each is read before it is overwritten

    const auto correct = [&](Index i, auto inside) MILLRACE_INLINED {
      const auto take = [&](const Real* line, Bits<Real>& bits) MILLRACE_INLINED {
        const Vector<Real> value = held(load(line + i));
        bits.add(inside(value));
        return value;
      };
      const auto put = [&](Vector<Real> value, Real* line, Bits<Real>& bits) MILLRACE_INLINED {
        bits.add(inside(value));
        store(value, line + i);
      };
      const Vector<Real> here = take(phi, of_phi);
      Vector<Real> miss = here + w.constant, of_faces = w.of_shifts;
#pragma GCC unroll 3
      for (int n = 0; n < kComponents; ++n) {
        const int a = n == 0 ? kU : n == 1 ? kW : kV;
        const auto& axis = w.axes[a];
        const Vector<Real> rise = held(here - load(behind[a] + i));
        const Vector<Real> fall = held(here - load(ahead[a] + i));
        const Vector<Real> gradient = held(axis.gradient);
        Vector<Real> own = take(near[a], of_fields), both;
        if (a == kV) {
          own = negated_multiply_add(gradient, rise, own);
          both = multiply_add(w.of_v, own, of_faces);
          miss = multiply_add(w.above, fall, multiply_add(w.below, rise, miss));
        } else {
          own += negated_multiply_add(gradient, rise, axis.shift);
          const Vector<Real> next = multiply_add(gradient, fall, load(far[a] + i));
          of_faces =
              held(a == kU ? of_faces + (own - next) : multiply_add(w.of_w, own - next, of_faces));
          both = own + next;
        }
        put(own, near[a], of_new[a]);
        const Vector<Real> gust = both - hn::Min(hn::Max(both, axis.lowest), axis.highest);
        miss = held(multiply_add(
            kLong && a == kU ? multiply_add(axis.gust, gust, w.swept) : axis.gust * gust,
            rise - fall, miss));
      }
      const Vector<Real> newer = take(p, of_p), older = take(p_before, of_p_before);
      Vector<Real> guess = w.guess(newer, older);
      if constexpr (kLong) {
        guess = w.guess(newer, older,
                        w.curvature(p + i, newer, before_behind - load(p_before + i + 1)));
        before_behind = load(p_before + i + kLanes<Real> - 1);
      }
      // Past the line's end the old values stay, since the next line's ghosts may be there.
      put(hn::Xor(older, inside(hn::Xor(older, guess + miss))), p_before, of_new_p);
    };
    const auto fetch_inputs = [&](Index i) MILLRACE_INLINED {
      fetch_ahead<Real>(near[kU] + i, near[kV] + i, far[kW] + i, ahead[kV] + i, p + i,
                        p_before + i);
    };
    fetch_inputs(-kVectorValues<Real>);
    along_cache_lines<Real>(box.x.size(), [&](Index first, const auto& each) MILLRACE_INLINED {
      fetch_inputs(first);
      each(correct);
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
          {of_new[kU].total(), of_new[kV].total(), of_new[kW].total()},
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
