// How fast a job has really been advancing, with its saves and stalls, for the time left that users
// see. Decisions need the present speed instead.
#pragma once

#include <optional>

#include "case/case.hpp"
#include "case/row.hpp"

namespace millrace::leader {

class Pace {
 public:
  // The job has taken `seconds` for the `steps` up to `row`.
  void add(double seconds, Index steps, const TimeSettings& end, const Row& row);
  // Nothing until it has watched for long enough.
  std::optional<double> seconds_left(const TimeSettings& end, const Row& row) const;

 private:
  // Sums that fade with age.
  double seconds_ = 0;
  double steps_ = 0;
  double time_ = 0;
};

}  // namespace millrace::leader
