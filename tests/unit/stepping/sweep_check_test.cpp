#include "stepping/sweep_check.hpp"

#include <gtest/gtest.h>

#include "base/wrong_bits.hpp"

namespace millrace {
namespace {

// A column of one cell. Its ghosts are mirrored before a tile reads it, and again as more of the
// halo comes.
void sweep_a_column(bool is_struck) {
  std::array<double, 3> values{0, 1.5, 0};
  const View column{&values[1], {{0, 1}, {0, 1}, {0, 1}}, 1, 1};
  const Tile tile{{0, 1}, {0, 1}};
  ArraySums<double> sums(column, {{-1, 2}, {0, 1}, {0, 1}}, {&tile, 1}, 0, "the column");
  const auto mirror = [&] {
    values[2] = values[1];
    sums.take_cells(1);
  };
  sums.take_cells(0);
  SweepCheck<double> check(1);
  check.begin();
  check.add_field(sums);
  mirror();
  if (is_struck) values[1] = std::nextafter(values[1], 2);
  for (Index j = -1; j <= 1; ++j)
    check.after_reading(sums, tile, j, {bits_of(values[j + 1]), 0}, 0);
  mirror();
  check.finish();
}

TEST(SweepCheck, AGhostThatIsMirroredAgainDoesNotHideAFlipBesideTheWall) {
  EXPECT_NO_THROW(sweep_a_column(false));
  EXPECT_THROW(sweep_a_column(true), WrongBits);
}

}  // namespace
}  // namespace millrace
