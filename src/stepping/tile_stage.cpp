#include "stepping/tile_stage.hpp"

namespace millrace::inline stepping {
namespace {

// What a stage reads of the one before its input: the neighbours in y only in the band.
template <class Real>
Stencil<Real> older_in(Carried<Real>& own, int stage, Index j) {
  if (!own.weights[stage].task.has_older()) return {};
  const SheetQueue<Real>& older = own.older_of(stage);
  if (!own.band.joins(j) && !own.band.joins(j + 1)) return {.here = older[j]};
  return {older[own.band.joins(j) ? j - 1 : j], older[j], older[j + 1]};
}

}  // namespace

template <class Real>
TileStage<Real>::TileStage(TileSheets<Real>& sheets, int number)
    : sheets_(sheets), number_(number), ground_(sheets.tables), wall_flow_(sheets, number) {
  for (Carried<Real>& own : sheets.carried)
    solves_.emplace_back(own.pool, sheets.ledger, sheets.ny, sheets.most_rows());
}

template <class Real>
void TileStage<Real>::begin_tile() {
  patch_ = sheets_.patch(number_ + 1);
  system_begin_ = 0;
  was_fast_ = false;
  for (ByRow<RowFlags>& face : fast_) face.fill(patch_.rows, 0);
  search_.begin_tile(patch_);
  wall_flow_.begin_tile();
}

template <class Real>
Range TileStage<Real>::advance(Index j) {
  const SweepTables& tables = sheets_.tables;
  // v is carried by the mean of two faces, so a fast face joins the three planes around it.
  const RoomWeights room = tables.room(number_, j);
  const bool fast = search(j, room);
  const bool joined = std::exchange(was_fast_, fast) || fast || tables.joins(j + 1);
  is_implicit_ = joined || system_begin_ < j || tables.joins(j) || ground_.reaches(j);

  advance_velocity(j);
  for (Carried<Real>& scalar : sheets_.scalars()) advance_scalar(scalar, j);
  if (tables.equations.has_forces && !tables.forces[number_][j].empty()) add_terms(j);
  if (tables.cross_flow && weights().task.divergent) {
    const double step = weights().stages[j].rate * weights().task.dt;
    add_divergence_to_w(sheets_.velocity().level(number_ + 1)[j],
                        step * kMeanFlowShare * tables.means[0][kW][j] / 2,
                        sheets_.velocity().level(number_).around(j), tables.spacings[j], patch_,
                        sheets_.ledger);
  }
  for (const Wall& wall : tables.equations.walls)
    if (wall.inside == j) fill_ghosts(wall, true);
  if (is_implicit_) eliminate(j, room);
  if (joined && j + 1 < sheets_.ny) return {};
  return {std::exchange(system_begin_, j + 1), j + 1};
}

template <class Real>
void TileStage<Real>::finish(Range system, Index j) {
  for (std::size_t n = 0; is_implicit_ && n < solves_.size(); ++n)
    solves_[n].substitute(system_of(sheets_.carried[n], system), j);
  for (const Wall& wall : sheets_.tables.equations.walls)
    if (wall.inside == j) fill_ghosts(wall, false);
}

// The pool hands out the sheet that it got last. So where only the kernel still reads `older`, the
// result takes its place, and needs no cache lines of its own.
template <class Real>
Sheet<Real> TileStage<Real>::take_next(Carried<Real>& own, Index j) {
  if (number_ > sheets_.first_level() && !is_implicit_ && !sheets_.measures_bends(number_, j, own))
    own.level(number_ - 1).release_below(j + 1);
  return own.level(number_ + 1).take(j);
}

// It relaxes its pressure by -relaxation / dt times the divergence, over the Laplacian's diagonal.
template <class Real>
void TileStage<Real>::advance_velocity(Index j) {
  SweepTables& tables = sheets_.tables;
  Carried<Real>& velocity = sheets_.velocity();
  const SheetQueue<Real>& guesses = sheets_.guesses[number_];
  const StageTask& task = weights().task;
  const double relaxation = task.relaxes() ? -tables.relaxation[j] * task.stage.relaxation *
                                                 tables.spacings[j].per_dx / task.dt
                                           : 0;
  const MomentumSheets<Real> sheets{velocity.level(number_).around(j),
                                    older_in(velocity, number_, j),
                                    {guesses[std::max<Index>(j - 1, 0)], guesses[j]},
                                    take_next(velocity, j),
                                    number_ + 1 == kMostStages,
                                    relaxation};
  if (task.relaxes())
    relax_pressure(sheets, weights().momentum[j],
                   patch_.with_rows({patch_.rows.begin - 1, patch_.rows.begin}), sheets_.ledger);
  advance_momentum(sheets, weights().momentum[j], patch_, sheets_.ledger, sheets_.fetcher);
  if (task.drifts())
    sum_drift(sheets.now, tables.means[number_].at(j), tables.spacings[j], sheets_.own,
              tables.drift.of(sheets_.tile, j));
}

template <class Real>
void TileStage<Real>::advance_scalar(Carried<Real>& scalar, Index j) {
  const ScalarSheets<Real> sheets{sheets_.velocity().level(number_).around(j),
                                  scalar.level(number_).around(j), older_in(scalar, number_, j),
                                  take_next(scalar, j), number_ + 1 == kMostStages};
  const MomentumWeights& own = scalar.weights[number_].momentum[j];
  kernels::advance_scalar(sheets, own, patch_, sheets_.ledger, sheets_.fetcher);
  if (weights().task.drifts())
    sum_scalar_drift(sheets, own, sheets_.own, scalar.scalar->drift.of(sheets_.tile, j));
}

template <class Real>
void TileStage<Real>::add_terms(Index j) {
  const TermSheets<Real> inputs = sheets_.term_sheets(number_, j);
  TermResults<Real> next{sheets_.velocity().level(number_ + 1)[j]};
  for (Carried<Real>& own : sheets_.scalars())
    next.scalars[own.scalar->number] = own.level(number_ + 1)[j];
  const double step = weights().stages[j].rate * weights().task.dt;
  for (const terms::Plane& plane : sheets_.tables.forces[number_][j])
    add_term(plane, inputs, step, next, patch_, sheets_.ledger);
  if (ground_.reaches(j)) ground_.hold(number_, j, inputs, next.velocity, patch_, sheets_.ledger);
  if (weights().task.drifts()) keep_means(j);
}

// Between projections the fluctuations gather means of their own, which a damping must leave alone.
// So what it made of those joins the drift, and is taken back with that.
template <class Real>
void TileStage<Real>::keep_means(Index j) {
  SweepTables& tables = sheets_.tables;
  const StageTask& task = weights().task;
  const Range groups = groups_of(sheets_.own);
  for (const terms::Plane& plane : tables.forces[number_][j]) {
    if (!std::visit([](const auto& own) { return own.kDampsOnly; }, plane)) continue;
    const TermSheets<Real> inputs = sheets_.term_sheets(number_, j);
    for (Index group = groups.begin; group < groups.end; ++group) {
      const auto made = [&](Index field) {
        return sum_term(plane, inputs, static_cast<int>(field), group_of(sheets_.own, group));
      };
      tables.drift.add(sheets_.tile, j, group, {made(kU), made(kW)});
      for (ScalarTables& scalar : tables.scalars)
        scalar.drift.add(sheets_.tile, j, group, {task.stage.rate * task.dt * made(scalar.field)});
    }
  }
}

template <class Real>
bool TileStage<Real>::search(Index j, const RoomWeights& room) {
  ByRow<RowFlags>& flags = fast_[(j + 1) % 3];
  if (j + 1 == sheets_.ny) {
    flags.fill(patch_.rows, 0);
    return false;
  }
  return flag_fast_cells(sheets_.velocity().level(number_).around(j),
                         weights().fastest_explicit_v[j + 1], room, patch_, search_, flags);
}

template <class Real>
ImplicitSystem<Real> TileStage<Real>::system_of(Carried<Real>& own, Range planes) const {
  return {planes, own.level(number_ + 1), own.weights[number_].implicit, patch_};
}

template <class Real>
void TileStage<Real>::eliminate(Index j, const RoomWeights& room) {
  for (Index row = patch_.rows.begin; row < patch_.rows.end; ++row)
    excess_[row] = fast_[0][row] | fast_[1][row] | fast_[2][row];
  const Stencil<Real> carrier = sheets_.velocity().level(number_).around(j);
  for (std::size_t n = 0; n < solves_.size(); ++n) {
    Carried<Real>& own = sheets_.carried[n];
    ImplicitSystem<Real> system = system_of(own, {system_begin_, j + 1});
    if (own.scalar == nullptr) system.diagonals = ground_.diagonals(j);
    Stencil<Real> older = own.older_of(number_).around(j);
    if (j > 0 && j == system_begin_) older.below = older.here;  // which has no excess to act on
    solves_[n].eliminate(system, {excess_, own.level(number_).around(j), older, carrier, room});
  }
}

template <class Real>
void TileStage<Real>::fill_ghosts(const Wall& wall, bool before_solve) {
  const WallConditions& conditions = sheets_.tables.walls[number_];
  const Tile& tile = sheets_.tile;
  for (Carried<Real>& own : sheets_.carried) {
    SheetQueue<Real>& next = own.level(number_ + 1);
    for (Index field = own.fields.begin; field < own.fields.end; ++field) {
      const Index slot = (field - own.fields.begin) * kSlotValues<Real>;
      const Sheet<Real> ghosts = next.take(wall.beyond) + slot;
      if (before_solve)
        clear_slot(ghosts, patch_, sheets_.ledger);
      else
        mirror_slot(ghosts, wall.ghost(field).mirror, next[wall.inside] + slot, patch_,
                    sheets_.ledger);
      for (Index row = patch_.rows.begin; conditions.has_patterns() && row < patch_.rows.end; ++row)
        sheets_.ledger.change(ghosts + patch_.place(row), patch_.cells, [&](Real* line) {
          conditions.add_patterns<Real>(wall.side(), field,
                                        {line, tile.z.begin + row, tile.x.begin, patch_.cells});
        });
    }
  }
  if (wall.blows()) wall_flow_.put(wall);
}

template class TileStage<double>;
template class TileStage<float>;

}  // namespace millrace::inline stepping
