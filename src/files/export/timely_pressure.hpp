// A save's arrays, with p brought to the velocity's time.
#pragma once

#include "grid/view.hpp"

namespace millrace::inline files {

class TimelyPressure : public SummingSource {
 public:
  // `weight` is the ObservedSummary's `p_weight`.
  TimelyPressure(ArraySource& stored, double weight) : stored_(stored), weight_(weight) {}

  WordSum read_summed(std::string_view name, const View& into) override;

 private:
  ArraySource& stored_;
  double weight_;
};

}  // namespace millrace::inline files
