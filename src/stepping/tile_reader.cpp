#include "stepping/tile_reader.hpp"

namespace millrace::inline stepping {

// The fields of two stages, and the pressures.
static_assert(2 * (kComponents + kMostScalars) + 2 <= Fetcher::kMostArrays);

template <class Real>
TileReader<Real>::TileReader(TileSheets<Real>& sheets, SweepCheck<Real>& check, int thread)
    : sheets_(sheets),
      check_(check),
      thread_(thread),
      inputs_(sheets.tables.means[0].fields() * (sheets.depth() == kMostStages ? 1 : 2)) {}

template <class Real>
void TileReader<Real>::begin_tile() {
  const SweepFields<Real>& fields = *sheets_.fields;
  Fetcher& fetcher = sheets_.fetcher;
  fetcher.begin(fields.p, sheets_.patch(0).rows, sheets_.patch(0).cells);
  count_ = 0;
  for (int n = sheets_.first_level(); n <= 0; ++n)
    for (Carried<Real>& own : sheets_.carried)
      for (Index field = own.fields.begin; field < own.fields.end; ++field)
        add_input((n < 0 ? fields.older : fields.now)[field], own.level(n),
                  field - own.fields.begin);
  for (const Real* pressure : sheets_.pressures(-1).first) fetcher.add_array(pressure);
}

template <class Real>
void TileReader<Real>::add_input(const BasicView<Real>& array, SheetQueue<Real>& level,
                                 Index slot) {
  const Tile& tile = sheets_.tile;
  const Patch own = sheets_.own;
  Input& input = inputs_.at(count_++);
  input.sums = &check_.sums_of(array);
  input.first = &array(0, tile.z.begin, tile.x.begin);
  input.level = &level;
  input.slot = slot;
  const Box read = input.sums->read_by(tile);
  Frame<Real>& frame = input.frame;
  frame.own = {{}, own.rows, own.cells};
  frame.whole = {{},
                 {read.z.begin - tile.z.begin, read.z.end - tile.z.begin},
                 {read.x.begin - tile.x.begin, read.x.end - tile.x.begin}};
  frame.own_cells.set(frame.own.x, own.width);
  frame.all_cells.set(frame.whole.x, own.width);
  sheets_.fetcher.add_array(input.first);
}

template <class Real>
void TileReader<Real>::read(Index j) {
  const BasicView<Real>& like = sheets_.fields->p;
  for (Input& input : inputs()) {
    const Sheet<Real> to = input.level->take(j) + input.slot * kSlotValues<Real>;
    const FramedBits<Real> bits = copy_rows(input.first + j * like.stride_y, like.stride_z,
                                            input.frame, to, sheets_.patch(0), sheets_.ledger);
    check_.after_reading(*input.sums, sheets_.tile, j, bits, thread_);
  }
  if (j > 0 && sheets_.stages() > 0) guess(j - 1);
  static const bool fetches = !std::getenv("NOFETCH");
  if (fetches) sheets_.fetcher.aim(j + 1);
}

template <class Real>
void TileReader<Real>::guess(Index j) {
  std::array<PressureGuess, kMostStages> guesses;
  std::array<Sheet<Real>, kMostStages> to;
  for (int stage = 0; stage < sheets_.stages(); ++stage) {
    guesses[stage] = sheets_.tables.plan.stages[stage].pressure;
    to[stage] = sheets_.guesses[stage].take(j);
  }
  guess_pressures<Real>(sheets_.pressures(j), std::span(guesses).first(sheets_.stages()),
                        sheets_.tables.curvature_weights(j), to.data(),
                        sheets_.patch_of_pressure(1), sheets_.ledger);
}

template class TileReader<double>;
template class TileReader<float>;

}  // namespace millrace::inline stepping
