#include "analysis/statistics/spectra.hpp"

#include <set>

#include "case/terms/wall_drags.hpp"

namespace millrace::inline analysis {
namespace {

Index end_of_band(Index first) {
  constexpr Index kModesPerWidth = 16;
  return first + std::max<Index>(first / kModesPerWidth, 1);
}

}  // namespace

std::vector<Index> spectra_planes(const Case& settings) {
  std::vector<double> heights = settings.statistics.spectra_y;
  if (heights.empty()) {
    heights = {0};
    const FlowSettings& flow = settings.flow;
    for (const double y_plus : {15, 100})
      if (y_plus * flow.viscosity < 0.6 * flow.expected_friction_velocity)
        heights.push_back(y_plus * flow.viscosity / flow.expected_friction_velocity - 1 +
                          terms::wall_survey_of(settings).level);
  }
  std::set<Index> planes;
  for (const double y : heights) planes.insert(cell_at_height(settings.grid, y));
  return {planes.begin(), planes.end()};
}

std::vector<Range> bands_of(Index cells) {
  std::vector<Range> bands;
  for (Index k = 0; k < modes_of(cells); k = bands.back().end)
    bands.push_back({k, std::min(end_of_band(k), modes_of(cells))});
  return bands;
}

Index count_bands(Index cells) {
  Index count = 0;
  for (Index k = 0; k < modes_of(cells); k = end_of_band(k)) ++count;
  return count;
}

}  // namespace millrace::inline analysis
