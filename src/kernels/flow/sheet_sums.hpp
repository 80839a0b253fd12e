// Linear combinations of a sheet's slots: loading, mirroring, and the relaxation of the pressure.
#pragma once

#include <span>

#include "kernels/flow/sheet.hpp"

namespace millrace::inline kernels {

// Copies a box one plane high into a slot. Its first cell goes to `row` and cell 0.
void load_slot(const ConstView& from, double* slot_row);

// A pressure of newer p + older p_before.
struct PressureGuess {
  double newer = 1;
  double older = 0;
};

// Likewise, for each guess, into the slot of that number.
void load_guesses(const ConstView& p, const ConstView& p_before,
                  std::span<const PressureGuess> guesses, Sheet to, Index row);

// These three take the starts of slots.
// to = weight from + line, where `line` has a value for each cell of a row.
void mirror_slot(double* to, double weight, const double* from, const double* line, Patch patch);
// to = weight from + scale div(velocity). `from` may be `to`.
void add_divergence(double* to, double weight, const double* from, double scale,
                    const Stencil& velocity, const Spacing& spacing, Patch patch);
// x += weight above, and then total += x.
void substitute_and_add(double* x, double weight, const double* above, double* total, Patch patch);

}  // namespace millrace::inline kernels
