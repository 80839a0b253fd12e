// The report's figures of one local average.
#pragma once

#include "analysis/statistics/local_average.hpp"
#include "base/json_fwd.hpp"

namespace millrace::inline files {

// It picks what it will draw out of the parts, as they go by.
class AverageFigures {
 public:
  AverageFigures(const Case& settings, const LocalAverage& average, Index number);

  void take(const LocalPart& part);
  void add_to(Json& figures) const;

 private:
  void add_picture(Json& figures) const;
  void add_profiles(Json& figures) const;

  const Case& settings_;
  const LocalAverage& average_;
  const AverageSettings& wanted_ = average_.shape().wanted;
  std::string title_;
  // If it keeps x or z: the cell of each of a picture's pixels, and the mean u there.
  std::vector<std::array<Index, 3>> cells_;  // j, k and i, row by row from the top
  std::vector<double> pixels_;
  Index columns_ = 0;
  // Or else each quantity, by phase and then by height.
  std::vector<LocalPart::Numbers> profiles_;
};

}  // namespace millrace::inline files
