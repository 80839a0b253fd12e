// Copies a tile's inputs from main memory into sheets, and checks them on the way.
#pragma once

#include "stepping/sweep_check.hpp"
#include "stepping/tile_sheets.hpp"

namespace millrace::inline stepping {

// For one thread.
template <class Real>
class TileReader {
 public:
  TileReader(TileSheets<Real>& sheets, SweepCheck<Real>& check, int thread);

  void begin_tile();
  // Plane j of the fields, and the guesses of the pressure in the plane below.
  void read(Index j);

 private:
  struct Input {
    const ArraySums<Real>* sums = nullptr;
    const Real* first = nullptr;  // the tile's first cell, in plane 0
    SheetQueue<Real>* level = nullptr;
    Index slot = 0;
    Frame<Real> frame;
  };

  void add_input(const BasicView<Real>& array, SheetQueue<Real>& level, Index slot);
  void guess(Index j);
  std::span<Input> inputs() { return std::span(inputs_).first(count_); }

  TileSheets<Real>& sheets_;
  SweepCheck<Real>& check_;
  const int thread_;
  std::vector<Input> inputs_;
  std::size_t count_ = 0;  // of those that this sweep has
};

}  // namespace millrace::inline stepping
