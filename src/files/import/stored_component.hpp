// One component of a velocity in a user's HDF5 file, whatever its order of axes and its chunks.
#pragma once

#include <array>
#include <deque>

#include "files/import/hdf5_variable.hpp"
#include "grid/view.hpp"

namespace millrace::inline files {

class StoredComponent {
 public:
  // Takes the order of the axes from their names, and else to be y, z, x. Throws the cause.
  explicit StoredComponent(Hdf5Variable variable);

  const Hdf5Variable& variable() const { return variable_; }
  // 0 is y, 1 is z and 2 is x.
  const Hdf5Variable::Axis& axis(Index which) const { return variable_.axes()[place_[which]]; }
  hdf5::Shape shape() const { return {axis(0).size, axis(1).size, axis(2).size}; }

  // Quickest when the reads rise in y: each chunk is then expanded once, if a layer of chunks fits
  // in a small share of the memory.
  void read(const View& into);
  // Reads that go along z may span so many heights, and still expand each chunk only once.
  Index heights_at_once() const;

 private:
  struct Tile {
    Box box;
    std::vector<double> values;  // in the file's order
  };

  void choose_tiles();
  Tile load(const Box& box) const;
  const Tile& kept(const Box& box);
  void copy(const Tile& tile, const View& into) const;

  Hdf5Variable variable_;
  std::array<Index, 3> place_{0, 1, 2};  // of y, z and x among the variable's axes
  Index tile_height_ = 0;                // 0: any box can be read cheaply, so nothing is kept
  Index tile_width_ = 0;
  Index most_points_ = 0;
  std::deque<Tile> tiles_;  // oldest first
  Index points_ = 0;
};

}  // namespace millrace::inline files
