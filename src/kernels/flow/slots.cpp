#include "kernels/flow/slots.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/slots.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

template <class Real>
void mirror_slot(Real* to, double weight, const Real* from, Patch patch) {
  const Spread<Real> all;
  for_each_vector<Real>(patch, [&](Index row, Index i) HWY_ATTR {
    const Index place = patch.place(row, i);
    store(all(weight) * load(from + place), to + place);
  });
}

template <class Real>
HWY_FLATTEN BitSum<Real> add_divergence(Real* to, double scale, const Stencil<Real>& velocity,
                                        const Spacing& spacing, Patch patch) {
  const Triple<Real> per_length = per_cell_length<Real>(spacing, scale);
  const Stencil<Real> planes = velocity;
  Overwriter<Real> writer;
  for_each_vector<Real>(patch.joined_for(planes.here), [&](Index row, Index i) HWY_ATTR {
    const Index place = patch.place(row, i);
    fetch_ahead(to + place);
    fetch_ahead(planes.above.slots[kV] + place);
    const Vector<Real> divergence = Cells<Real, true>{planes, row, i}.divergence(per_length);
    const Vector<Real> old = load(to + place);
    writer.replace(old, old + divergence, to + place);
  });
  return writer.growth();
}

template <class Real>
HWY_FLATTEN void add_divergence_to_w(Real* w, double scale, const Stencil<Real>& velocity,
                                     const Spacing& spacing, Patch patch) {
  const Triple<Real> per_length = per_cell_length<Real>(spacing, scale);
  const Stencil<Real> planes = velocity;
  for_each_vector<Real>(patch, [&](Index row, Index i) HWY_ATTR {
    const Index place = patch.place(row, i);
    const Vector<Real> both = Cells<Real, true>{planes, row - 1, i}.divergence(per_length) +
                              Cells<Real, true>{planes, row, i}.divergence(per_length);
    store(load(w + place) + both, w + place);
  });
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
void mirror_slot(Real* to, double weight, const Real* from, Patch patch) {
  MILLRACE_CHOSEN(mirror_slot<Real>)(to, weight, from, patch);
}
MILLRACE_IN_BOTH_PRECISIONS(mirror_slot);

template <class Real>
BitSum<Real> add_divergence(Real* to, double scale, const Stencil<Real>& velocity,
                            const Spacing& spacing, Patch patch) {
  return MILLRACE_CHOSEN(add_divergence<Real>)(to, scale, velocity, spacing, patch);
}
MILLRACE_IN_BOTH_PRECISIONS(add_divergence);

template <class Real>
void add_divergence_to_w(Real* w, double scale, const Stencil<Real>& velocity,
                         const Spacing& spacing, Patch patch) {
  MILLRACE_CHOSEN(add_divergence_to_w<Real>)(w, scale, velocity, spacing, patch);
}
MILLRACE_IN_BOTH_PRECISIONS(add_divergence_to_w);

}  // namespace millrace::inline kernels
#endif
