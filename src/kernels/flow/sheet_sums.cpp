#include "kernels/flow/sheet_sums.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/sheet_sums.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

void mirror_slot(double* to, double weight, const double* from, const double* line, Patch patch) {
  for_each_vector(patch, [&](Index row, Index i) HWY_ATTR {
    const Index place = row * kScratchPitch + i;
    store(multiply_add(all(weight), load(from + place), load(line + i)), to + place);
  });
}

HWY_FLATTEN void add_divergence(double* to, double weight, const double* from, double scale,
                                const Stencil& velocity, const Spacing& spacing, Patch patch) {
  const Triple per_length = per_cell_length(spacing, scale);
  const Stencil planes = velocity;
  for_each_vector(patch, [&](Index row, Index i) HWY_ATTR {
    const Index place = row * kScratchPitch + i;
    const Vector divergence = Cells<true>{planes, row, i}.divergence(per_length);
    store(multiply_add(all(weight), load(from + place), divergence), to + place);
  });
}

HWY_FLATTEN void add_divergence_to_w(double* w, double scale, const Stencil& velocity,
                                     const Spacing& spacing, Patch patch) {
  const Triple per_length = per_cell_length(spacing, scale);
  const Stencil planes = velocity;
  for_each_vector(patch, [&](Index row, Index i) HWY_ATTR {
    const Index place = row * kScratchPitch + i;
    const Vector both = Cells<true>{planes, row - 1, i}.divergence(per_length) +
                        Cells<true>{planes, row, i}.divergence(per_length);
    store(load(w + place) + both, w + place);
  });
}

HWY_FLATTEN void substitute_and_add(double* x, double weight, const double* above, double* total,
                                    Patch patch) {
  for_each_vector(patch, [&](Index row, Index i) HWY_ATTR {
    const Index place = row * kScratchPitch + i;
    const Vector solved = multiply_add(all(weight), load(above + place), load(x + place));
    store(solved, x + place);
    store(load(total + place) + solved, total + place);
  });
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(mirror_slot);
HWY_EXPORT(add_divergence);
HWY_EXPORT(add_divergence_to_w);
HWY_EXPORT(substitute_and_add);

void mirror_slot(double* to, double weight, const double* from, const double* line, Patch patch) {
  HWY_DYNAMIC_DISPATCH(mirror_slot)(to, weight, from, line, patch);
}

void add_divergence(double* to, double weight, const double* from, double scale,
                    const Stencil& velocity, const Spacing& spacing, Patch patch) {
  HWY_DYNAMIC_DISPATCH(add_divergence)(to, weight, from, scale, velocity, spacing, patch);
}

void add_divergence_to_w(double* w, double scale, const Stencil& velocity, const Spacing& spacing,
                         Patch patch) {
  HWY_DYNAMIC_DISPATCH(add_divergence_to_w)(w, scale, velocity, spacing, patch);
}

void substitute_and_add(double* x, double weight, const double* above, double* total, Patch patch) {
  HWY_DYNAMIC_DISPATCH(substitute_and_add)(x, weight, above, total, patch);
}

}  // namespace millrace::inline kernels
#endif
