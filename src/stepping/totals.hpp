// The sums and maxima of a sweep over the whole job. They travel while the pressure is solved for.
#pragma once

#include "case/step_size.hpp"
#include "messages/reduction.hpp"
#include "stepping/block.hpp"
#include "stepping/sweep_tables.hpp"

namespace millrace::inline stepping {

struct ScalarMeasures {
  double mean = 0;
  std::array<double, 2> fluxes{};  // into the fluid, through each wall
};

// Of a sweep's first velocity. They are volume means, in the walls' frame.
struct Measures {
  double bulk_velocity = 0;
  double wall_stress = 0;
  double turbulent_energy = 0;
  // The means have nearly all of it, and a double would round away much of a step's error.
  long double kinetic_energy = 0;
  double dissipation = 0;
  double max_divergence = 0;
  bool has_max_divergence = false;  // whether this rank has a cell with that much
  double energy_of_v = 0;
  double max_gradient = 0;             // the norm of the velocity's, in any cell
  double eddy_gradient = 0;            // the rms of that of its fluctuations
  CellWork work;                       // the pulls are for each unit of area
  std::array<Horizontal, 2> stresses;  // of the fluid on each wall, with its pull
  std::array<ScalarMeasures, kMostScalars> scalars;
};

// Means over a plane, of a sweep's last scalar.
struct ScalarPlane {
  double gathered = 0;  // the fluctuation
  double mean = 0;      // the whole
  double variance = 0;
  ScalarDrift drift;
  // These have more digits than a difference of means.
  double from_origin = 0;  // the mean, less the sweep's origin
  double rise = 0;         // from the plane below; 0 in the first
};

// The stages do not keep a rising scalar quite uniform. Its departures may not set the step while
// they are under this part of a step's free_rise, since they hold far too much round-off.
inline constexpr double kFaintOfRise = 0.01;

struct SweepTotals {
  Measures measures;
  // Of its last velocity.
  Peaks peaks;
  std::vector<Horizontal> gathered;  // the mean in each plane of its fluctuation
  std::vector<Horizontal> drift;     // the mean in each plane of its divergence times its velocity
  std::vector<std::vector<ScalarPlane>> scalars;
  // Two numbers that rank 0 sends to all.
  int signal = 0;
  double corner_pressure = 0;
};

class Totals {
 public:
  Totals(const Block& block, const Case& settings);

  // Returns at once. Only rank 0's signal and pressure count. Throws WrongBits if the last totals
  // have changed, which may have waited for the whole sweep of another flow.
  void start(const SweepTables& tables, int signal, double corner_pressure);
  // Valid until the next call.
  const SweepTotals& finish(const SweepTables& tables);

 private:
  void finish_measures(const SweepTables& tables);
  void measure_walls(const SweepTables& tables, Measures& measures);
  void finish_planes(const SweepTables& tables);
  double worst_scalar_error(double time, double dt, Index counted) const;
  std::uint64_t digest() const;
  double* job() { return &values_[plane_sums_ * block_.grid.ny()]; }

  const Block& block_;
  const Case& settings_;
  const FlowSettings& flow_;
  const bool pulls_wall_;
  const bool takes_magnitude_;
  const Index plane_sums_;
  std::vector<double> values_;
  std::vector<double> plane_values_;  // of this block, which threads fill
  Reduction reduction_;
  SweepTotals totals_;
  std::uint64_t finished_ = 0;  // their digest
  double own_divergence_ = 0;   // the largest in this block, of the sweep's first velocity
  double stirring_ = 0;         // the most that fluctuations add to a plane's broad speed
};

// The doubles in each message.
Index totals_sent(const Case& settings);

}  // namespace millrace::inline stepping
