// One rank's cells, and the arrays that hold values on them.
#pragma once

#include <utility>
#include <vector>

#include "kernels/flow/velocity.hpp"
#include "messages/team.hpp"
#include "stepping/line_histories.hpp"

namespace millrace::inline stepping {

struct Block {
  Block(const Grid& whole, Team& members)
      : grid(whole), team(members), box(team.layout.block(team.rank(), grid.nx)) {}

  bool on_lower_wall() const { return box.y.begin == 0; }
  bool on_upper_wall() const { return box.y.end == grid.ny(); }
  Rank neighbour(Index rows_up, Index columns_on) const {
    return team.layout.rank(team.row() + rows_up, team.column() + columns_on);
  }
  Range half(int which) const { return box.z.part(which, 2); }
  Spacing spacing(Index j) const {
    return {1 / grid.dx(), 1 / grid.dy(j), 1 / grid.gap(j), 1 / grid.dz()};
  }

  const Grid& grid;
  Team& team;
  Box box;
  mutable LineHistories histories;
};

inline Range widened(Range range) { return {range.begin - 1, range.end + 1}; }

// Into as few even parts as are no longer than `largest`.
std::vector<Range> split(Range range, Index largest);

// Lines as the kernels want them, zero at first.
class Lines {
 public:
  // `skew`, a small count, moves the start, so that equal arrays fall into different cache sets.
  explicit Lines(const Box& box, Index skew = 0);

  const View& view() const { return view_; }

 private:
  Buffer buffer_;
  View view_;
};

// A block with one layer of ghost cells all round.
class Field {
 public:
  Field(const Box& box, Index skew);

  const View& view() const { return view_; }

 private:
  Lines lines_;
  View view_;
};

// A small sum for each line of a block.
template <class T>
class PerLine {
 public:
  explicit PerLine(const Box& box) : box_(box), values_(box.y.size() * box.z.size()) {}

  T* at(Strip strip) { return &values_[place(strip.j, strip.z.begin)]; }
  // Adds up a plane's values in order, and leaves them zero.
  T take_total(Index j) {
    T total;
    for (Index k = box_.z.begin; k < box_.z.end; ++k)
      total.add(std::exchange(values_[place(j, k)], {}));
    return total;
  }

 private:
  Index place(Index j, Index k) const {
    return (j - box_.y.begin) * box_.z.size() + (k - box_.z.begin);
  }

  Box box_;
  std::vector<T> values_;
};

}  // namespace millrace::inline stepping
