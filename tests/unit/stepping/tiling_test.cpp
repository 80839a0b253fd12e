#include "stepping/tiling.hpp"

#include <gtest/gtest.h>

namespace millrace {
namespace {

Tiling tiling_of(Index rows, Index cells, int threads) {
  return {{{0, 8}, {0, rows}, {0, cells}}, Layout::of_ranks(3, 3), threads, kVectorValues<float>};
}

TEST(Tiling, GivesEachThreadOneTileWhereWaitingForTheHaloCostsLess) {
  for (const int threads : {4, 8}) {
    const Tiling tiling = tiling_of(180, 192, threads);
    EXPECT_EQ(std::ssize(tiling.tiles), threads);
    EXPECT_EQ(std::ssize(tiling.needing(HaloPart::all)), threads);
  }
}

TEST(Tiling, LeavesMostOfADeepBlockToBeSweptWhileTheHaloTravels) {
  const Tiling tiling = tiling_of(1080, 256, 4);
  Index rows = 0;
  for (const Tile& tile : tiling.needing(HaloPart::all)) rows += tile.z.size();
  EXPECT_EQ(rows, 12);
}

}  // namespace
}  // namespace millrace
