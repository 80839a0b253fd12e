#include "files/export/field_plan.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "kernels/coding/exact_coding.hpp"

namespace millrace {
namespace {

std::vector<Box> blocks_of(const Box& cells, Index in_y, Index in_z, Index in_x) {
  std::vector<Box> blocks;
  for (Index j = 0; j < in_y; ++j)
    for (Index k = 0; k < in_z; ++k)
      for (Index i = 0; i < in_x; ++i)
        blocks.push_back({cells.y.part(j, in_y), cells.z.part(k, in_z), cells.x.part(i, in_x)});
  return blocks;
}

TEST(FieldPlan, ThePartsTilesCoverEachVariableOnceOnAnyLayout) {
  std::mt19937 random(14);
  const auto up_to = [&](Index most) { return static_cast<Index>(random() % most) + 1; };
  for (int trial = 0; trial < 300; ++trial) {
    const Index more = trial % 10 == 0 ? 100 : 1;  // for several bricks
    const Box cells{{0, 3 + up_to(more > 1 ? 40 : 9)},
                    {0, 3 + up_to(9 * more)},
                    {0, 3 + up_to(9 * more * more)}};
    const auto blocks = blocks_of(cells, up_to(3), up_to(4), up_to(3));
    const Selection selection{{{up_to(2) - 1, cells.y.end + 1 - up_to(2)},
                               {up_to(2) - 1, cells.z.end},
                               {up_to(2) - 1, cells.x.end}},
                              up_to(2),
                              up_to(3),
                              up_to(5)};
    std::multiset<std::array<Index, 3>> lines;
    for (Part part{1, up_to(20)}; part.number <= part.count; ++part.number) {
      const auto regions = regions_of(part, selection, blocks);
      for (const Tile& tile : tiles_of(regions, selection, blocks)) {
        ASSERT_EQ(tile.places.x, selection.written().x);
        Box stored = cells;
        if (tile.variable == Variable::v) ++stored.y.end;  // the upper wall
        ASSERT_EQ(tile.source.intersect(stored), tile.source);
        ASSERT_EQ(selection.places_of(tile.variable, regions[tile.region]).intersect(tile.places),
                  tile.places);
        for (Index j = tile.places.y.begin; j < tile.places.y.end; ++j)
          for (Index k = tile.places.z.begin; k < tile.places.z.end; ++k)
            lines.insert({index_of(tile.variable), j, k});
      }
    }
    const Box all = selection.written();
    ASSERT_EQ(std::ssize(lines), (kVariableCount * all.y.size() + 1) * all.z.size());
    ASSERT_EQ(std::set(lines.begin(), lines.end()).size(), lines.size());
  }
}

TEST(FieldPlan, PartsOfALargeFieldAreEqualAndReadWholePlanesOfFewBlocks) {
  const Box cells{{0, 512}, {0, 2160}, {0, 3840}};
  const Selection whole{cells, 1, 1, 1};
  for (const auto& blocks : {blocks_of(cells, 1, 24, 40), blocks_of(cells, 16, 60, 1)}) {
    for (Part part{1, 64}; part.number <= part.count; part.number += 7) {
      std::set<const Box*> machines;
      Index points = 0;
      for (const Tile& tile : tiles_of(regions_of(part, whole, blocks), whole, blocks)) {
        points += tile.variable == Variable::u ? tile.source.size() : 0;
        for (const Box& block : blocks) {
          const Box share = block.intersect(tile.source);
          if (share.empty()) continue;
          machines.insert(&block);
          ASSERT_EQ(share, (Box{share.y, block.z, block.x}));
          const Index layer = Bricks::kPlanes * block.z.size() * block.x.size();
          ASSERT_LE(share.size(), std::max<Index>(layer, 150'000));
        }
      }
      EXPECT_NEAR(points, cells.size() / 64.0, 90 * 3840);
      EXPECT_LE(machines.size(), 80);
    }
  }
}

TEST(FieldPlan, EachBrickIsReadOnceForAVariable) {
  const Box cells{{0, 75}, {0, 700}, {0, 1500}};
  for (const auto& blocks : {blocks_of(cells, 1, 1, 1), blocks_of(cells, 1, 2, 2),
                             blocks_of(cells, 1, 4, 16), blocks_of(cells, 3, 40, 1)}) {
    for (const Selection& selection :
         {Selection{cells, 1, 1, 1}, Selection{{{3, 70}, {9, 650}, {5, 300}}, 4, 3, 2}}) {
      std::set<std::pair<const Box*, Index>> read;
      for (const Tile& tile :
           tiles_of(regions_of({}, selection, blocks), selection, blocks, {Variable::u}))
        for (const Box& block : blocks)
          for (const Index brick : Bricks(block).meeting(block.intersect(tile.source)))
            ASSERT_TRUE(read.emplace(&block, brick).second);
      EXPECT_FALSE(read.empty());
    }
  }
}

}  // namespace
}  // namespace millrace
