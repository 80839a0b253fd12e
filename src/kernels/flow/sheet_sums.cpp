#include "kernels/flow/sheet_sums.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/sheet_sums.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

void load_slot(const ConstView& from, double* slot_row) {
  const Index cells = from.box.x.size();
  const double* line = from.first;
  for (Index k = from.box.z.size(); k > 0; --k, line += from.stride_z, slot_row += kSheetPitch)
    for (Index i = 0; i < cells; i += kLanes) store(load(line + i), slot_row + i);
}

void load_guesses(const ConstView& p, const ConstView& p_before,
                  std::span<const PressureGuess> guesses, Sheet to, Index row) {
  const Index cells = p.box.x.size();
  for (Index k = 0; k < p.box.z.size(); ++k) {
    const double* newer = p.first + k * p.stride_z;
    const double* older = p_before.first + k * p_before.stride_z;
    int slot = 0;
    for (const PressureGuess guess : guesses) {
      double* line = to.line(slot++, row + k);
      for (Index i = 0; i < cells; i += kLanes)
        store(multiply_add(all(guess.older), load(older + i), all(guess.newer) * load(newer + i)),
              line + i);
    }
  }
}

void mirror_slot(double* to, double weight, const double* from, const double* line, Patch patch) {
  for (Index row = patch.rows.begin; row < patch.rows.end; ++row) {
    for (Index i = 0; i < patch.cells.end; i += kLanes) {
      const Index place = row * kSheetPitch + i;
      store(multiply_add(all(weight), load(from + place), load(line + i)), to + place);
    }
  }
}

HWY_FLATTEN void add_divergence(double* to, double weight, const double* from, double scale,
                                const Stencil& velocity, const Spacing& spacing, Patch patch) {
  const Triple per_length = per_cell_length(spacing, scale);
  const Stencil planes = velocity;
  for_each_vector(patch, [&](Index place) HWY_ATTR {
    const Vector divergence = Cells{planes, place}.divergence(per_length);
    store(multiply_add(all(weight), load(from + place), divergence), to + place);
  });
}

HWY_FLATTEN void substitute_and_add(double* x, double weight, const double* above, double* total,
                                    Patch patch) {
  for_each_vector(patch, [&](Index place) HWY_ATTR {
    const Vector solved = multiply_add(all(weight), load(above + place), load(x + place));
    store(solved, x + place);
    store(load(total + place) + solved, total + place);
  });
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(load_slot);
HWY_EXPORT(load_guesses);
HWY_EXPORT(mirror_slot);
HWY_EXPORT(add_divergence);
HWY_EXPORT(substitute_and_add);

void load_slot(const ConstView& from, double* slot_row) {
  HWY_DYNAMIC_DISPATCH(load_slot)(from, slot_row);
}

void load_guesses(const ConstView& p, const ConstView& p_before,
                  std::span<const PressureGuess> guesses, Sheet to, Index row) {
  HWY_DYNAMIC_DISPATCH(load_guesses)(p, p_before, guesses, to, row);
}

void mirror_slot(double* to, double weight, const double* from, const double* line, Patch patch) {
  HWY_DYNAMIC_DISPATCH(mirror_slot)(to, weight, from, line, patch);
}

void add_divergence(double* to, double weight, const double* from, double scale,
                    const Stencil& velocity, const Spacing& spacing, Patch patch) {
  HWY_DYNAMIC_DISPATCH(add_divergence)(to, weight, from, scale, velocity, spacing, patch);
}

void substitute_and_add(double* x, double weight, const double* above, double* total, Patch patch) {
  HWY_DYNAMIC_DISPATCH(substitute_and_add)(x, weight, above, total, patch);
}

}  // namespace millrace::inline kernels
#endif
