// Cuts a tile in y, so that the layers at the walls can be swept in strips.
//
// There the implicit systems are tall, and whole planes would wait for them in main memory. A strip
// of a few rows stays in the cache. But a part of a tile knows nothing of the planes beyond its
// margins, so it is right only where no system crosses its ends. Where the fast cells will be is
// guessed from the last steps, and the few rows where that was wrong are swept again. No result
// depends on the cuts.
#pragma once

#include "stepping/course.hpp"
#include "stepping/sweep_tables.hpp"

namespace millrace::inline stepping {

// For one thread.
class TileParts {
 public:
  explicit TileParts(const SweepTables& tables);

  // They cover a tile of so many rows, each of which takes so many bytes in a slot.
  std::span<const TilePart> begin_tile(Index rows, Index row_bytes);
  // A stage has found fast cells on the face below plane j.
  void note_fast(Index j, Range rows) { fast_[j] = hull(fast_[j], rows); }
  // Once those are swept: what must be swept again. It learns from the tile.
  std::span<const TilePart> repairs();

 private:
  static Range hull(Range a, Range b);
  bool is_joined(Index face) const { return tables_.joins(face) || !fast_[face].empty(); }
  // The rows in which a system may cross a cut below plane j.
  Range crossing(Index j) const;
  void add_repair(Index cut, Index direction);
  void learn();

  const SweepTables& tables_;
  const Index ny_;
  Index rows_ = 0;
  std::vector<Range> fast_;  // for each face, in this tile
  std::vector<TilePart> parts_, repairs_;
  // For each wall, in the last tiles: how far from it planes were joined, and the tallest system.
  std::array<double, 2> reach_{}, tallest_{};
};

}  // namespace millrace::inline stepping
