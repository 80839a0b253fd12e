#include "files/import/lost_parts.hpp"

#include <cmath>

#include "base/error.hpp"

namespace millrace::inline files {
namespace {

// Of the field's speed. Rounding to five digits leaves less.
constexpr double kNegligible = 1e-4;

}  // namespace

FlowThroughWall flow_through_wall(const Grid& grid, ArraySource& velocity, Index j) {
  std::vector<double> values(grid.nz * grid.nx);
  velocity.read("v", View::packed(values.data(), {{j, j + 1}, {0, grid.nz}, {0, grid.nx}}));
  const auto count = static_cast<double>(values.size());
  double mean = 0, variance = 0;
  for (Index n = 0; const double value : values) {
    if (!std::isfinite(value))
      fail("v[{}, {}, {}] is {}, but a start field must be finite", j, n / grid.nx, n % grid.nx,
           value);
    mean += value / count;
    ++n;
  }
  for (const double value : values) variance += (value - mean) * (value - mean) / count;
  return {mean, std::sqrt(variance)};
}

void require_no_blowing(FlowThroughWall wall, double speed) {
  constexpr double kMeanOverNoise = 3;  // uniform noise from 0 to 1 has 1.7
  if (std::abs(wall.mean) > std::max(kMeanOverNoise * wall.rms, kNegligible * speed))
    fail(
        "v has a mean of {:.3g} on a wall, and no mean flow passes through this case's walls. To "
        "start without that blowing or suction, subtract each plane's mean from v",
        wall.mean);
}

std::vector<std::string> lost_parts(const Survey& survey, double through_walls,
                                    const Case& settings) {
  const double scale = settings.initial.scale.value_or(1);
  const double negligible = kNegligible * survey.rms_speed;
  std::vector<std::string> sentences;
  if (through_walls > negligible)
    sentences.push_back(
        fmt::format("Its v on the walls, of {:.2g} in the root mean square, is set to 0",
                    scale * through_walls));
  if (survey.projection_change > negligible)
    sentences.push_back(fmt::format(
        "Its divergence and any mean of v are removed, which changes it by about {:.2g} in the "
        "root mean square",
        scale * survey.projection_change));
  const auto& rate = settings.flow.bulk_velocity;
  if (rate && std::abs(survey.bulk_velocity - *rate / scale) > 10 * negligible)
    sentences.push_back(fmt::format("{:.3g} is added to u, to meet the flow rate",
                                    *rate - scale * survey.bulk_velocity));
  return sentences;
}

}  // namespace millrace::inline files
