// Times a rank's steps, so that the leader can tell which machine holds a job back.
#pragma once

#include <vector>

#include "cluster/protocol/attempt.hpp"
#include "solver/phase_meter.hpp"

namespace millrace::inline solver {

class StepMeter {
 public:
  explicit StepMeter(Team& team);

  // Whatever happens between steps, such as a save, is counted only as a phase.
  void begin_step();
  void end_step();

  // Gives the figures of the last full window, or of the steps so far.
  void report(SolverStatus& status);

 private:
  struct Window {
    Index steps = 0;
    double seconds = 0;
    double waiting = 0;
    double idle_work = 0;  // among that
  };

  Mesh& mesh_;
  PhaseMeter phases_;
  std::optional<double> idle_before_;  // the window
  double began_ = 0;
  double waiting_before_ = 0;
  double idle_work_before_ = 0;
  Window window_;
  std::vector<double> durations_;  // of the window's first steps
  bool had_full_window_ = false;
};

}  // namespace millrace::inline solver
