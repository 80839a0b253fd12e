// The extremes through which a flow is expected to pass, if its drive changes in time.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// Of a steady flow that stands for one of them.
struct Extreme {
  double time = 0;                  // whose drive it has
  std::optional<double> flow_rate;  // which replaces that drive along x, if the flow lags or pulses
  double slowest = 0, fastest = 0;  // along x, of the walls and the bulk
  double stirring = 0;              // the size of its stirring_speed
  double speed = 0;                 // its usual_speed
  double friction = 0;
  double frame = 0;  // the automatic one
};

// There are a few dozen, however long the timetables are, and none if the drive is steady.
std::vector<Extreme> extremes_of(const Case& settings);

// Sets the members of Drives that follow from those.
void expect_extremes(const std::vector<Extreme>& extremes, Case& settings);

// The case with the steady drive of the fastest.
Case strongest_flow(const Case& settings);

}  // namespace millrace::inline cases
