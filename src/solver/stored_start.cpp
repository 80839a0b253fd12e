#include "solver/stored_start.hpp"

#include <algorithm>

#include "analysis/converted.hpp"
#include "analysis/perturbed.hpp"
#include "analysis/regrid.hpp"
#include "base/error.hpp"
#include "case/scales.hpp"
#include "case/unused_start.hpp"
#include "messages/reduction.hpp"
#include "solver/whole_lines.hpp"
#include "stepping/prefixed.hpp"

namespace millrace::inline solver {
namespace {

// What the stored flow adds to the converted one's bulk velocity, past the walls.
double converted_bulk(const Conversion& conversion, const FieldInfo& field,
                      const std::vector<InPlane>& means) {
  const auto [of_u, of_w] = conversion.mean_matrix[0];
  double bulk = 0;
  for (Index j = 0; const InPlane& mean : means) {
    const auto [u, w] = less({mean[0] + field.frame_velocity, mean[1]}, conversion.walls_before);
    bulk +=
        ((conversion.factor + of_u) * u + of_w * w) * field.grid.dy(j++) / height_of(field.grid);
  }
  return bulk;
}

// They lie in one shard, whose worker could not serve thousands of ranks at once.
std::vector<InPlane> shared_means(ArraySource& arrays, Index ny, Team& team) {
  std::vector<InPlane> means(ny, {-INFINITY, -INFINITY});
  const std::span values(means.front().data(), 2 * ny);
  Reduction largest(team, Reduction::Over::job, Reduction::To::all, 0, 2 * ny);
  if (team.rank() == Rank(0))
    arrays.read("plane_means", View::packed(values.data(), {{0, ny}, {0, 1}, {0, 2}}));
  largest.start(values);
  largest.finish(values);
  return means;
}

void give_stored(const Simulation::TakeField& take, std::string_view prefix,
                 const Assignment& assignment, ArraySource& all, Team& team) {
  const Manifest& start = *assignment.start;
  const Case& settings = assignment.settings;
  const FieldInfo& field = start.header.field;
  const auto has = [&](const std::string& array) {
    return std::ranges::count(start.shards.front().pieces, array, &Piece::array) > 0;
  };
  const bool borrows = !has(std::string(prefix) + "u");
  Prefixed arrays(all, borrows ? "" : prefix);
  const auto is_stored = [&](const std::string& array) { return has(arrays.whole_name(array)); };
  Conversion conversion = assignment.conversion.value_or(Conversion{});
  const std::vector<InPlane> means = assignment.conversion && is_stored("plane_means")
                                         ? shared_means(arrays, field.grid.ny(), team)
                                         : std::vector<InPlane>();
  if (!means.empty() && is_held_to_flow_rate(settings))
    conversion = within_flow_rate_if_bent(conversion, converted_bulk(conversion, field, means),
                                          field.grid, settings);
  Converted converted(arrays, field.grid, settings.grid, field.frame_velocity, conversion, [&] {
    if (means.empty()) fail("{} has no plane_means", start.id.text());
    return std::vector(means);
  });

  // A job that an earlier release accepted has no conversion, and follows the bulk velocity alone.
  const FieldInfo from{.grid = converted.grid(),
                       .bulk_velocity = assignment.conversion ? 0 : field.bulk_velocity};
  const auto on_this_grid = regridded(from, converted, settings);
  WholeLines lines(*on_this_grid, start, settings.grid, team);
  Perturbed velocity(lines, converted.grid(), settings);
  take(velocity, [&](std::string_view name) {
    const auto is_its_plume = [&](const ScalarSettings& scalar) {
      return scalar.array_name() == name && is_plume(scalar, settings);
    };
    return is_stored(conversion.stored_name(name)) &&
           !(borrows && std::ranges::any_of(settings.scalars, is_its_plume));
  });
}

}  // namespace

void start_from_stored(Simulation& simulation, const Assignment& assignment, ArraySource& arrays,
                       Team& team) {
  simulation.start_from([&](const Simulation::TakeField& take, std::string_view prefix) {
    give_stored(take, prefix, assignment, arrays, team);
  });
}

}  // namespace millrace::inline solver
