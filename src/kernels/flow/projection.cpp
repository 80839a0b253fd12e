#include "kernels/flow/projection.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/projection.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

HWY_FLATTEN void take_divergence(const Velocity& velocity, double scale, const Spacing& spacing,
                                 Strip strip, const View& out, LineSurvey* surveys) {
  const Triple per_length = per_cell_length(spacing);
  for (Index k = strip.z.begin; k < strip.z.end; ++k) {
    Cells cells(velocity, strip.j, k);
    double* to = out.line(strip.j, k);
    LineSum u;
    LineSum w;
    Vector speed = all(0);
    Vector strain = all(0);
    Vector largest = all(0);
    for_each_vector(cells, strip.x.cells, [&](auto mask) HWY_ATTR {
      u.add(mask(cells.at(kU)));
      w.add(mask(cells.at(kW)));
      const Vector du_dx = cells.across(kU) * per_length[kU];
      const Vector dv_dy = cells.across(kV) * per_length[kV];
      const Vector dw_dz = cells.across(kW) * per_length[kW];
      const Vector divergence = du_dx + dv_dy + dw_dz;
      strain = hn::Max(strain, mask(hn::Abs(du_dx) + hn::Abs(dv_dy) + hn::Abs(dw_dz)));
      largest = hn::Max(largest, mask(hn::Abs(divergence)));
      speed = hn::Max(speed, mask(cells.twice_speed(per_length)));
      store(all(scale) * divergence, to + cells.i);
    });
    surveys[k - strip.z.begin].add(
        {{u.total(), w.total()},
         {largest_lane(speed) / 2, largest_lane(strain), largest_lane(largest)}});
  }
}

// The update of one line's pressure.
struct PressureLine {
  HWY_INLINE PressureLine(const PressureUpdate& update, Index j, Index k)
      : newer(all(update.guess.newer)),
        older(all(update.guess.older)),
        constant(all(update.constant)),
        p(update.p.line(j, k)),
        p_before(update.p_before.line(j, k)),
        next(update.p_next.line(j, k)) {}

  HWY_INLINE void update(Index i, Vector phi) const {
    const Vector guess =
        multiply_add(older, load(p_before + i), multiply_add(newer, load(p + i), constant));
    store(guess + phi, next + i);
  }

  Vector newer, older, constant;
  const double* p;
  const double* p_before;
  double* next;
};

void correct_lines(const Correction& correction, LineTotals shift, const Spacing& spacing,
                   Strip strip) {
  const View& phi = correction.phi;
  const Index nx = phi.box.x.size();
  const Vector along_x = all(correction.step * spacing.per_dx);
  const Vector along_y = all(correction.step * spacing.per_gap);
  const Vector along_z = all(correction.step * spacing.per_dz);
  for (Index k = strip.z.begin; k < strip.z.end; ++k) {
    const auto [u, v, w] = Cells(correction.velocity, strip.j, k).line;
    const PressureLine pressure(correction.pressure, strip.j, k);
    double* here = phi.line(strip.j, k);
    const double* below = strip.j == 0 ? here : here - phi.stride_y;
    const double* behind = here - phi.stride_z;
    if (strip.x.cells.begin == 0) here[-1] = here[nx - 1];
    for (Index i = strip.x.cells.begin; i < strip.x.cells.end; i += kLanes) {
      const Vector centre = load(here + i);
      const Vector du = multiply_add(along_x, load(here + i - 1) - centre, all(shift.u));
      const Vector dw = multiply_add(along_z, load(behind + i) - centre, all(shift.w));
      store(load(u + i) + du, u + i);
      store(multiply_add(along_y, load(below + i) - centre, load(v + i)), v + i);
      store(load(w + i) + dw, w + i);
      pressure.update(i, centre);
    }
    if (strip.x.last)
      for (double* line : {u, v, w, pressure.next}) wrap_line(line, nx);
  }
}

void update_pressure(const Correction& correction, Strip strip) {
  for (Index k = strip.z.begin; k < strip.z.end; ++k) {
    const PressureLine pressure(correction.pressure, strip.j, k);
    const double* phi = correction.phi.line(strip.j, k);
    for (Index i = strip.x.cells.begin; i < strip.x.cells.end; i += kLanes)
      pressure.update(i, load(phi + i));
    if (strip.x.last) wrap_line(pressure.next, correction.phi.box.x.size());
  }
}

template <std::size_t kCount>
HWY_INLINE void add_few_planes(const Velocity& velocity, Strip strip,
                               std::span<const PlaneTerm> given) {
  std::array<PlaneTerm, kCount> terms;
  std::copy_n(given.begin(), kCount, terms.begin());
  for (Index k = strip.z.begin; k < strip.z.end; ++k) {
    Cells cells(velocity, strip.j, k);
    for (cells.i = strip.x.cells.begin; cells.i < strip.x.cells.end; cells.i += kLanes) {
#pragma GCC unroll 3
      for (int c = 0; c < kComponents; ++c) {
        Vector sum = cells.at(c);
#pragma GCC unroll 2
        for (const PlaneTerm& term : terms)
          sum = multiply_add(all(term.weights[c]), cells.at(c, (term.j - strip.j) * cells.step[kV]),
                             sum);
        store(sum, cells.line[c] + cells.i);
      }
    }
    if (strip.x.last)
      for (double* line : cells.line) wrap_line(line, velocity[kU].box.x.size());
  }
}

void add_planes(const Velocity& velocity, Strip strip, std::span<const PlaneTerm> terms) {
  if (terms.size() == 1) add_few_planes<1>(velocity, strip, terms);
  if (terms.size() == 2) add_few_planes<2>(velocity, strip, terms);
}

template <std::size_t kCount>
HWY_INLINE void combine_few(double* out, Index nx, std::span<const Term> given, double constant) {
  std::array<Term, kCount> terms;
  std::copy_n(given.begin(), kCount, terms.begin());
  for (Index i = 0; i < nx; i += kLanes) {
    Vector sum = all(constant);
#pragma GCC unroll 3
    for (const Term& term : terms) sum = multiply_add(all(term.weight), load(term.line + i), sum);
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
      for (const Term& term : terms) sum = multiply_add(all(term.weight), load(term.line + i), sum);
      store(sum, out + i);
    }
  }
  wrap_line(out, nx);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(take_divergence);
HWY_EXPORT(correct_lines);
HWY_EXPORT(update_pressure);
HWY_EXPORT(add_planes);
HWY_EXPORT(combine_lines);

void take_divergence(const Velocity& velocity, double scale, const Spacing& spacing, Strip strip,
                     const View& out, LineSurvey* surveys) {
  HWY_DYNAMIC_DISPATCH(take_divergence)(velocity, scale, spacing, strip, out, surveys);
}

void correct_lines(const Correction& correction, LineTotals shift, const Spacing& spacing,
                   Strip strip) {
  HWY_DYNAMIC_DISPATCH(correct_lines)(correction, shift, spacing, strip);
}

void update_pressure(const Correction& correction, Strip strip) {
  HWY_DYNAMIC_DISPATCH(update_pressure)(correction, strip);
}

void add_planes(const Velocity& velocity, Strip strip, std::span<const PlaneTerm> terms) {
  HWY_DYNAMIC_DISPATCH(add_planes)(velocity, strip, terms);
}

void combine_lines(double* out, Index nx, std::span<const Term> terms, double constant) {
  HWY_DYNAMIC_DISPATCH(combine_lines)(out, nx, terms, constant);
}

}  // namespace millrace::inline kernels
#endif
