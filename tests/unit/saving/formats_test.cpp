#include <gmock/gmock.h>

#include <random>

#include "saving/fuzz_targets.hpp"

namespace millrace::inline saving::storage {
namespace {

using testing::HasSubstr;

Bytes mutate(ByteView valid, std::mt19937& random) {
  Bytes bytes(valid.begin(), valid.end());
  for (auto changes = 1 + random() % 3; changes > 0 && !bytes.empty(); --changes) {
    const auto place = bytes.begin() + static_cast<Index>(random() % bytes.size());
    if (const auto kind = random() % 16; kind == 0)
      bytes.erase(place, bytes.end());
    else if (kind == 1)
      bytes.erase(place);
    else if (kind == 2)
      bytes.insert(place, {0x1b, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff});  // 2^63 - 1
    else
      *place ^= 1U << random() % 8;
  }
  return bytes;
}

TEST(Formats, NoMutationOfAManifestRequestOrShardIsMisread) {
  const SavingFuzzTargets targets;
  std::mt19937 random(7);
  ASSERT_NO_THROW(targets.parse_with_sum(targets.valid_request()));
  ASSERT_TRUE(targets.shard(targets.valid_shard()));
  for (int trial = 0; trial < 2000; ++trial) {
    ASSERT_TRUE(targets.manifest(mutate(targets.valid_manifest(), random))) << trial;
    ASSERT_TRUE(targets.request(mutate(targets.valid_request(), random))) << trial;
    ASSERT_TRUE(targets.shard(mutate(targets.valid_shard(), random))) << trial;
  }
}

TEST(Formats, AManifestSurvivesBothEncodingsAndANewerOneIsRefused) {
  const auto manifest = decode<Manifest>(SavingFuzzTargets().valid_manifest());
  Json json = Json::parse(Json(manifest).dump());
  EXPECT_EQ(json.get<Manifest>().header.scalars.at("simulation"), (Bytes{1, 2, 3}));
  EXPECT_EQ(json.get<Manifest>().shards, manifest.shards);
  json["version"] = 4;
  EXPECT_THAT([&] { json.get<Manifest>(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("upgrade millrace")));
}

TEST(Formats, ADatasetsNameIsReadBackAndNothingElseIs) {
  const DatasetId id{"a-1-2.b_c", Attempt(3), Step(Index{1} << 40), DatasetKind::records};
  EXPECT_EQ(DatasetId::parse(id.text()), id);
  for (const char* other : {"", "incoming", "disk-id", "save--1-2", "save-a-01-2", "other-a-1-2"})
    EXPECT_EQ(DatasetId::parse(other), std::nullopt) << other;
}

TEST(Formats, APartOfAManifestKeepsTheArraysOfItsRow) {
  const Piece profile{"profile", {{0, 4}, {0, 1}, {0, 3}}};
  const auto field = [](Range y, Range z) { return Piece{"u", {y, z, {0, 8}}}; };
  const Manifest manifest{kSave,
                          {},
                          {{Rank(0), {field({0, 4}, {0, 4}), profile}},
                           {Rank(1), {field({0, 4}, {4, 8})}},
                           {Rank(2), {field({0, 4}, {8, 12})}},
                           {Rank(3), {field({4, 8}, {0, 12})}}}};
  EXPECT_THAT(manifest.part_for({Box{{0, 4}, {8, 12}, {0, 8}}}).shards,
              testing::ElementsAre(manifest.shards[0], manifest.shards[2]));
}

TEST(Formats, APartOfAManifestHasOnlyTheStatisticsOfTheHeightsThatARankKeeps) {
  Manifest manifest{kSave};
  for (Index n = 0; n < 4; ++n)
    manifest.shards.push_back({Rank(n),
                               {{"u", {{0, 4}, {0, 8}, {4 * n, 4 * n + 4}}},
                                {"statistics_moments", {{n, n + 1}, {0, 9}, {0, 17}}}}});
  EXPECT_THAT(manifest.part_for({Box{{0, 4}, {0, 8}, {5, 7}}}, {3, 4}).shards,
              testing::ElementsAre(manifest.shards[1], manifest.shards[3]));
}

// Saves outlive builds, so neither the files nor the code may change without a new version.
TEST(Formats, AManifestOfFourThousandShardsTakesAFewMegabytesAndARankIsSentTwoShardsOfIt) {
  constexpr Index kRows = 28;
  constexpr Index kColumns = 142;
  constexpr Index kSide = 54;
  std::vector<StorageNode> nodes;
  std::vector<NodeName> owners;
  for (Index i = 0; i < kRows * kColumns; ++i) {
    owners.push_back(fmt::format("node{:04}", i));
    nodes.push_back({owners.back(), fmt::format("rack{}", i / 20)});
  }
  Manifest manifest{kSave};
  for (const Placement& placement : place_shards(owners, nodes)) {
    const Index rank = std::ssize(manifest.shards);
    const Range y{rank / kColumns * kSide, (rank / kColumns + 1) * kSide};
    const Range z{rank % kColumns * kSide, (rank % kColumns + 1) * kSide};
    ShardRecord shard{.rank = Rank(rank), .checksum = ~std::uint64_t{0}, .placement = placement};
    for (const char* array : {"u", "v", "w", "p", "p_before"})
      shard.pieces.push_back({array, {y, z, {0, 8192}}});
    if (z.begin == 0) shard.pieces.push_back({"plane_means", {y, {0, 1}, {0, 2}}});
    manifest.shards.push_back(shard);
  }
  EXPECT_LT(encode(manifest).size(), 3'000'000);
  EXPECT_EQ(manifest.part_for({manifest.shards[2000].pieces[0].box}).shards.size(), 2);
}

TEST(Formats, TheStoredBytesAreThoseOfVersionTwoAndWithoutTheListsOfVersionOne) {
  StorageCluster cluster(11);
  const ShardRecord record = cluster.save(kSave, {{{0, 9}, {0, 17}, {0, 101}}}).shards.front();
  std::uint64_t second = 0, first = 0;
  for (const auto& [node, copy] : copies_of(kSave, record)) {
    const Path path = cluster.path_of(node, copy);
    second = checksum(bytes_of(read_file(path)), second);
    drop_list(path, copy);
    first = checksum(bytes_of(read_file(path)), first);
  }
  EXPECT_EQ(second, 15201030900545785562U);
  EXPECT_EQ(first, 7282806732232170917U);
}

}  // namespace
}  // namespace millrace::inline saving::storage
