// Splits each phase of a rank's steps into working and waiting for messages.
#pragma once

#include <vector>

#include "cluster/protocol/phase_times.hpp"
#include "messages/team.hpp"

namespace millrace::inline solver {

class PhaseMeter {
 public:
  explicit PhaseMeter(Team& team);
  PhaseMeter(const PhaseMeter&) = delete;
  PhaseMeter& operator=(const PhaseMeter&) = delete;
  ~PhaseMeter() { team_.mesh.after_waits({}); }

  // Since it was made, or last reset. Phases that took no time are left out.
  std::vector<PhaseTime> per_step(double steps) const;
  void reset();

 private:
  Team& team_;
  std::vector<double> waits_;  // in the order of Profile::totals
};

}  // namespace millrace::inline solver
