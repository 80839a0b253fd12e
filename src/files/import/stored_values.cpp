#include "files/import/stored_values.hpp"

#include <cmath>
#include <map>

#include "base/error.hpp"
#include "case/scales.hpp"
#include "files/import/holes.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kMostRepeatedCells = 8;
constexpr Index kLinesCompared = 64;
constexpr double kSameSquare = 1e-8;

// u, v and w on some lines of one plane.
class PeriodicLines {
 public:
  PeriodicLines(const Grid& grid, ArraySource& velocity, bool along_x) : along_x_(along_x) {
    const Index j = std::max<Index>(grid.ny() / 4, 1);
    box_ = {{j, j + 1},
            {0, along_x ? std::min(grid.nz, kLinesCompared) : grid.nz},
            {0, along_x ? grid.nx : std::min(grid.nx, kLinesCompared)}};
    for (std::size_t c = 0; const char* name : {"u", "v", "w"}) {
      values_.at(c).resize(box_.size());
      velocity.read(name, View::packed(values_.at(c++).data(), box_));
    }
  }

  Index cells() const { return along_x_ ? box_.x.size() : box_.z.size(); }

  // Between the `count` cells from one place on, and those from another.
  double squared_difference(Index first, Index second, Index count) const {
    const Index lines = box_.size() / cells();
    const Index along = along_x_ ? 1 : lines, across = along_x_ ? cells() : 1;
    double sum = 0;
    for (const std::vector<double>& values : values_)
      for (Index line = 0; line < lines; ++line)
        for (Index n = 0; n < count; ++n)
          sum += std::pow(values[line * across + (first + n) * along] -
                              values[line * across + (second + n) * along],
                          2);
    return sum;
  }

  // A field that is level at its ends, has a shorter period, or is its own mirror image, repeats
  // its first cells too.
  bool repeats(Index count) const {
    const Index last = cells() - count;
    const double others = std::min({squared_difference(0, count, count),
                                    squared_difference(last, last - count, count),
                                    squared_difference(count, last - 1, 1)});
    const double usual = squared_difference(0, 1, cells() - 1) / static_cast<double>(cells());
    return others > 1e-2 * usual && squared_difference(0, last, count) < kSameSquare * others;
  }

 private:
  bool along_x_;
  Box box_;
  std::array<std::vector<double>, 3> values_;
};

// The two least of the values seen, with their counts.
struct LeastTwo {
  std::map<double, Index> counts;

  void look_at(double value) {
    if (counts.size() == 2 && value > counts.rbegin()->first) return;
    ++counts[value];
    if (counts.size() > 2) counts.erase(std::prev(counts.end()));
  }
  double least() const { return counts.begin()->first; }
  double next() const { return counts.rbegin()->first; }
};

// A patch of dye may stand far out from the rest too, but it is neither tiny nor huge. Zeros are
// what a writer leaves where it wrote nothing, unless they are most of the field.
void require_no_mark(const LeastTwo& side, double sign, double spread, Index points,
                     const ScalarSettings& scalar) {
  constexpr double kFarOut = 10, kLeastMark = 99;
  constexpr Index kFewCells = 3;
  const double value = side.least();
  const Index cells = side.counts.begin()->second;
  const bool is_huge = std::abs(value) >= std::max(kLeastMark, 2 * std::abs(side.next()));
  if (spread > 0 && side.next() - value > kFarOut * spread &&
      (cells <= kFewCells || is_huge || (value == 0 && 2 * cells < points)))
    fail(
        "{} is {:g} in {} of its cells, far from the nearest other value, {:g}. That may stand for "
        "a missing value{}",
        scalar.name, sign * value, cells, sign * side.next(),
        value == 0 ? "; if it is meant, set initial.exact_zeros = true" : "");
}

[[noreturn]] void refuse_zeros(std::string_view name) {
  fail(
      "{} breaks off, and is exactly 0 in a part of the channel; its writer may have stopped "
      "early. If that is meant, set initial.exact_zeros = true",
      name);
}

}  // namespace

void require_no_repeated_cells(const Grid& grid, ArraySource& velocity) {
  for (const char axis : {'x', 'z'}) {
    const PeriodicLines lines(grid, velocity, axis == 'x');
    for (Index count = 1; count <= std::min(kMostRepeatedCells, lines.cells() / 3); ++count)
      if (lines.repeats(count))
        fail(
            "along {} it ends with its first {} again, as with a repeated end point or guard "
            "cells; store each cell of the period once",
            axis, count == 1 ? "cell" : fmt::format("{} cells", count));
  }
}

// The planes beside the walls are left out, since some writers put the walls' zeros there. A
// disturbance may be cut off sharply, but then leaves the other components level too.
void require_whole_velocity(const Grid& grid, ArraySource& velocity) {
  Box inner = grid.cells();
  inner.y = {1, grid.ny() - 1};
  const std::array names{"u", "v", "w"};
  std::array<Zeros, 3> zeros;
  std::ranges::transform(names, zeros.begin(),
                         [&](const char* name) { return zeros_of(velocity, name, inner); });
  if (zeros[0].are_a_hole) refuse_zeros("u");
  for (std::size_t c = 0; c < names.size(); ++c)
    if (zeros.at(c).lie_among_eddies &&
        (zeros.at((c + 1) % 3).varies_throughout || zeros.at((c + 2) % 3).varies_throughout))
      refuse_zeros(names.at(c));
}

void require_whole_scalar(const Grid& grid, ArraySource& arrays, const ScalarSettings& scalar,
                          bool zeros_may_be_unwritten) {
  LeastTwo low, high;
  const Zeros zeros =
      zeros_of(arrays, scalar.array_name(), grid.cells(), [&](std::span<const double> plane) {
        for (const double value : plane) {
          low.look_at(value);
          high.look_at(-value);
        }
      });
  if (zeros_may_be_unwritten && zeros.cut_across) refuse_zeros(scalar.name);
  const double spread = std::max(-high.next() - low.next(), span_of_given_values(scalar));
  for (const auto& [side, sign] : {std::pair{&low, 1.0}, std::pair{&high, -1.0}})
    if (zeros_may_be_unwritten || side->least() != 0)
      require_no_mark(*side, sign, spread, grid.points(), scalar);
  if (zeros_may_be_unwritten && zeros.are_a_hole) refuse_zeros(scalar.name);
}

}  // namespace millrace::inline files
