#include "stepping/stage_sweep.hpp"

namespace millrace {
namespace {

// A thread's scratch holds the pressure of two planes in turn, then one plane of `older`.
constexpr Index kPressurePlanes = 2;

}  // namespace

StageSweep::StageSweep(const Block& block, const Band& band, const FlowSettings& flow,
                       Index widest_tile)
    : block_(block), band_(band), flow_(flow), weights_(block.box.y.size()), drift_(block.box) {
  for (auto& rows : rows_) rows.resize(block.grid.ny());
  for (int thread = 0; thread < block.team.threads.size(); ++thread)
    scratch_.emplace_back(Box{{0, kPressurePlanes + kComponents}, {-1, widest_tile}, block.box.x});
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
                             means.at(j).u};
  }
}

// Returns the strip's first line; the line before it is valid too if j is in the block.
const double* StageSweep::pressure(Strip strip, const View& scratch) const {
  if (!task_.guess) return task_.p.line(strip.j, strip.z.begin);
  const Spacing s = block_.spacing(strip.j);
  PressureGuess guess = *task_.guess;
  guess.relax /= 2 * (s.per_dx * s.per_dx + s.per_dy * s.per_dy + s.per_dz * s.per_dz);
  const Index extra = block_.box.y.contains(strip.j) ? 1 : 0;
  const Index plane = strip.j % kPressurePlanes;
  guess_pressure(task_.p, task_.p_before, task_.now, guess, s,
                 {strip.j, {strip.z.begin - extra, strip.z.end}}, scratch.line(plane, -extra));
  return scratch.line(plane, 0);
}

void StageSweep::advance(Tile tile, int thread) {
  const View& scratch = scratch_[thread].view();
  MomentumForm form{task_.stage.has_older(), task_.divergent, band_.contains(tile.y.begin)};
  MomentumFields fields{task_.now, task_.next};
  for (int c = 0; c < kComponents; ++c) {
    const Velocity& below = band_.joins(tile.y.begin) ? task_.next : task_.now;
    fields.older_below[c] = below[c].line(tile.y.begin - 1, tile.z.begin);
    fields.older_kept[c] = scratch.line(kPressurePlanes + c, 0);
  }
  fields.q = pressure({std::max<Index>(tile.y.begin - 1, 0), tile.z}, scratch);

  for (Index j = tile.y.begin; j < tile.y.end; ++j) {
    const Strip strip{j, tile.z};
    fields.q_below = std::exchange(fields.q, pressure(strip, scratch));
    fields.drift = drift_.at(strip);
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
