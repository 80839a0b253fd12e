// The sums and maxima of a sweep over the whole job. They travel while the pressure is solved for.
#pragma once

#include "case/step_size.hpp"
#include "messages/reduction.hpp"
#include "stepping/block.hpp"
#include "stepping/tile_sweep.hpp"

namespace millrace::inline stepping {

// Of a sweep's first velocity. They are volume means, in the walls' frame.
struct Measures {
  double bulk_velocity = 0;
  double wall_stress = 0;
  double turbulent_energy = 0;
  double kinetic_energy = 0;
  double dissipation = 0;
  double max_divergence = 0;
};

struct SweepTotals {
  Measures measures;
  // Of its last velocity.
  Peaks peaks;
  std::vector<Horizontal> means;  // of each plane
  std::vector<Horizontal> drift;  // the mean in each plane of its divergence times its velocity
  // Two numbers that rank 0 sends to all.
  int signal = 0;
  double corner_pressure = 0;
};

class Totals {
 public:
  Totals(const Block& block, const Case& settings);

  // Returns at once. Only rank 0's signal and pressure count.
  void start(const Sweep& sweep, const SweepTables& tables, int signal, double corner_pressure);
  // Valid until the next call.
  const SweepTotals& finish(const Sweep& sweep);

 private:
  void finish_measures(std::span<const Horizontal> means);
  void finish_planes();

  const Block& block_;
  const FlowSettings& flow_;
  const Walls walls_;
  std::vector<double> values_;
  std::vector<double> plane_values_;  // of this block, which threads fill
  Reduction reduction_;
  SweepTotals totals_;
};

// The doubles in each message.
Index totals_sent(Index ny);

}  // namespace millrace::inline stepping
