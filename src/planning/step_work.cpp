#include "planning/step_work.hpp"

#include "planning/pressure_work.hpp"

namespace millrace {
namespace {

constexpr double kFieldBytes = 8 * 8;       // a cell, in eight arrays
constexpr double kLinePadding = 16;         // cells
constexpr double kHaloValueBytes = 6.15;    // after lossless coding
constexpr double kHaloValueSeconds = 2e-9;  // to code and decode
constexpr double kStageSeconds = 6.5e-9;    // a point
constexpr double kProjectionSeconds = 6e-9;

struct SchemeCounts {
  double solves;
  double halo_planes;  // that cross a cut, in both directions together
  double halo_exchanges;
};

SchemeCounts counts_of(Scheme scheme) {
  return scheme == Scheme::rk3 ? SchemeCounts{3, 24, 6} : SchemeCounts{1, 20, 4};
}

}  // namespace

std::vector<Work> step_work(const Case& settings, const Layout& layout) {
  const SchemeCounts scheme = counts_of(layout.scheme);
  std::vector<Work> all = pressure_work(settings.grid, layout, settings.solver.exchange);
  for (Rank rank; rank.value < layout.ranks(); ++rank) {
    const Box block = layout.block(rank, settings.grid.nx);
    const double nx = block.x.size(), n = block.y.size(), m = block.z.size();
    const Index row = layout.row_of(rank);
    const double y_faces = (row > 0 ? 1 : 0) + (row + 1 < layout.rows() ? 1 : 0);
    const double z_faces = layout.columns() > 1 ? 2 : 0;
    const double halo_values = scheme.halo_planes / 2 * nx * (y_faces * m + z_faces * n);

    const Work solve = all[rank.value];
    all[rank.value] = {
        .arithmetic_seconds =
            nx * n * m * (3 * kStageSeconds + scheme.solves * kProjectionSeconds) +
            halo_values * kHaloValueSeconds + scheme.solves * solve.arithmetic_seconds,
        .bytes = halo_values * kHaloValueBytes + scheme.solves * solve.bytes,
        .messages = scheme.halo_exchanges * (y_faces + z_faces) + scheme.solves * solve.messages,
        .exchanges =
            (layout.ranks() > 1 ? scheme.halo_exchanges : 0) + scheme.solves * solve.exchanges,
        .memory_bytes = kFieldBytes * (nx + kLinePadding) * (n + 2) * (m + 2) + solve.memory_bytes};
  }
  return all;
}

}  // namespace millrace
