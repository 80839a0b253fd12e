// What the flow kernels work on.
//
// A *tile* is a part of a block that is whole in y. A *sheet* is one plane of a tile, with a margin
// of neighbouring cells, for a few fields, each in a *slot*. Rows and cells count from the tile's
// first, which is aligned to the widest vector. Kernels work on whole vectors, so cells beside the
// patch that they are given may be read, and may be left holding anything.
#pragma once

#include "base/buffer.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline kernels {

struct Sheet {
  std::array<double*, kComponents> slots{};
  Index pitch = 0;  // from one row to the next

  double* line(int slot, Index row) const { return slots[slot] + row * pitch; }
  bool empty() const { return slots[0] == nullptr; }
};

// A plane and its neighbours in y.
struct Stencil {
  Sheet below, here, above;
};

// Part of a sheet.
struct Patch {
  Range rows, cells;
};

// The widest margin, in x and in z. The far side has one more row and cell, for the velocity on the
// last cell's far face.
inline constexpr Index kMargin = 3;

// Scratch sheets hold the stages' results. Their strides are constants, so that a kernel reaches a
// cell's whole stencil from three pointers.
inline constexpr Index kScratchPitch = 112;
inline constexpr Index kWidestTile = kScratchPitch - kVectorDoubles - kMargin;
inline constexpr Index kDeepestTile = 30;
inline constexpr Index kSheetRows = kDeepestTile + 2 * kMargin + 1;
inline constexpr Index kSlotDoubles = kScratchPitch * (kSheetRows - 1) + kVectorDoubles;

// Over kComponents * kSlotDoubles values.
inline Sheet scratch_sheet(double* space) {
  double* first = space + (kMargin - 1) * kScratchPitch + 2 * kVectorDoubles;
  return {{first, first + kSlotDoubles, first + 2 * kSlotDoubles}, kScratchPitch};
}

// Sums over a tile are kept apart for each group of this many rows, so that their bits do not
// depend on where tiles are cut in z.
inline constexpr Index kRowsInGroup = 2;

}  // namespace millrace::inline kernels
