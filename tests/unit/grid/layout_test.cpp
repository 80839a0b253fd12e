#include "grid/layout.hpp"

#include <gmock/gmock.h>

#include "base/json.hpp"
#include "grid/kept_heights.hpp"

namespace millrace {
namespace {

Layout even(const Grid& grid, Index in_x, Index in_z) {
  return Layout::even(grid, in_x, in_z, PressureMethod::transpose2, Scheme::rk3);
}

TEST(Grid, StretchedFacesAreExactlySymmetric) {
  const std::vector<double> faces = tanh_faces(37, 2.3);
  EXPECT_EQ(faces.front(), -1);
  for (Index j = 0; j <= 37; ++j) EXPECT_EQ(faces[j], -faces[37 - j]);
}

TEST(Layout, BlocksTileAHundredBillionPoints) {
  const Grid grid{25, 9, 10240, 7680, tanh_faces(1536, 2.8)};
  const Layout layout = even(grid, 28, 142);
  Index points = 0;
  for (Rank rank; rank.value < layout.ranks(); ++rank) points += layout.block(rank, grid).size();
  EXPECT_EQ(points, 120'795'955'200);
}

// The leader asks this of every count that a job allows. A search along x would never end here.
TEST(Layout, ShapesAreSoughtAlongTheShorterSideOfTheGrid) {
  constexpr Index kMany = Index{1} << 40;
  using Shapes = std::vector<std::array<Index, 2>>;
  const std::vector<double> faces = tanh_faces(4, 0);
  const Index two = 2 * kThinnestBlock;
  EXPECT_EQ(shapes_of({1, 1, kMany * kThinnestBlock, two, faces}, 2 * kMany), (Shapes{{kMany, 2}}));
  EXPECT_EQ(shapes_of({1, 1, two, kMany * kThinnestBlock, faces}, 2 * kMany), (Shapes{{2, kMany}}));
  EXPECT_EQ(shapes_of({1, 1, 2 * two, 2 * two, faces}, 4), (Shapes{{1, 4}, {2, 2}, {4, 1}}));
}

TEST(Layout, ReachIsMutual) {
  const Layout layout = even({1, 1, 30, 30, tanh_faces(4, 0)}, 3, 5);
  for (Rank rank; rank.value < layout.ranks(); ++rank)
    for (const Rank other : layout.reachable(rank))
      EXPECT_THAT(layout.reachable(other), testing::Contains(rank));
}

TEST(Layout, IdTellsCutsAndMethodsApart) {
  const Layout layout = even({1, 1, 30, 30, tanh_faces(4, 0)}, 2, 2);
  Layout recut = layout, other_method = layout;
  ++recut.z_cuts[1];
  other_method.pressure = PressureMethod::transpose4;
  EXPECT_NE(layout.id(), recut.id());
  EXPECT_NE(layout.id(), other_method.id());
}

TEST(Layout, EachHeightHasOneKeeper) {
  for (const Index ny : {4, 19, 512})
    for (const Layout& layout :
         {Layout::of_ranks(1, 1), Layout::of_ranks(7, 3), Layout::of_ranks(40, 24)}) {
      Index kept = 0;
      for (Rank rank; rank.value < layout.ranks(); ++rank)
        kept += kept_heights(layout, rank, ny).size();
      EXPECT_EQ(kept, ny);
      for (Index j = 0; j < ny; ++j)
        EXPECT_TRUE(kept_heights(layout, keeper_of_height(layout, j, ny), ny).contains(j));
    }
}

TEST(Layout, OneThatWasCutInYIsNeverTakenForAnUprightOne) {
  const Json stored = Json::parse(
      R"({"y_cuts": [0, 15, 30], "z_cuts": [0, 10, 20, 30], "pressure": "transpose2", "scheme": "rk3"})");
  const Layout old = stored, same_cuts = even({1, 1, 30, 30, tanh_faces(30, 0)}, 2, 3);
  EXPECT_EQ(old.ranks(), 6);
  EXPECT_NE(old, same_cuts);
  EXPECT_EQ(decode<Layout>(encode(old)), old);
  EXPECT_EQ(decode<Layout>(encode(same_cuts)), same_cuts);
}

}  // namespace
}  // namespace millrace
