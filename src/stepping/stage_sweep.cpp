#include "stepping/stage_sweep.hpp"

namespace millrace {
namespace {

// A thread's scratch: the pressure of an even and an odd plane, their divergence, and `older`.
enum ScratchPlane { kPressure = 0, kDivergence = 2, kOlder = 4, kScratchPlanes = 7 };

// The stages' divergence is carried along by the mean flow, and so turns against the extrapolated
// pressure. Adding this much of mean u div / 2 to u slows it. Laminar flows are then stable up to a
// CFL number of 1.65 in any frame: 1.5 with all of it, and 1.5 with half.
constexpr double kMeanFlowShare = 0.75;

}  // namespace

StageSweep::StageSweep(const Block& block, const Band& band, const FlowSettings& flow,
                       Index widest_tile)
    : block_(block), band_(band), flow_(flow), weights_(block.box.y.size()), drift_(block.box) {
  for (auto& rows : rows_) rows.resize(block.grid.ny());
  for (int thread = 0; thread < block.team.threads.size(); ++thread)
    scratch_.emplace_back(Box{{0, kScratchPlanes}, {-1, widest_tile}, block.box.x});
}

ComponentWeights StageSweep::weigh(int component, Index j) const {
  if (component == kV && j == 0) return {};
  const Stage& stage = task_.stage;
  const double step = stage.rate * task_.dt;
  const Spacing spacing = block_.spacing(j);
  const std::array<double, 3> per_length{
      spacing.per_dx, component == kV ? spacing.per_gap : spacing.per_dy, spacing.per_dz};
  const Links all = band_.links(component, j);
  const Links implicit = band_.implicit_links(component, j);

  ComponentWeights w;
  w.own = stage.now_weight;
  for (int axis = 0; axis < kComponents; ++axis) {
    if (axis == kV) {
      const double in_band = stage.band_now * task_.dt;
      w.viscous_behind[axis] = (band_.joins(j) ? in_band : step) * all.below;
      w.viscous_ahead[axis] = (band_.joins(j + 1) ? in_band : step) * all.above;
    } else {
      w.viscous_behind[axis] = w.viscous_ahead[axis] =
          step * flow_.viscosity * per_length[axis] * per_length[axis];
    }
    w.own -= w.viscous_behind[axis] + w.viscous_ahead[axis];
    w.carry[axis] = step * per_length[axis] / 4;
  }
  w.gradient = step * per_length[component];
  w.older_below = stage.band_older * task_.dt * implicit.below;
  w.older_above = stage.band_older * task_.dt * implicit.above;
  w.older_own = stage.older_weight - (w.older_below + w.older_above);

  const Elimination& row = rows_[component][j];
  w.eliminate = j > block_.box.y.begin ? row.lower : 0;
  w.pivot = row.pivot;
  const double to_walls = (j == 0 ? row.lower : 0) + (j == block_.grid.ny() - 1 ? row.upper : 0);
  if (component == kU) w.force = step * task_.force - 2 * flow_.frame_velocity * to_walls;
  return w;
}

void StageSweep::prepare(const StageTask& task, const PlaneMeans& means) {
  task_ = task;
  const Grid& grid = block_.grid;
  const Range y = block_.box.y;
  for (int c = 0; c < kComponents; ++c)
    band_.factorise(c, task.stage.band_next * task.dt, y, rows_[c]);
  for (Index j = y.begin; j < y.end; ++j) {
    weights_[j - y.begin] = {{weigh(kU, j), weigh(kV, j), weigh(kW, j)},
                             grid.dy(std::max<Index>(j - 1, 0)) / grid.gap(j),
                             grid.dy(j) / grid.gap(j),
                             kMeanFlowShare * means.at(j).u};
  }
}

void StageSweep::find_pressure(Strip strip, const View& scratch, MomentumFields& fields) const {
  const Index j = strip.j;
  const double* p_above = task_.p.line(j + 1, strip.z.begin);
  if (!task_.guess) {
    fields.q = task_.p.line(j, strip.z.begin);
    fields.to_plane_below = -task_.p.stride_y;
    fields.upcoming = {p_above, p_above};
    return;
  }
  fields.q = scratch.line(kPressure + j % 2, 0);
  fields.divergence = scratch.line(kDivergence + j % 2, 0);
  fields.to_plane_below = j % 2 == 0 ? scratch.stride_y : -scratch.stride_y;
  fields.upcoming = {p_above, task_.p_before.line(j + 1, strip.z.begin)};

  const Spacing s = block_.spacing(j);
  const double scale = task_.stage.rate * task_.dt / 4;
  PressureGuess guess = *task_.guess;
  guess.relax /= scale * 2 * (s.per_dx * s.per_dx + s.per_dy * s.per_dy + s.per_dz * s.per_dz);
  const Index behind = block_.box.y.contains(j) ? 1 : 0;
  guess_pressure({task_.p, task_.p_before, task_.now, scratch.line(kPressure + j % 2, -behind),
                  task_.divergent ? scratch.line(kDivergence + j % 2, -behind) : nullptr},
                 guess, s.times(scale), {j, {strip.z.begin - behind, strip.z.end}});
}

void StageSweep::advance(Tile tile, int thread) {
  const View& scratch = scratch_[thread].view();
  MomentumForm form{task_.stage.has_older(), task_.divergent, band_.contains(tile.y.begin)};
  MomentumFields fields{task_.now, task_.next};
  for (int c = 0; c < kComponents; ++c) {
    const Velocity& below = band_.joins(tile.y.begin) ? task_.next : task_.now;
    fields.older_below[c] = below[c].line(tile.y.begin - 1, tile.z.begin);
    fields.older_kept[c] = scratch.line(kOlder + c, 0);
  }
  if (tile.y.begin > 0) find_pressure({tile.y.begin - 1, tile.z}, scratch, fields);

  for (Index j = tile.y.begin; j < tile.y.end; ++j) {
    const Strip strip{j, tile.z};
    find_pressure(strip, scratch, fields);
    if (j == 0) fields.to_plane_below = 0;
    if (task_.divergent && task_.stage.share != 0) fields.drift = drift_.at(strip);
    form.continues = j + 1 < tile.y.end;
    form.joined_below = form.in_band && j > tile.y.begin;
    form.joined_above = band_.joins(j + 1);
    advance_momentum(fields, weights_[j - block_.box.y.begin], form, strip);
    std::copy(fields.older_kept.begin(), fields.older_kept.end(), fields.older_below.begin());
    if (task_.diagnostics != nullptr) task_.diagnostics->measure(task_.now, strip);
  }
  if (form.in_band) substitute_back(tile);
}

void StageSweep::substitute_back(Tile tile) const {
  for (Index j = tile.y.end - 2; j >= tile.y.begin; --j) {
    for (int c = 0; c < kComponents; ++c) {
      const View& x = task_.next[c];
      for (Index k = tile.z.begin; k < tile.z.end; ++k) {
        const std::array terms{Term{1, x.line(j, k)}, Term{rows_[c][j].back(), x.line(j + 1, k)}};
        combine_lines(x.line(j, k), x.box.x.size(), terms);
      }
    }
  }
}

}  // namespace millrace
