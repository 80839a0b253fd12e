// The order in which a sweep visits a block: for the caches, the threads and the messages.
//
// A sweep has up to four *levels*, such as three stages and a divergence. At each cell a level
// reads the level before within one cell, and may overwrite the level before that. So any order in
// which a level stays one cell behind the last gives the same bits. Most cells are visited by
// *waves*, which take all the levels along while the cells are in cache. A wave keeps away from
// whatever it would have to wait for, by a cell more at each level. What it leaves is done level by
// level: the *rim*, which is the block's surface and any of the implicit band that waves do not
// take in, and the *seams* between threads.
#pragma once

#include "stepping/band.hpp"
#include "stepping/block.hpp"

namespace millrace::inline stepping {

inline constexpr int kMostLevels = 4;

struct Tile {
  Range y, z;

  bool empty() const { return y.empty() || z.empty(); }
};

// A tile for each level, narrow in z and swept upwards. None cuts through a system of the band.
using Wave = std::array<Tile, kMostLevels>;

// The moments of a level at which something can be sent or must have arrived, in order.
enum class Moment {
  sides_done,  // the block's first and last lines in z
  ends_done,   // its first and last planes; of a band that leaves the block, the first half in z
  rim_done,
  all_done,      // after this, the ghosts in y are read
  sides_needed,  // after this, those in z are too
};

class Schedule {
 public:
  // `band` is null if the sweep may ignore it.
  Schedule(const Block& block, const Band* band, int levels);

  Index widest() const { return widest_; }

  // Calls body(wave, thread) for every wave, and exchange(level, moment) between them. The last
  // level ends at `all_done`.
  template <class Body, class Exchange>
  void sweep(const Body& body, const Exchange& exchange) const {
    for (int level = 0; level < std::ssize(levels_); ++level) {
      const Level& passes = levels_[level];
      run(passes.early, body);
      if (level > 0) exchange(level - 1, Moment::sides_needed);
      run(passes.sides, body);
      exchange(level, Moment::sides_done);
      run(passes.ends, body);
      exchange(level, Moment::ends_done);
      run(passes.rest, body);
      exchange(level, Moment::rim_done);
      run(passes.waves, body);
      run(passes.seams, body);
      exchange(level, Moment::all_done);
    }
  }

 private:
  using Task = std::vector<Wave>;  // for one thread, in order
  using Pass = std::vector<Task>;
  struct Level {
    Pass early, sides, ends, rest;  // of the rim
    Pass waves;                     // of all levels: some run while each exchange is under way
    Pass seams;
  };

  Tile inside(Tile tile, Index margin) const;
  Tile inside_rim(int level) const;
  void add_rim(int level, const Band* band);
  void add_to_rim(int level, Tile tile);
  void add_joined_system(int level, Range y, Index width);
  void add_waves(Tile patch);
  void add_seams(int level, std::span<const Range> rows, std::span<const Range> columns);

  template <class Body>
  void run(const Pass& pass, const Body& body) const {
    block_.team.threads.for_each(std::ssize(pass), [&](Index task, int thread) {
      for (const Wave& wave : pass[task]) body(wave, thread);
    });
  }

  const Block& block_;
  // Whether waves take in the walls and their band. Threads have too little cache each for that.
  bool to_walls_;
  Tile core_;  // where waves run; may be empty
  Index widest_ = 0;
  Index highest_ = 0;  // of a tile that need not be higher
  std::vector<Level> levels_;
};

// The parts in which a level goes through its lines, so that a wave fits in the cache. They depend
// on nx alone, as sums along a line follow them. Each level lags a vector behind the last,
// and so ends with the cells that it skipped at the line's start.
class Segments {
 public:
  explicit Segments(Index nx);

  Index turns() const { return std::ssize(turns_); }
  std::span<const Segment> of(Index turn, int level) const { return turns_[turn][level]; }

 private:
  std::vector<std::array<std::vector<Segment>, kMostLevels>> turns_;
};

}  // namespace millrace::inline stepping
