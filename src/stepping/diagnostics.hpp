// Measures of the whole flow after a step.
#pragma once

#include "case/case.hpp"
#include "kernels/flow/measure.hpp"
#include "messages/reduction.hpp"
#include "stepping/block.hpp"
#include "stepping/plane_means.hpp"

namespace millrace::inline stepping {

// Volume means, in the walls' frame.
struct Measures {
  double bulk_velocity = 0;
  double wall_stress = 0;
  double turbulent_energy = 0;
  double kinetic_energy = 0;
  double dissipation = 0;
  double max_divergence = 0;
  double speed = 0;  // the largest |u|/dx + |v|/dy + |w|/dz, in the computing frame
  int signal = 0;    // rank 0's, which travels with them
};

// Call `measure` for every strip, then `start`, then `finish`.
class Diagnostics {
 public:
  Diagnostics(const Block& block, const FlowSettings& flow, const PlaneMeans& means);

  // From any thread.
  void measure(const Velocity& velocity, Strip strip);
  // Returns at once. The sums travel while the step goes on.
  void start(int signal);
  Measures finish();

 private:
  const Block& block_;
  const FlowSettings& flow_;
  const PlaneMeans& means_;
  PerLine<LineMeasures> lines_;
  Reduction reduction_;
};

}  // namespace millrace::inline stepping
