// A sweep through some stages, and the projection that ends it.
#pragma once

#include <deque>

#include "pressure/pressure_solver.hpp"
#include "stepping/halo.hpp"
#include "stepping/totals.hpp"

namespace millrace::inline stepping {

// What follows the stages of a sweep. With phi from div(next) = step (W d2/dx2 + d2/dy2 + W d2/dz2)
// phi,
//
//   next -= step (W dphi/dx, dphi/dy, W dphi/dz),      p_before = guess + phi - b h L phi,
//
// where L is the viscosity of the band, and b its weight on the last stage's result. The band damps
// the velocity's response to an error in the pressure, so phi alone would correct too little of it.
//
// Then each plane of u and w is shifted, by a multiple of W, to restore momentum and the flow rate.
struct Projection {
  Velocity next;
  double step = 0;
  View p_before;
  PressureGuess guess;
};

// Every rank makes the same calls.
class Stepper {
 public:
  // `depth` is the most stages in a sweep.
  Stepper(const Block& block, const Case& settings, const Band& band, Index depth);

  // Sweeps into projection.next and solves for phi, and changes nothing else. So a step that has
  // gone wrong can be dropped. `dt` is the size of the whole step.
  const SweepTotals& predict(Sweep sweep, const Projection& projection, double dt, int signal);
  // Completes the last prediction, ghosts included. Returns the force that the flow rate needed.
  double correct(std::span<Horizontal> new_means);

  Measures measure(const Velocity& velocity, std::span<const Horizontal> means);

  void fill_ghosts(const Velocity& velocity, const View& pressure);

 private:
  void run(const Sweep& sweep);
  double find_shifts(std::span<Horizontal> new_means);
  void mirror_at_walls(const Velocity& velocity) const;

  const Block& block_;
  const FlowSettings& flow_;
  const Band& band_;
  const Tiling tiling_;
  SweepTables tables_;
  std::deque<TileSweep> sweeps_;  // for each thread
  std::unique_ptr<PressureSolver> solver_;
  Totals totals_;
  Halo halo_;

  // Of the last prediction.
  Correction correction_;
  const SweepTotals* predicted_ = nullptr;
  double drift_time_ = 0;
  double implicit_time_ = 0;
  std::vector<Horizontal> shifts_;
};

}  // namespace millrace::inline stepping
