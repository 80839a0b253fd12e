// journal/convergence.md has the measurements behind the constants.
#include "analysis/statistics/series.hpp"

#include <algorithm>
#include <cmath>

namespace millrace::inline analysis {
namespace {

constexpr double kDriftInErrors = 4;
// Even a straight line stands out by less than that in five batches, and a curve by less again.
constexpr double kShareOfStraightLine = 0.7;

}  // namespace

double Series::mean(Range part, Range left_out) const {
  double sum = 0, weight = 0;
  for (Index n = part.begin; n < part.end; ++n) {
    if (left_out.contains(n)) continue;
    sum += weights[n] * values[n];
    weight += weights[n];
  }
  return sum / weight;
}

Index Series::end_of_transient(double scale, double gain) const {
  std::vector<double> variances;
  for (Index first = 0; first <= std::min(3 * size() / 4, size() - 2); ++first) {
    const double rest = mean({first, size()});
    double squares = 0, weight = 0;
    for (Index n = first; n < size(); ++n) {
      const double departure = std::max(std::abs(values[n] - rest), kSteady * scale);
      squares += weights[n] * departure * departure;
      weight += weights[n];
    }
    variances.push_back(squares / (weight * weight));
  }
  if (variances.empty()) return 0;
  const double good = gain * std::ranges::min(variances);
  return std::ranges::find_if(variances, [&](double variance) { return !(variance > good); }) -
         variances.begin();
}

bool Series::drifts(Range part, Index batches, double scale) const {
  double squares = 0;
  for (Index batch = 1; batch < batches; ++batch) {
    const double step = mean(part.part(batch, batches)) - mean(part.part(batch - 1, batches));
    squares += step * step;
  }
  const auto count = static_cast<double>(batches);
  const double error = std::sqrt(2 * squares / (count * (count - 1)));
  const double errors_of_line = count * std::sqrt(count / 8);
  const double limit = std::min(kDriftInErrors, kShareOfStraightLine * errors_of_line) * error;
  return std::abs(change(part)) > std::max(limit, kSteady * scale);
}

}  // namespace millrace::inline analysis
