#include "stepping/tile_sheets.hpp"

namespace millrace::inline stepping {
namespace {

static_assert(std::ssize(kStages) == kMostStages);

// At worst the whole height is one system, and a stage holds its older, now, next and backs. The
// other stages hold a few more.
Index most_sheets(Index ny) { return 4 * (ny + 2) + 4 * (kMostStages + 1); }

Index most_rows_of(const Tiling& tiling) {
  Index rows = 0;
  for (const Tile& tile : tiling.tiles) rows = std::max(rows, with_margins(tile.z).size());
  return rows;
}

}  // namespace

template <class Real>
TileSheets<Real>::TileSheets(SweepTables& given, const Tiling& tiling, Index depth)
    : tables(given),
      ny(given.grid.ny()),
      depth_(depth),
      most_rows_(most_rows_of(tiling)),
      of_three_(most_sheets(ny), kComponents, tiling.largest_sheet),
      of_one_(std::ssize(given.scalars) * most_sheets(ny) + kMostStages * ny, 1,
              tiling.largest_sheet) {
  const auto queues = [&](Index count, SheetPool<Real>& pool) {
    return std::vector(count, SheetQueue<Real>(pool, ledger, ny));
  };
  constexpr Index kLevels = kMostStages + 2;
  carried.push_back({{0, kComponents},
                     tables.weights,
                     tables.band,
                     nullptr,
                     of_three_,
                     queues(kLevels, of_three_)});
  for (ScalarTables& scalar : tables.scalars)
    carried.push_back({{scalar.field, scalar.field + 1},
                       scalar.weights,
                       scalar.band,
                       &scalar,
                       of_one_,
                       queues(kLevels, of_one_)});
  guesses = queues(kMostStages, of_one_);
}

template <class Real>
void TileSheets<Real>::begin_tile(const SweepFields<Real>& of_sweep, const Tile& given) {
  fields = &of_sweep;
  tile = given;
  ledger = {};
  own = {{0, tile.z.size()},
         {0, tile.x.size()},
         round_up(with_margins(tile.x).size(), chunk_values<Real>())};
  for (SheetPool<Real>* pool : {&of_three_, &of_one_}) pool->shape_sheets(patch(0));
  for (int n = first_level(); n <= stages(); ++n)
    for (Carried<Real>& field : carried)
      field.level(n).begin({{-1, ny + 1}, patch(n), retired_of(n)});
  for (int stage = 0; stage < stages(); ++stage) {
    const Patch retired =
        tables.plan.stages[stage].relaxes() ? patch_of_pressure(stage + 1) : patch(stage + 1);
    guesses[stage].begin({{0, ny}, patch_of_pressure(1), {{0, ny}, retired.rows}});
  }
}

// A level's last reader is the stage that has it for its `older`, the third stage, or the delivery.
template <class Real>
Box TileSheets<Real>::retired_of(int level) const {
  if (level == stages()) return tables.plan.delivers ? Box{{0, ny}, own.rows} : Box{};
  const int stage = level + 1 == kMostStages ? level : level + 1;
  if (stage >= stages()) return {};
  return {{0, ny}, patch(stage + 1).rows};
}

template <class Real>
void TileSheets<Real>::release_after(int stage, Index j, bool system_goes_on) {
  // Only a stage's input, its system and the measures look at the plane below.
  const bool only_delivers = stage == stages() && stage > 0;
  for (Carried<Real>& field : carried) {
    if (stage + 1 >= stages()) field.level(stage).release_below(only_delivers ? j + 1 : j);
    if (stage < stages() && stage > first_level())
      field.level(stage - 1).release_below(system_goes_on ? j : j + 1);
  }
  if (stage < stages()) guesses[stage].release_below(j);
}

template <class Real>
void TileSheets<Real>::end_tile() {
  for (int n = first_level(); n <= stages(); ++n)
    for (Carried<Real>& field : carried) field.level(n).release_all();
  for (int stage = 0; stage < stages(); ++stage) guesses[stage].release_all();
}

template <class Real>
PressurePlanes<Real> TileSheets<Real>::pressures(Index j) const {
  const BasicView<Real>&p = fields->p, &p_before = fields->p_before;
  return {{&p(j, tile.z.begin, tile.x.begin), &p_before(j, tile.z.begin, tile.x.begin)},
          p.stride_z,
          j > 0 ? -p.stride_y : 0};
}

template <class Real>
TermSheets<Real> TileSheets<Real>::term_sheets(int level, Index j) {
  TermSheets<Real> sheets{.velocity = velocity().level(level).around(j),
                          .on_wall = j == 0,
                          .grid = &tables.grid,
                          .travelled = tables.travelled[level],
                          .k = tile.z.begin,
                          .i = tile.x.begin,
                          .pressures = pressures(j)};
  for (Carried<Real>& scalar : scalars())
    sheets.scalars[sheets.fields++ - kComponents] = scalar.level(level).around(j);
  return sheets;
}

template class TileSheets<double>;
template class TileSheets<float>;

}  // namespace millrace::inline stepping
