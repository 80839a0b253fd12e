#include "solver/stored_start.hpp"

#include <algorithm>

#include "analysis/converted.hpp"
#include "analysis/perturbed.hpp"
#include "analysis/regrid.hpp"
#include "case/scales.hpp"
#include "solver/whole_lines.hpp"

namespace millrace::inline solver {
namespace {

// A conversion goes by the speed that the parent's case expects, but a flow that has become laminar
// is far faster. A flow rate would take the excess off evenly, and leave backflow at the walls.
Conversion within_flow_rate(Conversion conversion, const FieldInfo& field, const Case& settings,
                            const Converted::Means& means) {
  constexpr double kMostExcess = 1.25;  // more than a turbulent flow misses its expected speed by
  const double wanted = through_flow(settings)[0];
  if (!settings.flow.bulk_velocity || settings.initial.scale ||
      norm(sliding_velocity(settings)) >= std::abs(wanted))
    return conversion;
  const auto [of_u, of_w] = conversion.mean_matrix[0];
  double bulk = 0;  // of the stored flow's part, past the walls
  for (Index j = 0; const InPlane& mean : means()) {
    const auto [u, w] = less({mean[0] + field.frame_velocity, mean[1]}, conversion.walls_before);
    bulk +=
        ((conversion.factor + of_u) * u + of_w * w) * field.grid.dy(j++) / height_of(field.grid);
  }
  const double excess = (bulk + conversion.through[0]) / wanted;
  const double share = (wanted - conversion.through[0]) / bulk;
  // No scaling helps a flow that runs the other way, so the parabola makes up the difference.
  if (bulk * wanted < 0 && excess < 1 / kMostExcess) conversion.through[0] = wanted - bulk;
  if (!(excess > kMostExcess && share > 0 && share < 1)) return conversion;
  const bool has_two_walls = field.grid.y_faces.back() > 0;
  for (const int n : {0, 1}) {
    if (has_two_walls)
      conversion.sliding[n] =
          share * conversion.sliding[n] + (1 - share) * sliding_velocity(settings)[n];
    conversion.uniform[n] += (1 - share) * conversion.factor * conversion.walls_before[n];
    for (double& entry : conversion.mean_matrix[n]) entry *= share;
  }
  conversion.factor *= share;
  if (!conversion.stokes_layers.empty()) conversion.stokes_layers.front().amplitude *= share;
  return conversion;
}

}  // namespace

void start_from_stored(Simulation& simulation, const Assignment& assignment, ArraySource& arrays,
                       Team& team) {
  const Manifest& start = *assignment.start;
  const Case& settings = assignment.settings;
  const FieldInfo& field = start.header.field;
  const auto is_stored = [&](const std::string& array) {
    return std::ranges::count(start.shards.front().pieces, array, &Piece::array) > 0;
  };
  const Converted::Means means = [&] {
    const Index ny = field.grid.ny();
    std::vector<InPlane> all(ny);
    arrays.read("plane_means", View::packed(all.front().data(), {{0, ny}, {0, 1}, {0, 2}}));
    return all;
  };
  Conversion conversion = assignment.conversion.value_or(Conversion{});
  if (assignment.conversion && is_stored("plane_means"))
    conversion = within_flow_rate(conversion, field, settings, means);
  Converted converted(arrays, field.grid, field.frame_velocity, conversion, means);

  // A job that an earlier release accepted has no conversion, and follows the bulk velocity alone.
  const FieldInfo from{.grid = field.grid,
                       .bulk_velocity = assignment.conversion ? 0 : field.bulk_velocity};
  const auto on_this_grid = regridded(from, converted, settings);
  WholeLines lines(*on_this_grid, start, settings.grid, team);
  Perturbed velocity(lines, field.grid, settings);
  simulation.start_from(
      velocity, [&](std::string_view name) { return is_stored(conversion.stored_name(name)); });
}

}  // namespace millrace::inline solver
