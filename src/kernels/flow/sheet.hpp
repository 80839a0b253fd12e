// The scratch space that the flow kernels work in.
//
// A *tile* is a part of a block that is whole in y. A *sheet* holds one plane of a tile, with a
// margin of neighbouring cells, in a few slots: one for each velocity component, say. Its strides
// are constants, so that a kernel reaches a cell's whole stencil from three pointers. Kernels work
// on whole vectors, so cells outside the patch that they are given may be read, and may be left
// holding anything.
#pragma once

#include "base/buffer.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline kernels {

// A tile's first cell is this far into its sheets, in x and in z. Its far side has one more row and
// cell of margin, for the velocity on the last cell's far face.
inline constexpr Index kMargin = 3;
inline constexpr Index kSheetPitch = 104;
inline constexpr Index kSheetRows = 37;
inline constexpr Index kWidestTile = kSheetPitch - 2 * kMargin - 1;
inline constexpr Index kDeepestTile = kSheetRows - 2 * kMargin - 1;
inline constexpr Index kSlotDoubles = kSheetPitch * kSheetRows + 2 * kVectorDoubles;

struct Sheet {
  double* data = nullptr;

  double* line(int slot, Index row) const { return data + slot * kSlotDoubles + row * kSheetPitch; }
};

// A plane and its neighbours in y.
struct Stencil {
  Sheet below, here, above;
};

// Part of a sheet.
struct Patch {
  Range rows, cells;
};

// Sums over a tile are kept apart for each group of this many rows, so that their bits do not
// depend on where tiles are cut in z.
inline constexpr Index kRowsInGroup = 2;

// Lines of main memory for a kernel to bring into the cache as it goes, two for each of its rows.
// Each is as long as the kernel's rows.
struct Upcoming {
  const double* const* next = nullptr;
  const double* const* end = nullptr;

  // `otherwise` must be in the cache already.
  const double* take(const double* otherwise) { return next != end ? *next++ : otherwise; }
};

}  // namespace millrace::inline kernels
