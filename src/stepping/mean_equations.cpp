#include "stepping/mean_equations.hpp"

#include "physics/forces.hpp"

namespace millrace::inline stepping {
namespace {

std::vector<ForceWeights> force_weights(const Case& settings) {
  if (!has_forces(settings)) return {};
  const Grid& grid = settings.grid;
  const auto canopy = canopy_velocity(settings);
  std::vector<ForceWeights> planes;
  for (Index j = 0; j < grid.ny(); ++j) {
    ForceWeights weights{.uniform = uniform_force(settings),
                         .canopy_velocity = {canopy[kU], canopy[kW]},
                         .share_below = 1 - grid.dy(j) / (2 * grid.gap(j)),
                         .on_wall = j == 0};
    for (int c = 0; c < kComponents; ++c) {
      weights.twice_rotation[c] = 2 * settings.flow.rotation[c];
      weights.drag[c] = canopy_drag(settings, c, j);
      weights.sponge[c] = sponge_rate(settings, c == kV ? grid.y_faces[j] : grid.y(j));
    }
    planes.push_back(weights);
  }
  return planes;
}

double exchange(Sides weights, const MeanProfile& mean, Index j) {
  return weights.behind * (mean[j - 1] - mean[j]) + weights.ahead * (mean[j + 1] - mean[j]);
}

}  // namespace

MeanEquations::MeanEquations(const Case& settings)
    : walls(walls_of(settings)),
      forces(force_weights(settings)),
      settings_(settings),
      wave_(settings, {0, 1}) {}

Ghost MeanEquations::ghost_of(const Wall& wall, Index field, double time) {
  if (field >= kComponents) return scalar_ghost(settings_, field - kComponents, wall, time);
  Ghost ghost = wall.ghosts[field];
  if (field == kW && wave_.is_uniform() && !wall.slips()) {
    wave_.set_time(time);
    ghost.offset += 2 * wave_.at(0);
  }
  return ghost;
}

// The unknown is the change, so that a steady mean stays as it is to the last bit or two.
void MeanEquations::advance(const StageWeights& weights, Index field, const MeanFlow& older,
                            const MeanFlow& now, MeanFlow& next) {
  const StageTask& task = weights.task;
  const MeanProfile &before = older[field], &mean = now[field];
  MeanProfile& change = next[field];
  const Index ny = settings_.grid.ny();
  const std::array ghosts{ghost_of(walls[0], field, task.end_time),
                          ghost_of(walls[1], field, task.end_time)};
  for (std::size_t side = 0; side < walls.size(); ++side)
    change[walls[side].beyond] =
        ghosts[side].of(mean[walls[side].inside]) - mean[walls[side].beyond];

  for (Index j = 0; j < ny; ++j) {
    const MomentumWeights::AtHeight& w = weights.momentum[j].centre;
    const BandRow& band = weights.implicit[j][kU].band;
    double force = field == kW ? 0 : task.force;
    if (field < kComponents && !forces.empty())
      force += forces[j].on_mean(static_cast<int>(field), now.around(j));
    const Sides all{w.linear[kV].behind + band.lower, w.linear[kV].ahead + band.upper};
    const double r = task.stage.carry * (mean[j] - before[j]) + exchange(all, mean, j) +
                     exchange(w.older, before, j) + task.stage.rate * task.dt * force;
    change[j] = band.pivot * (r + band.lower * change[j - 1]);
  }
  for (Index j = ny - 1; j >= 0; --j)
    change[j] += weights.implicit[j][kU].band.back * change[j + 1];

  MeanProfile& result = change;
  for (Index j = 0; j < ny; ++j) result[j] += mean[j];
  for (std::size_t side = 0; side < walls.size(); ++side)
    result[walls[side].beyond] = ghosts[side].of(result[walls[side].inside]);
}

void MeanEquations::fill_ghosts(MeanFlow& means, double time) {
  for (const Wall& wall : walls)
    for (Index field = 0; field < means.fields(); ++field)
      means[field][wall.beyond] = ghost_of(wall, field, time).of(means[field][wall.inside]);
}

void MeanEquations::find_hydrostatic(const MeanFlow& means, MeanProfile& pressure) const {
  for (Index j = 1; j < std::ssize(forces); ++j) {
    double force = forces[j].on_mean(kV, means.around(j));
    for (Index field = kComponents; field < means.fields(); ++field)
      force += settings_.scalars[field - kComponents].buoyancy *
               (means[field][j - 1] + means[field][j]) / 2;
    pressure[j] = pressure[j - 1] + force * settings_.grid.gap(j);
  }
  pressure[settings_.grid.ny()] = pressure[settings_.grid.ny() - 1];
}

}  // namespace millrace::inline stepping
