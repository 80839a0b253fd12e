// How long a step may be.
#pragma once

#include "job/case.hpp"

namespace millrace {

inline constexpr double kDefaultCfl = 2.3;

// The largest values over the channel, in the computing frame.
struct Speeds {
  double cell = 0;  // |u|/dx + |v|/dy + |w|/dz
  double mean = 0;  // |mean u|/dx, of the planes that `is_undamped`
};

class StepSize {
 public:
  explicit StepSize(const Case& settings);

  // No step of the job is longer. It depends on the case alone.
  double longest() const { return longest_; }

  // The size for a flow with these speeds, after a step of size `previous`, or 0 at the start.
  double choose(Speeds speeds, double previous) const;

  // False so near a wall that viscosity damps whatever the mean flow could amplify.
  bool is_undamped(double y) const;

  // True if no sound flow of this case comes near these speeds.
  bool is_runaway(Speeds speeds) const;

 private:
  bool fixed_;
  double cfl_;
  double viscosity_;
  double viscous_rate_;  // 1 / the longest step that viscosity in x and z allows
  double longest_;
};

}  // namespace millrace
