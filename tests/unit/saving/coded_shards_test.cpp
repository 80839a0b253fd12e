#include <gmock/gmock.h>

#include <cstring>
#include <random>

#include "base/json.hpp"
#include "base/wrong_bits.hpp"
#include "saving/coded_shard.hpp"
#include "saving/storage_cluster.hpp"

namespace millrace::inline saving::storage {
namespace {

using testing::HasSubstr;

// Of several bricks along each axis.
const Box kBlock{{3, 22}, {5, 175}, {2, 133}};
const ShardId kShard{kSave, Rank(0)};

Bytes coded(std::span<const NamedArray> arrays, int threads = 1) {
  ThreadPool pool(threads);
  Bytes bytes;
  coded_payload(arrays,
                pool)([&](ByteView run) { bytes.insert(bytes.end(), run.begin(), run.end()); });
  return bytes;
}

TEST(CodedShards, AnyBoxOfEachFormIsReadAsItWasSavedWithoutItsOwner) {
  StorageCluster cluster(5);
  cluster.codes_shards = true;
  const Manifest manifest = cluster.save_parts(kSave, {kBlock});
  const ShardRecord& shard = manifest.shards.front();
  EXPECT_LT(shard.bytes, 0.6 * static_cast<double>(plain_bytes(shard)));
  EXPECT_EQ(Json(manifest).at("version"), 3);
  std::mt19937 random(3);
  const auto within = [&](Range whole) {
    const Index begin = whole.begin + static_cast<Index>(random() % whole.size());
    return Range{begin, begin + 1 + static_cast<Index>(random() % (whole.end - begin))};
  };
  DatasetReader reader = cluster.reader(manifest, {"node00", "node01"});
  for (const auto& [array, form] : kArraysOfEachForm) {
    EXPECT_TRUE(reads_known_parts(reader, array, kBlock, form));
    for (int trial = 0; trial < 10; ++trial)
      EXPECT_TRUE(reads_known_parts(reader, array,
                                    {within(kBlock.y), within(kBlock.z), within(kBlock.x)}, form));
  }
}

TEST(CodedShards, TheBytesAreThoseOfFormatOneOnAnyThreads) {
  const SplitArray u = known_parts("u", kBlock, {true, true}), w = known_parts("w", kBlock, {});
  const std::array<NamedArray, 3> arrays{{{"u", u.view()}, {"none", View()}, {"w", w.view()}}};
  for (const int threads : {1, 2, 5, 9})
    EXPECT_EQ(checksum(coded(arrays, threads)), 3313892088734157407U);
}

TEST(CodedShards, ABoxNeedsOnlyItsOwnBricksAndPlanesInTurnFetchEachOnce) {
  const KnownArray u("u", kBlock);
  const std::array arrays{u.named()};
  const Bytes payload = coded(arrays);
  const ShardRecord shard{Rank(0), std::vector{Piece::of(arrays[0])}, std::ssize(payload)};
  Index fetched = 0;
  const auto fetch = [&](std::span<const Index> numbers, const auto& use) {
    Bytes chunks(numbers.size() * kChunkBytes);
    for (Index place = 0; const Index number : numbers) {
      const ByteView rest = ByteView(payload).subspan(number * kPayloadBytes);
      std::memcpy(&chunks[place++ * kChunkBytes], rest.data(),
                  std::min(std::ssize(rest), kPayloadBytes));
    }
    fetched += std::ssize(chunks);
    use(chunks);
  };
  Gather gather(fetch, 1);
  BrickReader().read(gather, shard, 0, {{12, 13}, {9, 30}, {70, 80}}, [](auto&) {});
  EXPECT_LT(std::exchange(fetched, 0), shard.bytes / 6);
  BrickReader reader;
  for (Index j = kBlock.y.begin; j < kBlock.y.end; ++j)
    reader.read(gather, shard, 0, {{j, j + 1}, kBlock.z, kBlock.x}, [](auto&) {});
  EXPECT_LT(fetched, 1.1 * static_cast<double>(shard.bytes));
}

// The share of noise takes it from far below the expected size to the plain one.
TEST(CodedShards, NoneIsLongerThanItsArraysWhateverTheyHold) {
  StorageCluster cluster(1);
  const NodeName owner = StorageCluster::name(0);
  const Box box{{0, 40}, {0, 50}, {0, 64}};
  for (const Index noisy_planes : {0, 24, 32, 40}) {
    std::vector<float> values(box.size()), read(box.size());
    std::mt19937 random(4);
    std::generate_n(values.begin(), noisy_planes * box.size() / box.y.size(),
                    [&] { return std::bit_cast<float>(static_cast<std::uint32_t>(random())); });
    const DatasetId id{"job", Attempt(1), Step(noisy_planes)};
    ShardRecord record =
        write_shard(cluster.folder(owner), {id, Rank(0)},
                    std::array{NamedArray{"u", BasicView<float>::packed(values.data(), box)}});
    EXPECT_LE(record.bytes, plain_bytes(record));
    EXPECT_EQ(is_coded(record), noisy_planes < 40);
    record.placement.owner = owner;
    ASSERT_EQ(cluster.protect(id, record).error, "");
    const Copy whole = Copy::whole(id, record);
    EXPECT_EQ(std::filesystem::file_size(cluster.path_of(owner, whole)), whole.file_bytes());
    std::vector<double> profile(box.y.size());
    cluster.reader({id, {}, {record}})
        .read_split("u", BasicView<float>::packed(read.data(), box), profile);
    EXPECT_TRUE(std::ranges::equal(bytes_of(std::span(read)), bytes_of(std::span(values))));
  }
}

// As when a bit flips in the coder, before the chunks are sealed.
TEST(CodedShards, OneThatWasCodedWronglyIsNeitherProtectedNorRead) {
  StorageCluster cluster(3);
  const NodeName owner = StorageCluster::name(0);
  const Box box{{0, 12}, {0, 30}, {0, 50}};
  const KnownArray u("u", box);
  const std::array arrays{u.named()};
  const Bytes sound = coded(arrays);
  const Index size = std::ssize(sound);
  for (const Index place : {Index{0}, Index{4}, size / 4, size * 7 / 8, size - 32, size - 24}) {
    Bytes payload = sound;
    payload[place] ^= 4;
    const DatasetId id{"job", Attempt(1), Step(place)};
    ShardRecord record = write_shard(
        cluster.folder(owner), id, {Rank(0), std::vector{Piece::of(arrays[0])}, size},
        [&](const auto& add) { add(payload); }, {}, WriteClass::save);
    record.placement = place_shards({&owner, 1}, cluster.nodes).front();
    const ProtectResult result = cluster.protect(id, record);
    EXPECT_THAT(result.error, HasSubstr("wrong bits")) << place;
    EXPECT_EQ(result.culprit, owner);
    EXPECT_TRUE(result.has_slipped);
    for (const auto& [node, copy] : copies_of(id, record))
      EXPECT_FALSE(std::filesystem::exists(cluster.path_of(node, copy)));

    const Copy whole = Copy::whole(id, record);
    std::filesystem::rename(unsynced_path(cluster.folder(owner), whole),
                            cluster.path_of(owner, whole));
    DatasetReader reader = cluster.reader({id, {}, {record}});
    EXPECT_THROW(reads_known_values(reader, "u", box), WrongBits) << place;
  }
}

TEST(CodedShards, ALargeOneOverwritesADeadOneOfAnotherSize) {
  StorageCluster cluster(1);
  cluster.codes_shards = true;
  const Path spare = spare_path(cluster.folder("node00"));
  const auto save = [&](Index step, Index planes) {
    return cluster.save({"job", Attempt(1), Step(step)}, {{{0, planes}, {0, 20}, {0, 1000}}});
  };
  Manifest dead = save(1, 60), live = save(2, 60);
  for (const Index planes : {70, 55}) {
    cluster.keeper("node00").remove(dead.id);
    ASSERT_TRUE(eventually([&] { return std::filesystem::exists(spare); }));
    dead = std::exchange(live, save(live.id.step.value + 1, planes));
    EXPECT_FALSE(std::filesystem::exists(spare));
    const Copy whole = Copy::whole(live.id, live.shards[0]);
    EXPECT_EQ(std::filesystem::file_size(cluster.path_of("node00", whole)), whole.file_bytes());
    DatasetReader reader = cluster.reader(live);
    EXPECT_TRUE(reads_known_values(reader, "v", live.shards[0].pieces[1].box));
  }
}

TEST(CodedShards, ALostShardIsMadeAgainCodedOrPlainAsItWas) {
  const TemporaryFolder folder;
  const KnownArray u("u", {{0, 12}, {0, 30}, {0, 50}});
  const std::array arrays{u.named()};
  const ShardRecord first = write_shard(folder.path(), kShard, arrays);
  const ShardRecord plain = write_plain_shard(folder.path(), kShard, arrays);
  EXPECT_TRUE(is_coded(first));
  EXPECT_FALSE(is_coded(plain));
  EXPECT_EQ(write_shard(folder.path(), kShard, arrays, first.checksum), first);
  EXPECT_EQ(write_shard(folder.path(), kShard, arrays, plain.checksum), plain);
  EXPECT_THROW(write_shard(folder.path(), kShard, arrays, plain.checksum + 1), OtherContents);
  EXPECT_FALSE(may_exist(unsynced_path(folder.path(), Copy::whole(kSave, plain))));
}

}  // namespace
}  // namespace millrace::inline saving::storage
