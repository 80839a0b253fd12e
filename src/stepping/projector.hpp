// Makes a velocity divergence-free, and gives it its flow rate.
#pragma once

#include "case/case.hpp"
#include "messages/reduction.hpp"
#include "pressure/pressure_solver.hpp"
#include "stepping/halo.hpp"
#include "stepping/plane_means.hpp"
#include "stepping/schedule.hpp"

namespace millrace::inline stepping {

struct Projection {
  // Its velocity has kFluxGhosts on entry, and kProjectedGhosts after. Its phi is overwritten, and
  // the constant that it adds to the pressure is the projector's choice.
  Correction correction;
  double band_factor = 0;  // of the stage's implicit solve
};

struct Projected {
  double added_u = 0;  // for the flow rate, away from the walls
  Peaks peaks;         // of the velocity as it came
};

// Plane means and the flow rate are summed before the solve, since a gradient changes neither, so
// those sums travel while it runs.
class Projector {
 public:
  Projector(const Block& block, const Band& band, const FlowSettings& flow);

  // Takes the divergence there. Call it for every strip, from any thread, and then `project`.
  void survey(const Projection& task, Strip strip);
  // Where the stages add up the momentum that is to be taken back.
  LineTotals* drift(Strip strip) { return drift_.at(strip); }
  // Renews `means`.
  Projected project(const Projection& task, PlaneMeans& means);

  // For a projected velocity, or a pressure, that comes from elsewhere.
  void fill_ghosts(const Velocity& velocity) const;
  void fill_ghosts(const View& pressure) const;

 private:
  void find_response(double band_factor);
  void start_sums(const PressureUpdate& pressure);
  Projected finish_sums(PlaneMeans& means);
  void correct(const Correction& correction, Tile tile) const;

  const Block& block_;
  const Band& band_;
  const FlowSettings& flow_;
  const Schedule schedule_;
  std::unique_ptr<PressureSolver> solver_;
  Halo velocity_halo_;
  Reduction over_row_, over_job_;
  PerLine<LineSurvey> surveys_;
  PerLine<LineTotals> drift_;
  std::vector<double> plane_sums_;
  std::vector<Elimination> rows_;
  std::vector<double> response_;  // of each plane to a uniform force, from 0 at a stiff wall to 1
  PlaneMeans shifts_;
  double pressure_shift_ = 0;
};

}  // namespace millrace::inline stepping
