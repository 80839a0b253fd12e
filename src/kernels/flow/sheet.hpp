// What the flow kernels work on: fluctuations about the planes' means, as doubles or floats.
//
// A *tile* is a part of a block that is whole in y. A *sheet* is scratch for one plane of a tile,
// with a margin of neighbouring cells, for a few fields, each in a *slot*. Rows and cells count
// from the tile's first. A row begins with its widest margin, on a vector boundary. Kernels write
// whole rows, so the cells beside a patch may be left holding anything.
#pragma once

#include "base/bit_sum.hpp"
#include "base/buffer.hpp"
#include "grid/horizontal.hpp"

namespace millrace::inline kernels {

inline constexpr Index kMostStages = 3;  // in a sweep
// The widest margin, in x and in z. The far side has one more row and cell, for the velocity on the
// last cell's far face.
inline constexpr Index kMargin = kMostStages;

constexpr Range with_margins(Range own, Index margin = kMargin) {
  return {own.begin - margin, own.end + margin + 1};
}

// A row is a whole number of *chunks*. A chunk is a vector of the kernels that run, or 32 bytes if
// that is more. No result depends on its size.
template <class Real>
Index chunk_values();

inline constexpr Index kLongestRow = 32;  // in the widest vectors
inline constexpr Index kDeepestTile = 160;
// Slots are a constant distance apart, which spares the kernels their addresses.
template <class Real>
inline constexpr Index kSlotValues = kVectorValues<Real>*(4096 + 21);

// The tile's first cell, in slot 0. Only a Ledger, or a kernel's Writer, can change a sheet.
template <class Real>
using Sheet = const Real*;

// A plane and its neighbours in y.
template <class Real>
struct Stencil {
  Sheet<Real> below = nullptr, here = nullptr, above = nullptr;
};

// The places of a row and of its neighbours, in any sheet.
struct RowPlaces {
  Index behind = 0, here = 0, ahead = 0;
};

// Part of a sheet.
struct Patch {
  Index place(Index row) const { return row * width; }
  RowPlaces around(Index row) const { return {place(row - 1), place(row), place(row + 1)}; }
  Range whole_row() const { return {-kMargin, width - kMargin}; }
  Patch with_rows(Range others) const { return {others, cells, width}; }
  // The places of its whole rows, which follow each other without a gap.
  Range whole_rows() const { return {place(rows.begin) - kMargin, place(rows.end) - kMargin}; }

  Range rows, cells;
  Index width = 0;  // of a whole row
};

// The account of the bits in one thread's sheets. Whatever writes a value enters its bits, and its
// last reader takes them off again. So a bit that flips in between is left over.
template <class Real>
class Ledger {
 public:
  void enter(BitSum<Real> growth) { balance_ += growth; }
  // While no value is waiting.
  bool is_sound() const { return balance_ == 0; }

  void add(const Real& cell, Real more) {
    balance_ += bits_of<Real>(cell + more) - bits_of(cell);
    const_cast<Real&>(cell) += more;
  }
  // Calls body(line), which may change those cells.
  template <class Body>
  void change(const Real* line, Range cells, const Body& body) {
    balance_ -= bit_sum(line + cells.begin, cells.size());
    body(const_cast<Real*>(line));
    balance_ += bit_sum(line + cells.begin, cells.size());
  }

 private:
  BitSum<Real> balance_ = 0;
};

// One plane of p and of p_before in main memory, from a tile's first cell.
template <class Real>
struct PressurePlanes {
  std::array<const Real*, 2> first{};
  Index pitch = 0;
  Index below = 0;  // from a cell to the one below it, or to itself on the wall
};

// The *bend* is the second derivative in time, times the step squared. From the inputs of a step's
// three stages, it is on_third (third - second) - on_first (second - first).
template <class Real>
struct BendSheets {
  Sheet<Real> first, second, third;
  double on_first = 0;
  double on_third = 0;
};

// A bit for each chunk of a row.
using RowFlags = std::uint64_t;

// A T for each row that a sheet can have, and one more each way.
template <class T>
class ByRow {
 public:
  T& operator[](Index row) { return values_[row + kMargin + 1]; }
  const T& operator[](Index row) const { return values_[row + kMargin + 1]; }
  void fill(Range rows, T value) {
    for (Index row = rows.begin; row < rows.end; ++row) (*this)[row] = value;
  }

 private:
  std::array<T, kDeepestTile + 2 * kMargin + 3> values_{};
};

// Sums over a tile are kept apart for each group of this many rows, so that their bits do not
// depend on where tiles are cut in z.
inline constexpr Index kRowsInGroup = 2;

inline Range groups_of(Patch own) { return {0, ceil_div(own.rows.end, kRowsInGroup)}; }
inline Patch group_of(Patch own, Index group) {
  return own.with_rows(own.rows.intersect({group * kRowsInGroup, (group + 1) * kRowsInGroup}));
}

}  // namespace millrace::inline kernels
