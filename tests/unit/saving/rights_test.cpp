#include "saving/rights.hpp"

#include <gmock/gmock.h>

#include "saving/shard_upload.hpp"
#include "saving/storage_cluster.hpp"
#include "saving/storage_link.hpp"

namespace millrace::inline saving::storage {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const Box kBlock{{0, 20}, {0, 16}, {8, 72}};
const ShardId kSlab{{"upload1", Attempt(0), Step(0), DatasetKind::upload}, Rank(0)};
const Index kSlabBytes = kBlock.size() * Index{sizeof(double)};

void known_payload(const std::function<void(ByteView)>& add) {
  const KnownArray u("u", kBlock);
  for (Index j = kBlock.y.begin; j < kBlock.y.end; ++j)
    for (Index k = kBlock.z.begin; k < kBlock.z.end; ++k)
      add(bytes_of(std::span(u.view().line(j, k), kBlock.x.size())));
}

class Rights : public testing::Test {
 protected:
  Rights() { honour_rights(0, monotonic_seconds() + 3600); }
  void honour_rights(Index era, double until) {
    for (const auto& [name, address] : cluster_.directory)
      cluster_.keeper(name).honour_rights(era, until);
  }
  bool reads(const TlsKey& right) {
    return reads_known_values(*DatasetReader::with_right(save_, cluster_.directory, right), "u",
                              kBlock);
  }
  void send_slab(const Copy& copy, const TlsKey& right) {
    send_shard(copy, known_payload, "node02", cluster_.directory, right);
  }
  TlsKey reading(const JobId& job, double age = 0) const {
    return right_to_read(cluster_.key, job, unix_seconds() - age);
  }
  TlsKey storing() const { return right_to_store(cluster_.key, kSlab, kSlabBytes, unix_seconds()); }

  StorageCluster cluster_{6};
  Manifest save_ = cluster_.save(kSave, {kBlock});
  Copy slab_{kSlab, kSlabBytes, shard_checksum(kSlab, kSlabBytes, known_payload)};
};

TEST_F(Rights, NoneIsHonouredOnceTheLeadersWordHasLapsed) {
  honour_rights(0, monotonic_seconds());
  EXPECT_THROW(reads(reading(kSave.job)), Unreadable);
  honour_rights(0, monotonic_seconds() + 3600);
  EXPECT_TRUE(reads(reading(kSave.job)));
}

TEST_F(Rights, NoneOutlastsTheKeyThatGaveItEvenOnAnOpenLink) {
  const auto reader = DatasetReader::with_right(save_, cluster_.directory, reading(kSave.job));
  const auto advance = [&] { cluster_.key.advance_to(cluster_.key.ring().next()); };
  advance();
  advance();
  EXPECT_TRUE(reads_known_values(*reader, "u", kBlock));
  advance();
  EXPECT_THROW(reads_known_values(*reader, "v", kBlock), Unreadable);
  EXPECT_TRUE(reads(reading(kSave.job)));
}

TEST_F(Rights, NoneReplacesTheKey) {
  BlockingLink link =
      connect_to_keeper("node02", cluster_.directory, storing(), kStoragePatience, {});
  send(link, StorageRequest{
                 .verb = StorageVerb::rekey, .copy = slab_, .ring = cluster_.key.ring().next()});
  EXPECT_THROW(await_reply(link), StorageRefusal);
  EXPECT_EQ(cluster_.key.ring().stage, 0);
}

TEST_F(Rights, AClientReadsAShardFromItsOwnerOrRebuildsItFromFragments) {
  EXPECT_TRUE(reads(reading(kSave.job)));
  cluster_.destroy("node00");
  cluster_.destroy(save_.shards[0].placement.holders[0]);
  EXPECT_TRUE(reads(reading(kSave.job)));
}

TEST_F(Rights, ARightToReadIsForOneJobAndAShortTime) {
  EXPECT_THAT([&] { reads(reading("job-")); }, ThrowsMessage<Unreadable>(HasSubstr("not allow")));
  EXPECT_THAT([&] { reads(reading(kSave.job, kRightSeconds + 2)); },
              ThrowsMessage<Unreadable>(HasSubstr("expired")));
  EXPECT_THROW(reads({reading(kSave.job).identity, reading("job-2").secret}), Unreadable);
  EXPECT_THROW(reads(storing()), Unreadable);
  EXPECT_THROW(send_slab(slab_, reading(kSlab.dataset.job)), StorageRefusal);
}

TEST_F(Rights, ARightToStoreIsForOneShardOfOneSize) {
  Copy other = slab_;
  other.shard.rank = Rank(1);
  EXPECT_THROW(send_slab(other, storing()), StorageRefusal);
  other = slab_;
  other.shard_bytes *= 10;
  EXPECT_THROW(send_slab(other, storing()), StorageRefusal);

  BlockingLink link =
      connect_to_keeper("node02", cluster_.directory, storing(), kStoragePatience, {});
  send(link, StorageRequest{StorageVerb::protect, slab_, {}, ProtectTask{}});
  EXPECT_THROW(await_reply(link), StorageRefusal);
}

TEST_F(Rights, AnUploadSurvivesTheLossOfItsOwnerAndCanBeRepeated) {
  const ShardRecord record{Rank(0),
                           {{"u", kBlock}},
                           kSlabBytes,
                           slab_.shard_checksum,
                           place_shards(std::array{NodeName("node02")}, cluster_.nodes).front()};
  const auto protect = [&] {
    protect_sent_shard(kSlab.dataset, record, cluster_.directory, cluster_.key);
  };
  EXPECT_THROW(protect(), StorageRefusal);
  for (int time = 0; time < 2; ++time) {
    send_slab(slab_, storing());
    protect();
  }
  cluster_.destroy("node02");
  DatasetReader reader = cluster_.reader({kSlab.dataset, {}, {record}});
  EXPECT_TRUE(reads_known_values(reader, "u", kBlock));
}

TEST_F(Rights, ARightToStoreReplacesNoOtherContents) {
  send_slab(slab_, storing());
  const std::string stored = read_file(cluster_.path_of("node02", slab_));
  const Payload zeros = [](const auto& add) { add(Bytes(kSlabBytes)); };
  const Copy other{kSlab, kSlabBytes, shard_checksum(kSlab, kSlabBytes, zeros)};
  EXPECT_THROW(send_shard(other, zeros, "node02", cluster_.directory, storing()), StorageRefusal);
  EXPECT_TRUE(read_file(cluster_.path_of("node02", slab_)) == stored);
}

TEST_F(Rights, AShardThatChangesWhileItIsSentIsNotStored) {
  ++slab_.shard_checksum;
  EXPECT_THAT([&] { send_slab(slab_, storing()); },
              ThrowsMessage<std::runtime_error>(HasSubstr("changed")));
  EXPECT_FALSE(std::filesystem::exists(cluster_.path_of("node02", slab_)));
}

}  // namespace
}  // namespace millrace::inline saving::storage
