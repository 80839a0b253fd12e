// What each array that rests between two sweeps should hold, as sums of its bits.
//
// Each plane has a sum of the block's own cells, and one of each tile's *rim*: the ghosts, and the
// cells of other tiles, that the tile reads. Whatever writes a plane sums it while it is in the
// cache. A reader sums it after its last use, since a flipped bit stays flipped. Tiles read each
// other's cells at any time in a sweep, which is why each checks its own rim.
#pragma once

#include <deque>

#include "base/bit_sum.hpp"
#include "kernels/flow/plane_bits.hpp"
#include "physics/fields.hpp"
#include "stepping/tiling.hpp"

namespace millrace::inline stepping {

// Threads may work on different planes at once. `verify` and `reject` throw WrongBits.
template <class Real>
class ArraySums {
 public:
  // For an array that is all zeros. `filled` has its cells and all its ghosts. The tiles are
  // its last readers, and read `depth` layers around them. `name` is as WrongBits takes it.
  ArraySums(const BasicView<Real>& view, const Box& filled, std::span<const Tile> tiles,
            Index depth, std::string name);

  const BasicView<Real>& view() const { return view_; }
  // With the ghosts in x and z.
  BasicView<Real> wide_view() const { return view_.sub({view_.box.y, filled_.z, filled_.x}); }
  Range planes() const { return filled_.y; }

  void set_cells(Index j, BitSum<Real> sum) { cells_[j + 1] = sum; }
  // From what the array holds now.
  void take_cells(Index j) { set_cells(j, read_cells(j)); }
  void take_rims(Index j, const Box& within);
  void take_plane(Index j) {
    take_cells(j);
    take_rims(j, filled_);
  }
  // To those that were taken. Several threads may add to one plane's.
  void add_rims(Index j, const Box& within);

  BitSum<Real> cells(Index j) const { return cells_[j + 1]; }
  BitSum<Real> all_cells() const;  // of all its planes
  BitSum<Real> rim(Index j, const Tile& tile) const { return rims_[place_of(j, tile.number)]; }
  // A tile's cells and its rim.
  Box read_by(const Tile& tile) const {
    const Rim& sides = rim_boxes_[tile.number];
    return {filled_.y, {sides.front().z.begin, sides.back().z.end}, sides.front().x};
  }
  bool rims_hold(Index j) const;  // those of every tile
  [[noreturn]] void reject() const;

  // Reads it all. Without `ghosts`, only the block's own cells.
  void verify(bool ghosts, ThreadPool& threads) const;

 private:
  using Rim = std::array<Box, 4>;

  BitSum<Real> read_cells(Index j) const;
  BitSum<Real> read_rim(Index j, Index tile, const Box& within) const;
  Index place_of(Index j, Index tile) const { return (j + 1) * std::ssize(rim_boxes_) + tile; }

  BasicView<Real> view_;
  Box filled_;
  std::string name_;
  std::vector<Rim> rim_boxes_;  // for each tile
  // From plane -1.
  std::vector<BitSum<Real>> cells_;
  std::vector<BitSum<Real>> rims_;
};

// Those of all of a block's resting arrays.
template <class Real>
class RestingSums {
 public:
  void add(ArraySums<Real> sums) { all_.push_back(std::move(sums)); }

  ArraySums<Real>& of(const BasicView<Real>& array) { return all_[place_of(array)]; }
  const ArraySums<Real>& of(const BasicView<Real>& array) const { return all_[place_of(array)]; }

 private:
  std::size_t place_of(const BasicView<Real>& array) const;

  std::deque<ArraySums<Real>> all_;
};

}  // namespace millrace::inline stepping
