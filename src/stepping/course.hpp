// Which planes and rows each stage of a sweep takes.
//
// A *level* is what goes into the stage with its number, or comes out of the last. Each covers one
// cell less on every side than the one before, so that the last covers just what is delivered, and
// its far faces.
#pragma once

#include "kernels/flow/sheet.hpp"

namespace millrace::inline stepping {

// What one pass delivers of a tile.
struct TilePart {
  Range planes;
  Range rows;  // whole groups
  // If it is not 0, the pass goes up the planes once for each *strip* of so many rows. Each level
  // then keeps its last rows for the next strip, so nothing is computed twice.
  Index strip = 0;
};

class Course {
 public:
  Course() = default;
  // `depth` is the margin of level 0, and `own` the whole tile's cells.
  Course(const TilePart& part, int stages, Index depth, Index ny, Patch own)
      : part_(part), stages_(stages), depth_(depth), ny_(ny), own_(own) {
    const Index first = part.rows.begin - kLeadIn;
    strip_ = {first, part.strip > 0 ? first + part.strip : part.rows.end + kLeadIn};
  }

  const TilePart& part() const { return part_; }
  bool is_last_strip() const { return strip_.end >= part_.rows.end; }
  void next_strip() { strip_ = {strip_.end, strip_.end + part_.strip}; }
  // How many rows a sheet must hold.
  Index rows_held() const {
    return part_.strip > 0 ? part_.strip + kMostStages : all_rows(0).size();
  }

  Range planes(int level) const {
    return with_margins(part_.planes, margin(level)).intersect({0, ny_});
  }
  Range planes_and_ghosts(int level) const {
    const Range inside = planes(level);
    return {inside.begin == 0 ? -1 : inside.begin, inside.end == ny_ ? ny_ + 1 : inside.end};
  }
  Range all_rows(int level) const { return with_margins(part_.rows, margin(level)); }

  // What this strip adds to a level.
  Patch patch(int level) const {
    return {all_rows(level).intersect(reached(level)), with_margins(own_.cells, margin(level)),
            own_.width, own_.places};
  }
  // The same, but from one row behind the level's first, as its stage reads the pressure.
  Patch patch_of_pressure(int level) const {
    const Range rows{all_rows(level).begin - 1, all_rows(level).end};
    return patch(level).with_rows(rows.intersect(reached(level)));
  }
  Range planes_of_pressure(int level) const {
    return {std::max<Index>(planes(level).begin - 1, 0), planes(level).end};
  }
  // The part's own cells among those. They are whole groups of rows in the first stage's result and
  // in the last level.
  Patch own(int level) const { return own_.with_rows(part_.rows.intersect(reached(level))); }
  Patch delivered() const { return own_.with_rows(part_.rows.intersect(strip_)); }
  // The rows that the next strip will read from main memory.
  Range rows_read_next() const {
    return all_rows(0).intersect({reached(0).end, reached(0).end + part_.strip});
  }

 private:
  // The first strips deliver nothing, and only fill the margins.
  static constexpr Index kLeadIn = 2 * kMargin + kRowsInGroup;

  Index margin(int level) const { return level <= 0 ? depth_ : stages_ - level; }
  // Each level is a row ahead of the next, and the last a group ahead of the delivery.
  Range reached(int level) const {
    const Index lead = stages_ - std::max(level, 0) + kRowsInGroup;
    return {strip_.begin + lead, strip_.end + lead};
  }

  TilePart part_;
  int stages_ = 0;
  Index depth_ = 0, ny_ = 0;
  Patch own_;
  Range strip_;
};

}  // namespace millrace::inline stepping
