#include "saving/joining.hpp"

#include <gtest/gtest.h>

#include <random>

namespace millrace {
namespace {

constexpr Range kAcross{0, 1000};

// A plane that every rank has a part in, and perhaps a line that only the first row has.
Manifest records_on(Index in_x, Index in_z, Index planes, Index lines) {
  Manifest manifest;
  for (Rank rank; rank.value < in_x * in_z; ++rank) {
    const Range z = kAcross.part(rank.value / in_x, in_z),
                x = kAcross.part(rank.value % in_x, in_x);
    ShardRecord shard{rank};
    if (planes > 0) shard.pieces.push_back({"plane", {{0, planes}, z, x}});
    if (lines > 0 && z.begin == 0) shard.pieces.push_back({"line", {{0, lines}, {0, 1}, x}});
    if (!shard.pieces.empty()) manifest.shards.push_back(shard);
  }
  return manifest;
}

TEST(JoinPlan, HoldsEachValueOnceAndNamesEverySourceHoweverThePartsAreCut) {
  std::mt19937_64 random(1);
  const auto pick = [&](Index count) { return static_cast<Index>(random() % count); };
  for (int trial = 0; trial < 40; ++trial) {
    std::vector<Manifest> manifests(2 + pick(4));
    std::vector<const Manifest*> parts;
    Index planes = 0, lines = 0;
    for (Manifest& manifest : manifests) {
      const Index own_planes = pick(3) * pick(40), own_lines = pick(3);
      manifest = records_on(1 + pick(12), 1 + pick(12), own_planes, own_lines);
      parts.push_back(&manifest);
      planes += own_planes;
      lines += own_lines;
    }
    const JoinPlan plan(parts);
    std::vector<ShardRecord> shards;
    Index bytes = 0;
    for (Index number = 0; number < plan.size(); ++number) {
      bytes += shards.emplace_back(plan.shard(number)).bytes;
      for (const Piece& piece : shards.back().pieces) {
        Index found = 0;
        for (const JoinSource& source : plan.sources(number, parts))
          found += cells_held(source.shards, piece.array, piece.box);
        ASSERT_EQ(found, piece.box.size());
      }
    }
    const Box plane{{0, planes}, kAcross, kAcross}, line{{0, lines}, {0, 1}, kAcross};
    EXPECT_EQ(cells_held(shards, "plane", plane), plane.size());
    EXPECT_EQ(cells_held(shards, "line", line), line.size());
    EXPECT_EQ(bytes, (plane.size() + line.size()) * Index{sizeof(double)});
  }
}

TEST(JoinPlan, MakesFewerShardsOfManySmallOnes) {
  const Manifest part = records_on(125, 80, 3, 3);
  const std::vector<const Manifest*> parts(4, &part);
  const JoinPlan plan(parts);
  EXPECT_EQ(plan.size(), 10'000 / 8);
  for (Index number = 0; number < plan.size(); ++number) {
    ASSERT_LE(plan.shard(number).pieces.size(), 3);
    for (const JoinSource& source : plan.sources(number, parts)) ASSERT_EQ(source.shards.size(), 8);
  }
}

TEST(JoinedId, TellsItsTermAndNamesAFolder) {
  const DatasetId part{"7", Attempt(3), Step(40), DatasetKind::records};
  const DatasetId joined = joined_id(part, 12, 345);
  EXPECT_FALSE(term_that_joins(part));
  EXPECT_EQ(term_that_joins(joined), 12);
  EXPECT_EQ(DatasetId::parse(joined.text()), joined);
}

}  // namespace
}  // namespace millrace
