#include "planning/step_work.hpp"

namespace millrace {
namespace {

constexpr double kValueBytes = 8;
constexpr double kStageSeconds = 5e-9;  // a point
constexpr double kProjectionSeconds = 8e-9;
constexpr double kFieldArrays = 8;

// Every member of a group of `members` sends its share of `values` to each other one.
void add_all_to_all(StepWork& work, double times, double members, double values) {
  if (members == 1) return;
  work.bytes += times * kValueBytes * values * (members - 1) / members;
  work.messages += times * (members - 1);
  work.exchanges += times;
}

}  // namespace

StepWork step_work(const Case& settings, const Layout& layout, Rank rank) {
  const Box block = layout.block(rank, settings.grid.nx);
  const double nx = block.x.size(), n = block.y.size(), m = block.z.size();
  const double rows = layout.rows(), columns = layout.columns(), points = nx * n * m;
  const Index row = layout.row_of(rank);
  const double y_faces = (row > 0 ? 1 : 0) + (row + 1 < layout.rows() ? 1 : 0);
  const double z_faces = columns > 1 ? 2 : 0;
  const double solves = layout.scheme == Scheme::rk3 ? 3 : 1;

  StepWork work;
  work.arithmetic_seconds = points * (3 * kStageSeconds + solves * kProjectionSeconds);
  work.bytes = (9 + solves) * kValueBytes * nx * (y_faces * m + z_faces * n);
  work.messages = (3 + solves) * (y_faces + z_faces);
  work.exchanges = layout.ranks() > 1 ? 3 + 2 * solves : 0;

  add_all_to_all(work, 2 * solves, columns, points);
  const bool whole_lines = layout.pressure == PressureMethod::transpose4;
  add_all_to_all(work, 2 * solves, rows, whole_lines ? points : 2 * nx * m);
  const double solver_arrays = layout.ranks() > 1 ? 4 : 1;
  work.memory_bytes = kValueBytes * (kFieldArrays + solver_arrays) * (nx + 8) * (n + 2) * (m + 2);
  return work;
}

}  // namespace millrace
