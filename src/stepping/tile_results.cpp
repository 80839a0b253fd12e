#include "stepping/tile_results.hpp"

#include "stepping/wall_flow.hpp"

namespace millrace::inline stepping {

template <class Real>
void TileResults<Real>::after_advance(int stage, Index j, bool waits) {
  if (stage == 0) measure(j);
  for (Carried<Real>& own : sheets_.carried) {
    if (!waits || !sheets_.measures_bends(stage, j, own)) continue;
    const Patch rows = sheets_.own;
    own.older_of(stage).pin(j, rows);
    if (stage + 1 == sheets_.stages()) own.level(stage).pin(j, rows);
  }
}

template <class Real>
void TileResults<Real>::once_final(int stage, Index j) {
  SweepTables& tables = sheets_.tables;
  for (Carried<Real>& own : sheets_.carried) {
    if (!sheets_.measures_bends(stage, j, own)) continue;
    const Patch rows = sheets_.own;
    const Stage& second = own.weights[stage].stages[j];
    const BendSheets<Real> bends{own.older_of(stage)[j], own.level(stage)[j],
                                 own.level(stage + 1)[j], bend_on_first(second),
                                 bend_on_third(second)};
    const Gaps gaps = tables.unbent.from(sheets_.tile.z.begin, sheets_.tile.x.begin);
    if (own.scalar != nullptr)
      measure_bend(bends, tables.spacings[j], rows, gaps, own.scalar->bends.of(sheets_.tile, j));
    else
      sum_bends(bends, tables.mean_bends[j], sheets_.pressures(j), tables.pressure_scale,
                tables.spacings[j], rows, gaps, tables.bends.of(sheets_.tile, j));
    own.older_of(stage).unpin(j, rows);
    own.level(stage).unpin(j, rows);
  }
}

template <class Real>
void TileResults<Real>::measure(Index j) {
  const Patch own = sheets_.own;
  SweepTables& tables = sheets_.tables;
  if (!tables.plan.measures) return;
  measure_plane(sheets_.velocity().level(0).around(j), tables.means[0].around(j),
                tables.spacings[j], j == 0, j + 1 == sheets_.ny, own,
                tables.measures.of(sheets_.tile, j));
  if (tables.measures_work()) measure_work(j);
}

template <class Real>
void TileResults<Real>::measure_work(Index j) {
  const Patch own = sheets_.own;
  SweepTables& tables = sheets_.tables;
  const auto writing = tables.work.of(sheets_.tile, j);
  CellWork* const groups = writing;
  const double frame = tables.flow.frame_velocity;
  std::fill_n(groups, groups_of(own).size(), CellWork{});
  if (tables.equations.has_forces && !tables.measured_forces[j].empty()) {
    const Horizontal mean = tables.means[0].at(j);
    const TermSheets<Real> inputs = sheets_.term_sheets(0, j);
    sum_work(tables.measured_forces[j], inputs, {mean.u + frame, mean.w}, tables.spacings[j], own,
             groups);
    const Ground* const ground = tables.equations.ground.get();
    if (ground != nullptr && j < ground->planes)
      sum_seepage(*ground, j, inputs, *tables.equations.unit_of_seepage, tables.spacings[j], own,
                  groups);
  }
  const SheetQueue<Real>& velocity = sheets_.velocity().level(0);
  for (const Wall& wall : tables.equations.walls) {
    if (!tables.walls_move || wall.inside != j) continue;
    if (wall.blows()) add_power_of_blowing(sheets_, wall, groups);
    const double friction = tables.flow.viscosity * tables.spacings[j].per_dy;
    for (const int c : {kU, kW}) {
      const MeanProfile& mean = tables.means[0][c];
      for (Index row = own.rows.begin; row < own.rows.end; ++row) {
        const Index line = c * kSlotValues<Real> + own.place(row);
        for (Index i = 0; i < own.cells.end; ++i) {
          const double inside = mean[j] + velocity[j][line + i];
          const double ghost = mean[wall.beyond] + velocity[wall.beyond][line + i];
          groups[row / kRowsInGroup].of_walls +=
              friction * (ghost - inside) * ((ghost + inside) / 2 + (c == kU ? frame : 0));
        }
      }
    }
  }
}

template <class Real>
void TileResults<Real>::deliver(Index j) {
  SweepTables& tables = sheets_.tables;
  const Patch own = sheets_.own;
  const int last = sheets_.stages();
  if (last == 0) measure(j);
  if (!tables.plan.delivers) return;

  const Tile& tile = sheets_.tile;
  const Box box{{j, j + 1}, tile.z, tile.x};
  Delivery<Real> delivery = sheets_.fields->delivery;
  delivery.ends_x = tile.x.end == delivery.divergence.box.x.end;
  delivery.ends_z = tile.z.end == delivery.divergence.box.z.end;
  delivery.share_of_v *= tables.undamped_part(j);
  for (BasicView<Real>& field : delivery.velocity) field = field.sub(box);
  delivery.divergence = delivery.divergence.sub(box);
  DeliveredBits<Real> bits = deliver_plane(
      sheets_.velocity().level(last).around(j), tables.last_means().at(j), tables.mean_of_lag(j),
      tables.spacings[j], own, delivery, tables.surveys.of(tile, j), sheets_.ledger);
  for (Carried<Real>& scalar : sheets_.scalars())
    bits.fields += deliver_scalar(scalar.level(last)[j], own,
                                  sheets_.fields->next[scalar.fields.begin].sub(box),
                                  scalar.scalar->surveys.of(tile, j), sheets_.ledger);
  check_.after_delivery(bits, thread_);
}

template class TileResults<double>;
template class TileResults<float>;

}  // namespace millrace::inline stepping
