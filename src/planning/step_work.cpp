#include "planning/step_work.hpp"

#include <map>

#include "case/expected_dt.hpp"

namespace millrace::inline planning {
namespace {

constexpr double kFieldBytes = 9 * 8;       // a cell: eight arrays, and the peak at the start
constexpr double kHaloHistoryBytes = 96;    // a cell of a face, for coding its halos
constexpr double kLinePadding = 16;         // cells
constexpr double kHaloValueBytes = 5.6;     // after lossless coding
constexpr double kHaloValueSeconds = 4e-9;  // to code and decode
constexpr double kStageSeconds = 4.8e-9;    // a point
constexpr double kProjectionSeconds = 4.6e-9;
constexpr double kBandSeconds = 11e-9;  // a point of the implicit band, in a step

struct SchemeCounts {
  double solves;
  double halo_planes;  // that cross a cut, in both directions together
  double halo_exchanges;
};

SchemeCounts counts_of(Scheme scheme) {
  return scheme == Scheme::rk3 ? SchemeCounts{3, 24, 6} : SchemeCounts{1, 18, 4};
}

// Roughly those that are too thin for explicit viscosity at the longest step that the job may take.
Index count_band_cells(const Case& settings) {
  // Of dy^2 over viscosity times the expected dt, which an adaptive step may exceed by a third.
  const double thinnest = settings.time.dt ? 2.7 : 3.6;
  const Grid& grid = settings.grid;
  const double limit = thinnest * settings.flow.viscosity * expected_calm_dt(settings);
  Index cells = 0;
  while (2 * cells < grid.ny() && grid.dy(cells) * grid.dy(cells) < limit) ++cells;
  return cells;
}

}  // namespace

StepModel::StepModel(const Case& settings, const Layout& layout)
    : grid_(settings.grid),
      rows_(layout.rows()),
      columns_(layout.columns()),
      scheme_(layout.scheme),
      solve_(settings.grid, layout, settings.solver.exchange),
      band_cells_(count_band_cells(settings)) {}

Work StepModel::of(Range heights, Index width) const {
  const SchemeCounts scheme = counts_of(scheme_);
  const Index ny = grid_.ny();
  const double nx = grid_.nx, n = heights.size(), m = width;
  const double y_faces = (heights.begin > 0 ? 1 : 0) + (heights.end < ny ? 1 : 0);
  const double z_faces = columns_ > 1 ? 2 : 0;
  const double halo_values = scheme.halo_planes / 2 * nx * (y_faces * m + z_faces * n);
  const double in_band =
      std::max<Index>(std::min(heights.end, band_cells_) - heights.begin, 0) +
      std::max<Index>(heights.end - std::max(heights.begin, ny - band_cells_), 0);
  const Work solve = solve_.of(heights, width);
  return {
      .arithmetic_seconds = nx * n * m * (3 * kStageSeconds + scheme.solves * kProjectionSeconds) +
                            nx * in_band * m * kBandSeconds + halo_values * kHaloValueSeconds +
                            scheme.solves * solve.arithmetic_seconds,
      .bytes = halo_values * kHaloValueBytes + scheme.solves * solve.bytes,
      .messages = scheme.halo_exchanges * (y_faces + z_faces + y_faces * z_faces) +
                  scheme.solves * solve.messages,
      .exchanges =
          (rows_ * columns_ > 1 ? scheme.halo_exchanges : 0) + scheme.solves * solve.exchanges,
      .memory_bytes = kFieldBytes * (nx + kLinePadding) * (n + 2) * (m + 2) +
                      kHaloHistoryBytes * nx * (y_faces * m + z_faces * n) + solve.memory_bytes};
}

std::vector<Work> StepModel::of(const Layout& layout) const {
  std::vector<Work> all;
  all.reserve(layout.ranks());
  for (Index row = 0; row < layout.rows(); ++row) {
    std::map<Index, Work> by_width;  // a row has few different ones
    for (Index column = 0; column < layout.columns(); ++column) {
      const auto [entry, is_new] = by_width.try_emplace(layout.z_range(column).size());
      if (is_new) entry->second = of(layout.y_range(row), entry->first);
      all.push_back(entry->second);
    }
  }
  return all;
}

}  // namespace millrace::inline planning
