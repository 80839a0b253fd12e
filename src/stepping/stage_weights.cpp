#include "stepping/stage_weights.hpp"

namespace millrace::inline stepping {
namespace {

// The stages' divergence is carried along by the mean flow, and so turns against the extrapolated
// pressure. Adding this much of mean u div / 2 to u slows it. Laminar flows are then stable up to a
// CFL number of 1.49 in any frame.
constexpr double kMeanFlowShare = 0.75;

}  // namespace

MomentumForm StageTask::form() const {
  if (!stage.has_older()) return MomentumForm::first;
  if (!divergent) return MomentumForm::later;
  return stage.relaxation != 0 ? MomentumForm::relaxing : MomentumForm::drifting;
}

StageWeights::StageWeights(const Block& block, const Band& band, const FlowSettings& flow)
    : block_(block), band_(band), flow_(flow), planes_(block.box.y.size()) {
  for (auto& rows : rows_) rows.resize(block.grid.ny());
}

void StageWeights::prepare(const StageTask& task, const PlaneMeans& means) {
  task_ = task;
  const Range y = block_.box.y;
  for (int c = 0; c < kComponents; ++c) band_.factorise(c, task.band_factor(), y, rows_[c]);
  PlaneTerm share{y.begin};
  share.weights.fill(y.begin > 0 && band_.joins(y.begin) ? 1 : 0);
  for (Index j = y.begin; j < y.end; ++j, ++share.j) {
    Plane& plane = planes_[j - y.begin];
    plane.momentum = weigh(j);
    weigh_divergence(j, means.at(j).u, plane.momentum);
    const bool counts = j > y.begin && std::max(share.weights[kU], share.weights[kV]) > kNegligible;
    plane.share = counts ? std::optional(share) : std::nullopt;
    plane.above.j = j + 1;
    for (int c = 0; c < kComponents; ++c) {
      plane.older_below[c] = older_below(c, j);
      plane.above.weights[c] = rows_[c][j].back();
      share.weights[c] *= rows_[c][j].back();
    }
  }
}

MomentumWeights StageWeights::weigh(Index j) const {
  const Grid& grid = block_.grid;
  const double step = task_.stage.rate * task_.dt;
  const Spacing s = block_.spacing(j);
  MomentumWeights w;
  w.viscous_x = step * flow_.viscosity * s.per_dx * s.per_dx;
  w.viscous_z = step * flow_.viscosity * s.per_dz * s.per_dz;
  w.carry_x = step * s.per_dx / 4;
  w.carry_z = step * s.per_dz / 4;
  w.centre = weigh_height(kU, j, 2 * (w.viscous_x + w.viscous_z));
  // On the wall v is zero, and so are its neighbours in x and z.
  if (j > 0) w.face = weigh_height(kV, j, 2 * (w.viscous_x + w.viscous_z));
  w.share_below = grid.dy(std::max<Index>(j - 1, 0)) / grid.gap(j);
  w.share_above = grid.dy(j) / grid.gap(j);

  const double push = step * task_.pressure.newer;
  w.older_pressure = task_.pressure.older / task_.pressure.newer;
  w.gradient = {push * s.per_dx, j > 0 ? push * s.per_gap : 0, push * s.per_dz};
  const Elimination& row = rows_[kU][j];
  const double to_walls = (j == 0 ? row.lower : 0) + (j == grid.ny() - 1 ? row.upper : 0);
  w.force = step * task_.force - 2 * flow_.frame_velocity * to_walls;
  return w;
}

HeightWeights StageWeights::weigh_height(int component, Index j, double viscous_in_plane) const {
  const Stage& stage = task_.stage;
  const double step = stage.rate * task_.dt;
  const double in_band = stage.band_now * task_.dt;
  const Spacing s = block_.spacing(j);
  const Links all = band_.links(component, j);

  HeightWeights w;
  w.viscous_below = (band_.joins(j) ? in_band : step) * all.below;
  w.viscous_above = (band_.joins(j + 1) ? in_band : step) * all.above;
  w.own = stage.now_weight - (viscous_in_plane + w.viscous_below + w.viscous_above);
  w.carry_y = step * (component == kV ? s.per_gap : s.per_dy) / 4;
  w.older_above = stage.band_older * task_.dt * band_.implicit_links(component, j).above;
  w.older_own = stage.older_weight - (older_below(component, j) + w.older_above);
  w.pivot = rows_[component][j].pivot;
  if (block_.box.y.contains(j + 1)) {
    w.hand_next = rows_[component][j + 1].lower;
    w.hand_older = older_below(component, j + 1);
  }
  return w;
}

double StageWeights::older_below(int component, Index j) const {
  return task_.stage.band_older * task_.dt * band_.implicit_links(component, j).below;
}

// The pressure gains rho D in each cell. Across a face, E = D + D_behind for u and w, and
// share_above D + share_below D_behind for v.
void StageWeights::weigh_divergence(Index j, double mean_u, MomentumWeights& w) const {
  const double step = task_.stage.rate * task_.dt;
  const auto rho = [&](Index plane) {
    const Spacing s = block_.spacing(plane);
    const double diagonal = 2 * (s.per_dx * s.per_dx + s.per_dy * s.per_dy + s.per_dz * s.per_dz);
    return -task_.stage.relaxation / (task_.dt * diagonal * step / 4);
  };
  const Spacing s = block_.spacing(j).times(step);
  const double here = rho(j);
  w.offset = {kMeanFlowShare * mean_u + s.per_dx * here, 0, s.per_dz * here};
  w.relax = {2 * s.per_dx * here, 0, 2 * s.per_dz * here};
  if (j == 0) return;
  w.offset[kV] = s.per_gap * rho(j - 1) / w.share_below;
  w.relax[kV] = s.per_gap * here + w.offset[kV] * w.share_above;
}

}  // namespace millrace::inline stepping
