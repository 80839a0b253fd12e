// How long a step may be.
#pragma once

#include "case/case.hpp"
#include "grid/peaks.hpp"

namespace millrace::inline cases {

inline constexpr double kDefaultCfl = 2.3;

class StepSize {
 public:
  explicit StepSize(const Case& settings);

  // No step of the job is longer. It depends on the case alone.
  double longest() const { return longest_; }

  // After a step of size `previous`, or 0 at the start, that left a flow with these peaks. Their
  // divergence is what a whole step without projections gathered, or 0.
  double choose(Peaks peaks, double previous) const;

  // True if no sound flow of this case comes near this |u|/dx + |v|/dy + |w|/dz.
  bool is_runaway(double speed) const;

 private:
  bool fixed_;
  double cfl_;
  double shear_cfl_;
  double viscous_rate_;  // 1 / the longest step that viscosity in x and z allows
  double longest_;
};

}  // namespace millrace::inline cases
