#include "stepping/stage_weights.hpp"

#include "case/step_size.hpp"
#include "physics/forces.hpp"

namespace millrace::inline stepping {

StageWeights::StageWeights(const Grid& grid, const Band& band)
    : momentum(grid.ny()),
      implicit(grid.ny()),
      fastest_explicit_v(grid.ny()),
      grid_(grid),
      viscosity_(band.viscosity()),
      band_(band) {}

void StageWeights::prepare(const StageTask& given, std::span<const Horizontal> means) {
  task = given;
  const double step = task.stage.rate * task.dt;
  for (Index j = 0; j < grid_.ny(); ++j) {
    const Spacing s(grid_, j);
    const double dy_below = grid_.dy(std::max<Index>(j - 1, 0));
    momentum[j] = {.carry = task.stage.carry,
                   .viscous_x = step * viscosity_ * s.per_dx * s.per_dx,
                   .viscous_z = step * viscosity_ * s.per_dz * s.per_dz,
                   .advect_x = step * s.per_dx / 4,
                   .advect_z = step * s.per_dz / 4,
                   .centre = weigh_in_y(kU, j),
                   // On the wall v is zero, and so are its neighbours in x and z.
                   .face = j > 0 ? weigh_in_y(kV, j) : MomentumWeights::InY{},
                   .share_below = dy_below * s.per_gap,
                   .share_above = grid_.dy(j) * s.per_gap,
                   .gradient = {step * s.per_dx, j > 0 ? step * s.per_gap : 0, step * s.per_dz},
                   .force = step * task.force,
                   .mean_flow = task.divergent ? -2 * kMeanFlowShare * means[j].u : 0};
    for (int c = 0; c < kComponents; ++c) implicit[j][c] = weigh_implicit(c, j);
    fastest_explicit_v[j] = kExplicitCflInY * std::min(dy_below, grid_.dy(j)) / task.dt;
  }
}

// In the band, `now` has what the implicit weights leave of the stage's rate.
MomentumWeights::InY StageWeights::weigh_in_y(int component, Index j) const {
  const auto [on_older, on_next] = task.stage.viscous;
  const double step = task.stage.rate * task.dt;
  const Links all = links_in_y(grid_, component, j);
  const Links band = band_.implicit_links(component, j);
  return {
      .advect = step / (4 * (component == kV ? grid_.gap(j) : grid_.dy(j))),
      .viscous_below = step * viscosity_ * all.below - (on_older + on_next) * task.dt * band.below,
      .viscous_above = step * viscosity_ * all.above - (on_older + on_next) * task.dt * band.above,
      .older_below = on_older * task.dt * band.below,
      .older_above = on_older * task.dt * band.above};
}

ImplicitRow StageWeights::weigh_implicit(int component, Index j) const {
  if (component == kV && j == 0) return {};
  const double step = task.stage.viscous.next * task.dt;
  const Links link = band_.implicit_links(component, j);
  ImplicitRow row{
      {step * link.below, step * link.above, 1 + step * band_.link_to_walls(component, j)}};
  eliminate(row.band, j > 0 ? implicit[j - 1][component].band.back : 0);

  const bool on_face = component == kV;
  const double height = on_face ? grid_.gap(j) : grid_.dy(j);
  row.limit_below = kExplicitCflInY * (on_face ? grid_.dy(j - 1) : grid_.gap(j)) / task.dt;
  row.limit_above = kExplicitCflInY * (on_face ? grid_.dy(j) : grid_.gap(j + 1)) / task.dt;
  row.on_next = task.stage.advective.next * task.dt / (2 * height);
  row.on_older = task.stage.advective.older * task.dt / (2 * height);
  return row;
}

std::vector<ForceWeights> force_weights(const Case& settings) {
  if (!has_forces(settings)) return {};
  const Grid& grid = settings.grid;
  std::vector<ForceWeights> planes;
  for (Index j = 0; j < grid.ny(); ++j) {
    ForceWeights weights{.uniform = uniform_force(settings),
                         .canopy_velocity = canopy_velocity(settings),
                         .share_below = 1 - grid.dy(j) / (2 * grid.gap(j)),
                         .on_wall = j == 0};
    for (int c = 0; c < kComponents; ++c) {
      weights.twice_rotation[c] = 2 * settings.flow.rotation[c];
      weights.drag[c] = canopy_drag(settings, c, j);
    }
    planes.push_back(weights);
  }
  return planes;
}

std::vector<BandRow> relaxation_rows(const Case& settings, bool along_lines) {
  std::vector<BandRow> rows(settings.grid.ny());
  for (Index j = 0; j < settings.grid.ny(); ++j) {
    const auto [rest, below, above] = relaxation_row(settings, j, along_lines);
    rows[j] = {below, above, rest};
    eliminate(rows[j], j > 0 ? rows[j - 1].back : 0);
  }
  return rows;
}

}  // namespace millrace::inline stepping
