// Turns the scheme's formulas into the weights that the kernels take, plane by plane.
#pragma once

#include <vector>

#include "kernels/flow/body_forces.hpp"
#include "kernels/flow/implicit.hpp"
#include "kernels/flow/measure.hpp"
#include "kernels/flow/momentum.hpp"

#include "physics/band.hpp"
#include "physics/scheme.hpp"

namespace millrace::inline stepping {

// One stage of one step.
struct StageTask {
  Stage stage;
  double dt = 0;
  double force = 0;  // -dp/dx, or a scalar's source
  PressureGuess pressure;
  double end_time = 0;       // that of its result
  bool divergent = false;    // whether the stage before it went without a projection
  bool along_lines = false;  // whether its relaxation joins flat cells

  bool has_older() const { return stage.carry != 0; }
  bool relaxes() const { return divergent && stage.relaxation != 0; }
  // Whether the momentum that it makes out of the divergence stays in the step's result.
  bool drifts() const { return divergent && stage.share != 0; }
};

struct StageWeights {
  StageWeights(const Grid& grid, const Band& band);

  // `means` are those of the planes at the start of the step.
  void prepare(const StageTask& given, std::span<const Horizontal> means);

  StageTask task;
  // For each plane.
  std::vector<MomentumWeights> momentum;
  std::vector<ImplicitRows> implicit;
  std::vector<double> fastest_explicit_v;  // on its lower face

 private:
  MomentumWeights::InY weigh_in_y(int component, Index j) const;
  ImplicitRow weigh_implicit(int component, Index j) const;

  const Grid& grid_;
  double viscosity_;
  const Band& band_;
};

// For each plane, or none if the case has no forces.
std::vector<ForceWeights> force_weights(const Case& settings);

// Thomas's elimination of the relaxation's equation, with a row for each plane.
std::vector<BandRow> relaxation_rows(const Case& settings, bool along_lines);

}  // namespace millrace::inline stepping
