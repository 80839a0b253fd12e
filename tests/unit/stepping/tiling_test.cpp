#include "stepping/tiling.hpp"

#include <gtest/gtest.h>

namespace millrace {
namespace {

Tiling tiling_of(Index rows, Index cells, int threads, Index scalars = 0) {
  return {{{0, 8}, {0, rows}, {0, cells}},
          Layout::of_ranks(3, 3),
          threads,
          kVectorValues<float>,
          scalars};
}

TEST(Tiling, GivesEachThreadOneTileWhereWaitingForTheHaloCostsLess) {
  for (const int threads : {4, 8}) {
    const Tiling tiling = tiling_of(180, 96, threads);
    EXPECT_EQ(std::ssize(tiling.tiles), threads);
    EXPECT_EQ(std::ssize(tiling.needing(HaloPart::all)), threads);
  }
}

TEST(Tiling, SharesEvenlyABlockWhoseSheetsNeedMoreTiles) {
  for (const int threads : {4, 8}) {
    const Tiling tiling = tiling_of(180, 192, threads);
    EXPECT_EQ(tiling.tiles.size(), 8) << threads;
    EXPECT_EQ(tiling.needing(HaloPart::all).size(), 8) << threads;
  }
}

TEST(Tiling, CutsAPencilSoThatItsSheetsStayInTheCache) {
  EXPECT_EQ(tiling_of(90, 96, 1).tiles.size(), 2);
  EXPECT_EQ(tiling_of(138, 128, 1).tiles.size(), 4);
  EXPECT_EQ(tiling_of(90, 96, 1, 4).tiles.size(), 4);
  EXPECT_EQ(tiling_of(96, 480, 1, 4).tiles.size(), 4) << "thinner ones would repeat too much";
}

TEST(Tiling, LeavesMostOfADeepBlockToBeSweptWhileTheHaloTravels) {
  const Tiling tiling = tiling_of(1080, 256, 4);
  Index rows = 0;
  for (const Tile& tile : tiling.needing(HaloPart::all)) rows += tile.z.size();
  EXPECT_EQ(rows, 12);
}

}  // namespace
}  // namespace millrace
