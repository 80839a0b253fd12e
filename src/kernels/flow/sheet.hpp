// What the flow kernels work on: fluctuations about the planes' means, as doubles or floats.
//
// A *tile* is a part of a block that is whole in y. A *sheet* is one plane of a tile, with a margin
// of neighbouring cells, for a few fields, each in a *slot*. Rows and cells count from the tile's
// first, which is aligned to the widest vector. Kernels work on whole vectors, so cells beside the
// patch that they are given may be read, and may be left holding anything.
#pragma once

#include "base/bit_sum.hpp"
#include "base/buffer.hpp"
#include "grid/horizontal.hpp"

namespace millrace::inline kernels {

template <class Real>
struct Sheet {
  std::array<Real*, kComponents> slots{};
  Index pitch = 0;  // from one row to the next

  Real* line(int slot, Index row) const { return slots[slot] + row * pitch; }
  bool empty() const { return slots[0] == nullptr; }
  Sheet from_row(Index row) const {
    const auto from = [&](int slot) { return slots[slot] != nullptr ? line(slot, row) : nullptr; };
    return {{from(0), from(1), from(2)}, pitch};
  }
};

// A plane and its neighbours in y.
template <class Real>
struct Stencil {
  Stencil from_row(Index row) const {
    return {below.from_row(row), here.from_row(row), above.from_row(row)};
  }

  Sheet<Real> below, here, above;
};

// The *bend* is the second derivative in time, times the step squared. From the inputs of a step's
// three stages, it is on_third (third - second) - on_first (second - first).
template <class Real>
struct BendSheets {
  Sheet<Real> first, second, third;
  double on_first = 0;
  double on_third = 0;
};

// Part of a scratch sheet. The end of one row may share a vector with the start of the next, but
// only if the tile is as wide as its block, whose rows then do the same.
struct Patch {
  Index place(Index row, Index i) const { return row * pitch + i; }
  // The patch as one long row, with all that lies between its rows, which a kernel takes faster. It
  // stays as it is if one of the sheets that the kernel reads has another pitch.
  template <class... Real>
  Patch joined_for(const Sheet<Real>&... sheets) const {
    if (((!sheets.empty() && sheets.pitch != pitch) || ...)) return *this;
    return {{rows.begin, rows.begin + 1}, {cells.begin, place(rows.size() - 1, cells.end)}, pitch};
  }
  // The places from the start of its first widest vector to the end of its last.
  template <class Real>
  Range whole_vectors() const {
    return {place(rows.begin, cells.begin < 0 ? -kVectorValues<Real> : 0),
            place(rows.end - 1, round_up(cells.end, kVectorValues<Real>))};
  }

  Range rows, cells;
  Index pitch = 0;
};

// The bits of the same run of places in some slots of a scratch sheet, which a kernel had at hand.
template <class Real>
struct KnownBits {
  Range places;  // empty if none are known
  BitSum<Real> sum = 0;
};

inline constexpr Index kMostStages = 3;  // in a sweep
// The widest margin, in x and in z. The far side has one more row and cell, for the velocity on the
// last cell's far face.
inline constexpr Index kMargin = kMostStages;

constexpr Range with_margins(Range own, Index margin = kMargin) {
  return {own.begin - margin, own.end + margin + 1};
}

// Scratch sheets hold the stages' results. Their rows have no gaps, which the processor would fetch
// too, so the pitch follows the tile. Their slots are a constant distance apart.
inline constexpr Index kLongestRow = 34;  // in the widest vectors
inline constexpr Index kSlotVectors = 675;
inline constexpr Index kDeepestTile = 90;
template <class Real>
inline constexpr Index kSlotValues = kVectorValues<Real>* kSlotVectors;

// The most rows of its own that a tile with so many vectors in a row can have.
constexpr Index deepest_tile(Index vectors) {
  return std::min((kSlotVectors - 3) / vectors - 2 * kMargin, kDeepestTile);
}

// Over kComponents * kSlotValues values.
template <class Real>
Sheet<Real> scratch_sheet(Real* space, Index pitch) {
  Real* first = space + (kMargin - 1) * pitch + 2 * kVectorValues<Real>;
  return {{first, first + kSlotValues<Real>, first + 2 * kSlotValues<Real>}, pitch};
}

// Sums over a tile are kept apart for each group of this many rows, so that their bits do not
// depend on where tiles are cut in z.
inline constexpr Index kRowsInGroup = 2;

inline Range rows_of_group(Patch own, Index group) {
  return own.rows.intersect({group * kRowsInGroup, (group + 1) * kRowsInGroup});
}

}  // namespace millrace::inline kernels
