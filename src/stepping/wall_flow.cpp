#include "stepping/wall_flow.hpp"

#include "base/dispatch.hpp"
#include "base/wrong_bits.hpp"

namespace millrace::inline stepping {

template <class Real>
WallFlow<Real>::WallFlow(TileSheets<Real>& sheets, int stage) : sheets_(sheets), stage_(stage) {
  for (const Wall& wall : sheets.tables.equations.walls)
    if (wall.blows())
      values_[wall.side()].resize(std::min(
          kSlotValues<Real>,
          sheets.most_rows() *
              round_up(with_margins({0, sheets.tables.grid.nx}).size(), kVectorValues<Real>)));
}

template <class Real>
void WallFlow<Real>::begin_tile() {
  const WallConditions& conditions = sheets_.tables.walls[stage_];
  const Tile& tile = sheets_.tile;
  patch_ = sheets_.patch(stage_ + 1);
  const Range cells = patch_.cells;
  for (const Wall& wall : sheets_.tables.equations.walls) {
    if (!wall.blows()) continue;
    const std::optional<Feedback> feedback = conditions.feedback(wall.side());
    BitSum<Real>& sum = sums_[wall.side()] = 0;
    for (Index row = patch_.rows.begin; row < patch_.rows.end; ++row) {
      Real* const v = line(wall, row);
      std::fill_n(v + cells.begin, cells.size(), Real{0});
      if (feedback) add_feedback(wall, *feedback, row);
      conditions.add_blowing<Real>(wall.side(), {v, tile.z.begin + row, tile.x.begin, cells});
      sum += bit_sum(v + cells.begin, cells.size());
    }
  }
}

// It goes straight on from the sweep's start, so that the stages see the acceleration for which
// their pressure allows.
template <class Real>
void WallFlow<Real>::add_feedback(const Wall& wall, const Feedback& feedback, Index row) {
  const SweepPlan& plan = sheets_.tables.plan;
  const StageTask& task = plan.stages[stage_];
  const double share = (task.end_time - plan.time) / task.dt - plan.stages[0].stage.node;
  const auto on_face = [&](Index j) -> const Real* {
    return &sheets_.fields->now[kV](j, sheets_.tile.z.begin + row, sheets_.tile.x.begin);
  };
  const Real *own = on_face(wall.face()), *below = on_face(feedback.face),
             *above = on_face(feedback.face + 1);
  const auto on_own = static_cast<Real>(1 + share * feedback.on_wall);
  const auto on_below = static_cast<Real>(share * feedback.on_faces[0]);
  const auto on_above = static_cast<Real>(share * feedback.on_faces[1]);
  Real* const v = line(wall, row);
  for (Index i = patch_.cells.begin; i < patch_.cells.end; ++i)
    v[i] += on_own * own[i] + (on_below * below[i] + on_above * above[i]);
}

template <class Real>
void WallFlow<Real>::put(const Wall& wall) {
  const Sheet<Real> v = sheets_.velocity().level(stage_ + 1)[wall.face()] + kV * kSlotValues<Real>;
  const Range cells = patch_.cells;
  BitSum<Real> sum = 0;
  for (Index row = patch_.rows.begin; row < patch_.rows.end; ++row) {
    sheets_.ledger.change(v + patch_.place(row), cells, [&](Real* to) {
      std::copy_n(line(wall, row) + cells.begin, cells.size(), to + cells.begin);
    });
    sum += bit_sum(v + patch_.place(row) + cells.begin, cells.size());
  }
  require_same_sum(sum, sums_[wall.side()], "the flow through a wall");
}

// The pressure's work, and the energy that is carried and diffused in. The products are those with
// which the differences conserve it.
template <class Real>
void add_power_of_blowing(TileSheets<Real>& sheets, const Wall& wall, CellWork* groups) {
  const SweepTables& tables = sheets.tables;
  const SheetQueue<Real>& velocity = sheets.velocity().level(0);
  const PressurePlanes<Real> p = sheets.pressures(wall.inside);
  const PressureGuess now = tables.plan.pressure;
  const double friction = tables.flow.viscosity * tables.spacings[wall.inside].per_dy;
  const Patch own = sheets.own;
  const Sheet<Real> v = velocity[wall.face()] + kV * kSlotValues<Real>;
  const Sheet<Real> next_v = velocity[wall.face() + wall.inwards()] + kV * kSlotValues<Real>;
  for (Index row = own.rows.begin; row < own.rows.end; ++row)
    for (Index i = 0; i < own.cells.end; ++i) {
      const Index cell = own.place(row) + i, in_p = row * p.pitch + i;
      const double on_wall = v[cell], beside = next_v[cell];
      double inflow = on_wall * (now.newer * p.first[0][in_p] + now.older * p.first[1][in_p]) +
                      (on_wall + beside) * on_wall * beside / 4;
      for (const int c : {kU, kW}) {
        const auto whole = [&](Index j) {
          return tables.means[0][c][j] + velocity[j][c * kSlotValues<Real> + cell] +
                 (c == kU ? tables.flow.frame_velocity : 0);
        };
        inflow += (on_wall + v[cell - (c == kU ? 1 : own.width)]) * whole(wall.inside) *
                  whole(wall.beyond) / 4;
      }
      groups[row / kRowsInGroup].of_walls +=
          static_cast<double>(wall.inwards()) * inflow + friction * on_wall * (on_wall - beside);
    }
}
MILLRACE_IN_BOTH_PRECISIONS(add_power_of_blowing);

template class WallFlow<double>;
template class WallFlow<float>;

}  // namespace millrace::inline stepping
