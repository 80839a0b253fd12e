// The place that a formula is told for each of its cells.
#include <gtest/gtest.h>

#include "kernels/flow/formula_value-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace {
namespace {

namespace formula = kernels::HWY_NAMESPACE::formula;
using Place = formula::Place<formula::hn::CappedTag<double, 1>>;

double first_of(const Place::Value& value) { return formula::hn::GetLane(value.lanes); }

Grid eight_by_four() { return {4, 1, 8, 4, tanh_faces(4, 1)}; }

TEST(FormulaPlace, IsWhereTheFieldLivesInTheWallsFrame) {
  const Grid grid = eight_by_four();
  const Place place{&grid, 3.25, 1, 1};
  EXPECT_EQ(first_of(place.x(kU)), 3.75);
  EXPECT_EQ(first_of(place.x(kW)), 0);
  EXPECT_EQ(first_of(place.z(kW)), 0.25);
  EXPECT_EQ(first_of(place.z(kComponents)), 0.375);
}

TEST(FormulaPlace, OfAGhostIsThatOfItsOwner) {
  const Grid grid = eight_by_four();
  const Place ghost{&grid, 0.1, -1, -2}, owner{&grid, 0.1, 3, 6};
  EXPECT_EQ(first_of(ghost.x(kV)), first_of(owner.x(kV)));
  EXPECT_EQ(first_of(ghost.z(kV)), first_of(owner.z(kV)));
}

}  // namespace
}  // namespace millrace
HWY_AFTER_NAMESPACE();
