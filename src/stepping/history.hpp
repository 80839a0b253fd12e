// The numbers, the same on every rank, that carry a run from one step to the next.
#pragma once

#include "base/bytes.hpp"
#include "case/row.hpp"
#include "case/step_size.hpp"
#include "kernels/flow/momentum.hpp"
#include "stepping/diagnostics.hpp"

namespace millrace::inline stepping {

struct History {
  Step step;
  double time = 0;
  double dt = 0;  // of the last step, and of the one before; 0 before the start
  double dt_before = 0;
  double next_dt = 0;
  // -dp/dx of the stages' last guess, as the projection corrected it, and of the step before.
  double force = 0;
  double force_before = 0;
  double mean_force = 0;  // over the last step
  // Of the flow last measured, for the energy budget.
  double kinetic_energy = 0;
  double dissipation = 0;
  double bulk_velocity = 0;

  // Extrapolates the means over the last two steps to `ahead` after the present.
  PressureGuess extrapolate(double ahead) const;
  double force_at(PressureGuess guess) const;

  // Moves on by a step, whose flow is not yet measured.
  void record_step(double size, double next_size);
  // Takes in the measures of the present flow, and gives its row. Throws BlowUp.
  Row record_measures(const Measures& measures, const Case& settings, const StepSize& step_size);
};

struct SavedHistory {
  History history;
  bool has_p_before = false;  // among the arrays
};

Bytes encode(const SavedHistory& saved);
SavedHistory decode_history(ByteView bytes);

}  // namespace millrace::inline stepping
