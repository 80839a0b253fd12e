// Each copy is judged by itself, and counts only if the intended disk has the intended bytes.
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include "saving/storage_cluster.hpp"
#include "saving/storage_link.hpp"

namespace millrace::inline saving::storage {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;
using testing::UnorderedElementsAre;

const Box kBlock{{0, 20}, {0, 17}, {0, 101}};

auto is_on(const NodeName& node) { return Field(&Damage::node, node); }

void refuse_writes(const StorageCluster& cluster, const NodeName& node) {
  std::filesystem::remove_all(incoming_folder(cluster.folder(node)));
  write_file_durably(incoming_folder(cluster.folder(node)), {});
}

// Any call on a path beneath it then fails, and not because there is no such file.
void make_unusable(const Path& path) {
  std::filesystem::remove_all(path);
  std::filesystem::create_symlink(path.filename(), path);
}

TEST(Verdicts, DamageIsReportedThoughTheCopyCannotBeWrittenAgain) {
  for (const Index place : {0, 2}) {
    StorageCluster cluster(6);
    const ShardRecord record = cluster.save(kSave, {kBlock}).shards.front();
    const auto [node, copy] = copies_of(kSave, record)[place];
    flip_byte(cluster.path_of(node, copy), 5000);
    refuse_writes(cluster, node);
    const ProtectResult result = cluster.protect(kSave, record, record.placement);
    EXPECT_THAT(result.damage, ElementsAre(is_on(node)));
    EXPECT_THAT(result.failed, ElementsAre(node));
  }
}

TEST(Verdicts, ACopyThatItsDiskCannotEvenFindIsDamaged) {
  for (const Index place : {0, 2}) {
    StorageCluster cluster(6);
    const ShardRecord record = cluster.save(kSave, {kBlock}).shards.front();
    const NodeName node = copies_of(kSave, record)[place].first;
    make_unusable(cluster.folder(node) / kSave.text());
    EXPECT_THAT(cluster.protect(kSave, record, record.placement).damage, ElementsAre(is_on(node)));
  }
}

TEST(Verdicts, ADiskThatOpensNoFileHoldsNothingAndTakesNothing) {
  StorageCluster cluster(1);
  cluster.save(kSave, {kBlock});
  make_unusable(cluster.folder("node00") / "disk-id");
  EXPECT_TRUE(eventually([&] { return cluster.keeper("node00").inventory().empty(); }));
  EXPECT_TRUE(cluster.keeper("node00").is_unwritable());
}

TEST(Verdicts, OneHoldersFailureHidesNeitherTheOthersNorWhatWasRebuilt) {
  StorageCluster cluster(6);
  const ShardRecord record = cluster.save(kSave, {kBlock}).shards.front();
  cluster.stop("node01");
  cluster.stop("node02");
  std::filesystem::remove_all(cluster.folder("node03") / kSave.text());
  const ProtectResult result = cluster.protect(kSave, record, record.placement);
  EXPECT_THAT(result.failed, UnorderedElementsAre("node01", "node02"));
  EXPECT_THAT(result.sound, UnorderedElementsAre("node00", "node03", "node04", "node05"));
  EXPECT_THAT(result.damage, ElementsAre(is_on("node03")));
}

TEST(Verdicts, AnyWorkerCanCheckAShardAndThatWritesNothing) {
  StorageCluster cluster(5);
  ShardRecord record = cluster.save(kSave, {kBlock}).shards.front();
  cluster.start({"bystander"});
  std::filesystem::remove_all(cluster.folder("node00") / kSave.text());
  NodeNames& holders = record.placement.holders;
  holders.set(std::ranges::find(holders, "node04") - holders.begin(), "");
  std::promise<ProtectResult> promise;
  cluster.keeper("bystander")
      .protect({kSave, record, record.placement, cluster.directory, true},
               [&](ProtectResult result) { promise.set_value(std::move(result)); });
  const ProtectResult result = promise.get_future().get();
  EXPECT_THAT(result.sound, UnorderedElementsAre("node01", "node02", "node03"));
  EXPECT_THAT(result.damage, ElementsAre(is_on("node00")));
  EXPECT_FALSE(std::filesystem::exists(cluster.folder("node00") / kSave.text()));
  EXPECT_THAT(cluster.keeper("bystander").inventory(), IsEmpty());
  cluster.stop("bystander");  // before the promise ends
}

TEST(Verdicts, AKeeperDoesNotAnswerForAnother) {
  StorageCluster cluster(4);
  for (auto& [node, address] : cluster.directory) address = cluster.directory.at("node00");
  const ProtectResult result = cluster.protect(kSave, cluster.write(kSave, Rank(0), kBlock));
  EXPECT_THAT(result.error, HasSubstr("its address leads to node00"));
  EXPECT_THAT(result.failed, SizeIs(3));
}

TEST(Verdicts, ARequestThatWasDamagedOnItsWayIsRefused) {
  const ClusterKey key{"a key for tests"};
  const Descriptor listener = listen_on({"127.0.0.1", 0});
  const StorageRequest request{StorageVerb::store, {{kSave, Rank(3)}, 1000, 0x1234567890abcdef}};
  auto sent = std::async(std::launch::async, [&] {
    BlockingLink link = connect_to_keeper("a", {{"a", {"127.0.0.1", port_of(listener)}}}, key,
                                          kStoragePatience, {});
    send(link, request);
    return link;
  });
  pollfd waiting{listener.get(), POLLIN, 0};
  ASSERT_EQ(::poll(&waiting, 1, 60'000), 1);
  BlockingLink link = BlockingLink::accepted(Descriptor(::accept(listener.get(), nullptr, nullptr)),
                                             key, kStoragePatience, {});
  Bytes frame;
  link.receive(frame);
  ASSERT_EQ(parse_storage_request(frame).copy, request.copy);
  const auto is_misread = [&] {
    try {
      return parse_storage_request(frame).copy != request.copy;
    } catch (const std::exception&) {
      return false;
    }
  };
  for (std::uint8_t& byte : frame) {
    byte ^= 1;
    EXPECT_FALSE(is_misread());
    byte ^= 1;
  }
}

TEST(Verdicts, AnUnsyncedShardIsReadBeforeItGetsItsName) {
  for (const bool is_repair : {true, false}) {
    for (const bool is_whole : {true, false}) {
      StorageCluster cluster(6);
      const ShardRecord record = cluster.save(kSave, {kBlock}).shards.front();
      const Copy whole = Copy::whole(kSave, record);
      const Path path = cluster.path_of("node00", whole);
      if (!is_whole) flip_byte(path, 100'000);
      std::filesystem::rename(path, unsynced_path(cluster.folder("node00"), whole));
      const ProtectResult result = cluster.protect(
          kSave, record, is_repair ? std::optional(record.placement) : std::nullopt);
      const bool succeeds = is_repair || is_whole;
      EXPECT_EQ(result.error.empty(), succeeds) << result.error;
      ASSERT_EQ(std::filesystem::exists(path), succeeds);
      if (succeeds) verify_on_disk(cluster.folder("node00"), whole, [] {});
    }
  }
}

TEST(Verdicts, NoFlippedBitOfAHeaderCostsTheChunks) {
  StorageCluster cluster(1);
  const Box small{{0, 2}, {0, 2}, {0, 4}};
  const Manifest manifest = cluster.save(kSave, {small});
  Bytes header = Copy::whole(kSave, manifest.shards[0]).header();
  File file(cluster.path_of("node00", Copy::whole(kSave, manifest.shards[0])), O_WRONLY);
  const auto is_read_and_reported = [&](ByteView stored) {
    file.write_at(0, stored);
    DatasetReader reader = cluster.reader(manifest);
    return reads_known_values(reader, "u", small) && reader.damage().size() == 1;
  };
  for (Index bit = 0; bit < 800; ++bit) {
    header[bit / 8] ^= 1 << bit % 8;
    ASSERT_TRUE(is_read_and_reported(header)) << bit;
    header[bit / 8] ^= 1 << bit % 8;
  }
  EXPECT_TRUE(is_read_and_reported(Bytes(kCopyHeaderBytes)));
}

TEST(Verdicts, NoFlippedBitOfAFragmentsVersionCostsItsChunks) {
  StorageCluster cluster(5);
  const ShardRecord record = cluster.save(kSave, {kBlock}).shards.front();
  const auto [node, copy] = copies_of(kSave, record).back();
  const Path path = cluster.path_of(node, copy);
  for (const bool has_list : {true, false}) {
    if (!has_list) drop_list(path, copy);
    for (int bit = 0; bit < 8; ++bit) {
      Bytes header = copy.with_list(has_list).header();
      header[std::string_view("millrace copy ").size()] ^= 1 << bit;
      File(path, O_WRONLY).write_at(0, header);
      const CopyReader reader(path, copy);
      EXPECT_THAT(reader.damage(), HasSubstr("header"));
      EXPECT_EQ(reader.copy(), copy.with_list(has_list));
    }
  }
}

TEST(Verdicts, ACopyWithOtherContentsOrANewerFormatIsNotRead) {
  StorageCluster cluster(1);
  const Manifest manifest = cluster.save(kSave, {kBlock});
  Manifest other = manifest;
  other.shards[0].checksum = checksum(bytes_of(std::string("other contents")));
  DatasetReader reader = cluster.reader(other);
  EXPECT_THROW(reads_known_values(reader, "u", kBlock), Unreadable);

  File(cluster.path_of("node00", Copy::whole(kSave, manifest.shards[0])), O_WRONLY)
      .write_at(0, bytes_of(std::string("millrace copy 2")));
  DatasetReader older = cluster.reader(manifest);
  EXPECT_THROW(reads_known_values(older, "u", kBlock), Unreadable);
}

TEST(Verdicts, CellsThatAreHeldTwiceDoNotMakeUpForOthers) {
  StorageCluster cluster(2);
  const Manifest manifest =
      cluster.save(kSave, {{{0, 4}, {0, 4}, {0, 5}}, {{0, 4}, {0, 4}, {2, 7}}});
  DatasetReader reader = cluster.reader(manifest);
  EXPECT_TRUE(reads_known_values(reader, "u", {{0, 4}, {0, 4}, {0, 7}}));
  EXPECT_THROW(reads_known_values(reader, "u", {{0, 4}, {0, 4}, {0, 8}}), Unreadable);
}

TEST(Verdicts, AFolderThatHasGoneIsNotMadeAgain) {
  StorageCluster cluster(2);
  std::filesystem::rename(cluster.folder("node01"), cluster.folder("moved"));
  EXPECT_THAT(cluster.protect(kSave, cluster.write(kSave, Rank(0), kBlock)).failed,
              ElementsAre("node01"));
  EXPECT_THROW(cluster.write(kSave, Rank(1), kBlock), std::runtime_error);
  EXPECT_FALSE(std::filesystem::exists(cluster.folder("node01")));
}

TEST(Verdicts, ACopyOnItsWayInStaysInTheInventory) {
  StorageCluster cluster(1);
  BlockingLink link =
      connect_to_keeper("node00", cluster.directory, cluster.key, kStoragePatience, {});
  send(link, StorageRequest{StorageVerb::store, {{kSave, Rank(0)}, 1000}});
  ASSERT_EQ(await_reply(link).outcome, StorageOutcome::ready);
  const DatasetId surveyed{"job-2"};
  create_folders(cluster.folder("node00") / surveyed.text());
  ASSERT_TRUE(eventually([&] { return cluster.keeper("node00").inventory().back() == surveyed; }));
  EXPECT_THAT(cluster.keeper("node00").inventory(), ElementsAre(kSave, surveyed));
}

TEST(Verdicts, AKeeperListsTheCopiesThatHaveTheirNames) {
  StorageCluster cluster(5);
  const ShardRecord record = cluster.save(kSave, {kBlock, kBlock}).shards[1];
  write_file_durably(cluster.folder("node00") / kSave.text() / "7.shard.unsynced", {});
  Keeper& keeper = cluster.keeper("node00");
  keeper.list({kSave});
  ASSERT_TRUE(eventually([&] { return !keeper.listings().empty(); }));
  const NodeNames& holders = record.placement.holders;
  const CopyKind fragment{2, std::ranges::find(holders, "node00") - holders.begin()};
  EXPECT_THAT(keeper.listings()[0].copies,
              UnorderedElementsAre(Pair(Rank(0), CopyKind{}), Pair(Rank(1), fragment)));
  keeper.list({});
  EXPECT_THAT(keeper.listings(), IsEmpty());
}

}  // namespace
}  // namespace millrace::inline saving::storage
