#include <gmock/gmock.h>
#include <sys/stat.h>

#include <random>

#include "base/error.hpp"
#include "saving/repair_plans.hpp"
#include "saving/storage_cluster.hpp"
#include "saving/storage_link.hpp"

namespace millrace::inline saving::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Box kBlock{{0, 20}, {0, 17}, {0, 101}};

Index entries_in(const Path& folder) {
  std::error_code missing;
  return std::distance(std::filesystem::directory_iterator(folder, missing), {});
}

ino_t inode_of(const Path& path) {
  struct stat status {};
  EXPECT_EQ(::stat(path.c_str(), &status), 0) << path;
  return status.st_ino;
}

std::vector<NodeName> blamed(const ProtectResult& result) {
  std::vector<NodeName> nodes;
  nodes.reserve(result.damage.size());
  for (const Damage& damage : result.damage) nodes.push_back(damage.node);
  return nodes;
}

void expect_all_copies_sound(StorageCluster& cluster, const ShardRecord& record) {
  for (const auto& [node, copy] : copies_of(kSave, record))
    CopyReader(cluster.path_of(node, copy), copy).verify([] {});
  DatasetReader reader = cluster.reader({kSave, {}, {record}}, {record.placement.owner});
  EXPECT_TRUE(reads_known_values(reader, "v", kBlock));
}

TEST(Keeper, ProtectingAgainRewritesNothing) {
  StorageCluster cluster(11);
  const ShardRecord record = cluster.save(kSave, {kBlock}).shards.front();
  const auto inodes = [&] {
    std::vector<ino_t> found;
    for (const auto& [node, copy] : copies_of(kSave, record))
      found.push_back(inode_of(cluster.path_of(node, copy)));
    return found;
  };
  const auto before = inodes();
  const ProtectResult result = cluster.protect(kSave, record);
  EXPECT_EQ(result.error, "");
  EXPECT_THAT(result.damage, IsEmpty());
  EXPECT_EQ(inodes(), before);
}

TEST(Keeper, AScrubRepairsDamageAnywhereAndNamesItsMachine) {
  std::mt19937 random(6);
  for (const Index size : {3, 11}) {
    StorageCluster cluster(size);
    const ShardRecord record = cluster.save(kSave, {kBlock}).shards.front();
    for (const auto& [node, copy] : copies_of(kSave, record)) {
      const Path path = cluster.path_of(node, copy);
      const std::string original = read_file(path);
      for (const Index offset :
           {Index{-1}, Index{20}, copy.file_bytes() - 1, Index(random() % copy.file_bytes())}) {
        offset < 0 ? void(std::filesystem::remove(path)) : flip_byte(path, offset);
        const ProtectResult result = cluster.protect(kSave, record, record.placement);
        ASSERT_EQ(result.error, "");
        ASSERT_THAT(blamed(result), ElementsAre(node));
        ASSERT_TRUE(read_file(path) == original);
      }
    }
  }
}

TEST(Keeper, ProtectionIsRebuiltAfterEachLossAsTheClusterDwindlesAndGrows) {
  StorageCluster cluster(13);
  ShardRecord record = cluster.save(kSave, {kBlock}).shards.front();
  const auto repair = [&] {
    const Placement source = record.placement;
    record.placement = rebuilt_on(source, cluster.nodes).value();
    const ProtectResult result = cluster.protect(kSave, record, source);
    ASSERT_EQ(result.error, "");
    ASSERT_THAT(result.damage, IsEmpty());
    expect_all_copies_sound(cluster, record);
  };
  for (const Index data_fragments : {7, 4, 1}) {
    for (const NodeName& node :
         {record.placement.owner, record.placement.holders[0], record.placement.holders[2]})
      cluster.destroy(node);
    repair();
    EXPECT_EQ(record.placement.data_fragments, data_fragments);
  }
  cluster.destroy(record.placement.owner);
  cluster.start({"newcomer"});
  repair();
  EXPECT_EQ(protection_of({&record.placement, 1}, cluster.nodes).workers, 3);
}

TEST(Keeper, AShardBeyondRepairIsReportedAndNoMachineIsBlamedForIt) {
  StorageCluster cluster(6);
  ShardRecord record = cluster.save(kSave, {kBlock}).shards.front();
  const Placement source = record.placement;
  for (const char* node : {"node00", "node01", "node02", "node03"}) cluster.destroy(node);
  record.placement = {"node04", 1, {"node05"}};
  const ProtectResult result = cluster.protect(kSave, record, source);
  EXPECT_THAT(result.error, HasSubstr("too few sound copies"));
  EXPECT_EQ(result.culprit, "");
  EXPECT_EQ(entries_in(incoming_folder(cluster.folder("node04"))), 0);
}

TEST(Keeper, AHolderThatIsDownIsTheCulpritAndASecondTrySucceeds) {
  StorageCluster cluster(6);
  const ShardRecord record = cluster.write(kSave, Rank(0), kBlock);
  cluster.stop("node03");
  EXPECT_EQ(cluster.protect(kSave, record).culprit, "node03");
  cluster.start({"node03"});
  EXPECT_EQ(cluster.protect(kSave, record).error, "");
  expect_all_copies_sound(cluster, record);
}

TEST(Keeper, AHoldersPauseOfFiveSecondsIsNoErrorAndItIsNamedAsSlowest) {
  StorageCluster cluster(6);
  const ShardRecord record = cluster.write(kSave, Rank(0), kBlock);
  cluster.stop("node03");
  Descriptor listener = listen_on({"127.0.0.1", 0});
  cluster.directory["node03"] = {"127.0.0.1", port_of(listener)};
  auto future = cluster.begin_protecting(kSave, record);
  std::this_thread::sleep_for(Seconds(5));
  const Keeper late("node03", cluster.folder("node03"), std::move(listener), cluster.key);
  const ProtectResult result = future.get();
  EXPECT_EQ(result.error, "");
  EXPECT_EQ(result.slowest, "node03");
}

TEST(Keeper, ANewPlacementCancelsTheWaitForASilentHolder) {
  StorageCluster cluster(12);
  ShardRecord record = cluster.write(kSave, Rank(0), kBlock);
  cluster.stop("node03");
  const Descriptor never_answers = listen_on({"127.0.0.1", 0});
  cluster.directory["node03"] = {"127.0.0.1", port_of(never_answers)};
  auto first = cluster.begin_protecting(kSave, record);
  record.placement = rebuilt_on(record.placement, cluster.nodes).value();
  EXPECT_EQ(cluster.protect(kSave, record).error, "");
  EXPECT_THAT(first.get().error, HasSubstr("cancelled"));
  expect_all_copies_sound(cluster, record);
}

TEST(Keeper, FragmentsThatKeepTheirPlacesAreNotSentAgain) {
  StorageCluster cluster(12);
  ShardRecord record = cluster.write(kSave, Rank(0), {{0, 64}, {0, 100}, {0, 101}});
  cluster.keeper("node00").make_way_for({.step_seconds = 1});
  auto first = cluster.begin_protecting(kSave, record);
  const NodeName leaver = record.placement.holders[2], stayer = record.placement.holders[3];
  ASSERT_TRUE(eventually([&] { return !cluster.keeper(stayer).inventory().empty(); }));
  std::erase_if(cluster.nodes, [&](const StorageNode& node) { return node.name == leaver; });
  record.placement = rebuilt_on(record.placement, cluster.nodes).value();
  EXPECT_EQ(cluster.protect(kSave, record).error, "");
  EXPECT_THAT(first.get().sound, testing::Contains(stayer));
  expect_all_copies_sound(cluster, record);
}

TEST(Keeper, AShardThatWasDamagedBeforeItWasSentIsNeverAcknowledged) {
  for (const Index size : {1, 5}) {
    StorageCluster cluster(size);
    const ShardRecord record = cluster.write(kSave, Rank(0), kBlock);
    std::filesystem::resize_file(
        unsynced_path(cluster.folder("node00"), Copy::whole(kSave, record)), 100'000);
    for (int attempt = 0; attempt < 2; ++attempt)
      EXPECT_NE(cluster.protect(kSave, record).error, "");
  }
}

TEST(Keeper, ATransferThatIsCutShortOrDamagedLeavesNothing) {
  StorageCluster cluster(1);
  const Copy copy{{kSave, Rank(0)}, 2 * kPayloadBytes};
  for (const bool is_cut_short : {true, false}) {
    {
      BlockingLink link =
          connect_to_keeper("node00", cluster.directory, cluster.key, kStoragePatience, {});
      send(link, StorageRequest{StorageVerb::store, copy});
      ASSERT_EQ(await_reply(link).outcome, StorageOutcome::ready);
      Bytes chunk(kChunkBytes, 7);
      Seal(copy).apply(0, chunk);
      link.send(chunk);
      if (!is_cut_short) {
        link.send(chunk);
        EXPECT_THROW(await_reply(link), StorageRefusal);
      }
    }
    EXPECT_TRUE(
        eventually([&] { return entries_in(incoming_folder(cluster.folder("node00"))) == 0; }));
    EXPECT_FALSE(std::filesystem::exists(cluster.path_of("node00", copy)));
  }
}

TEST(Keeper, NamesAndSizesFromTheNetworkAreRefusedUnlessTheyArePossible) {
  StorageCluster cluster(1);
  const auto refusal = [&](const Copy& copy) -> std::string {
    BlockingLink link =
        connect_to_keeper("node00", cluster.directory, cluster.key, kStoragePatience, {});
    send(link, StorageRequest{StorageVerb::store, copy});
    try {
      await_reply(link);
    } catch (const StorageRefusal& error) {
      return error.what();
    }
    return "accepted";
  };
  for (const char* job : {"../../x", "a/b", "", "a b"})
    EXPECT_THAT(refusal({{{job}, Rank(0)}, 8}), HasSubstr("cannot name a dataset"));
  EXPECT_THAT(refusal({{kSave, Rank(0)}, -8}), HasSubstr("not a possible copy"));
  EXPECT_THAT(refusal({{kSave, Rank(0)}, 8, 0, 0}), HasSubstr("not a possible copy"));
  EXPECT_THAT(refusal({{kSave, Rank(0)}, kLargestShard - 1}), HasSubstr("the disk is full"));
}

TEST(Keeper, RemovalInTheMiddleOfASaveLeavesNothing) {
  StorageCluster cluster(5);
  for (Index step = 0; step < 40; ++step) {
    const DatasetId id{"job", Attempt(1), Step(step)};
    auto future = cluster.begin_protecting(id, cluster.write(id, Rank(0), kBlock));
    std::this_thread::sleep_for(std::chrono::microseconds(step * 100));
    for (const StorageNode& node : cluster.nodes) cluster.keeper(node.name).remove(id);
    future.get();
  }
  for (const StorageNode& node : cluster.nodes) {
    const Path folder = cluster.folder(node.name);
    EXPECT_THAT(cluster.keeper(node.name).inventory(), IsEmpty());
    EXPECT_TRUE(eventually([&] {
      return std::none_of(std::filesystem::recursive_directory_iterator(folder), {},
                          [](const auto& entry) {
                            const Path name = entry.path().filename();
                            return name != "disk-id" && name != "incoming";
                          });
    }));
  }
}

TEST(Keeper, ALargeSaveOverwritesOnlyADeadOneAndNothingOutlivesTheJob) {
  StorageCluster cluster(1);
  const Path spare = spare_path(cluster.folder("node00"));
  std::vector<Manifest> saves;
  const auto inode_of_save = [&](const Manifest& save) {
    return inode_of(cluster.path_of("node00", Copy::whole(save.id, save.shards[0])));
  };
  const auto save = [&](Index planes) {
    saves.push_back(cluster.save({"job", Attempt(1), Step(std::ssize(saves))},
                                 {{{0, planes}, {0, 10}, {0, 1000}}}));
  };
  save(60);
  save(60);
  for (const Index planes : {61, 55}) {
    const Manifest dead = saves.end()[-2];
    const ino_t inode = inode_of_save(dead);
    cluster.keeper("node00").remove(dead.id);
    ASSERT_TRUE(eventually([&] { return std::filesystem::exists(spare); }));
    save(planes);
    EXPECT_EQ(inode_of_save(saves.back()), inode);
    for (const Manifest& live : std::span(saves).last(2)) {
      DatasetReader reader = cluster.reader(live);
      EXPECT_TRUE(reads_known_values(reader, "v", live.shards[0].pieces[1].box));
    }
  }
  for (const Manifest& each : saves) cluster.keeper("node00").remove(each.id);
  EXPECT_TRUE(eventually([&] { return entries_in(cluster.folder("node00")) == 1; }));
}

TEST(Keeper, AFirstSaveOverwritesAFileMadeForItWhateverTheGuessOfItsSize) {
  for (const Index guess : {9'000'000, 30'000'000}) {
    StorageCluster cluster(1);
    const Path spare = spare_path(cluster.folder("node00"));
    cluster.keeper("node00").expect_shard(guess);
    ASSERT_TRUE(eventually([&] { return std::filesystem::exists(spare); }));
    const ino_t inode = inode_of(spare);
    const Manifest save = cluster.save(kSave, {{{0, 80}, {0, 10}, {0, 1000}}});
    const Copy shard = Copy::whole(kSave, save.shards[0]);
    EXPECT_EQ(inode_of(cluster.path_of("node00", shard)), inode);
    EXPECT_EQ(std::filesystem::file_size(cluster.path_of("node00", shard)), shard.file_bytes());
    DatasetReader reader = cluster.reader(save);
    EXPECT_TRUE(reads_known_values(reader, "v", save.shards[0].pieces[1].box));
  }
}

TEST(Keeper, ARepairWaitsWhileTheJobMovesItsStateAndASaveDoesNot) {
  StorageCluster cluster(5);
  const Box large{{0, 60}, {0, 10}, {0, 1000}};
  const ShardRecord record = cluster.save(kSave, {large}).shards[0];
  const auto [holder, fragment] = copies_of(kSave, record).back();
  std::filesystem::remove(cluster.path_of(holder, fragment));

  cluster.keeper("node00").make_way_for({.step_seconds = 0.01, .is_moving_state = true});
  std::future<ProtectResult> repair = cluster.begin_protecting(kSave, record, record.placement);
  const Manifest later = cluster.save({kSave.job, kSave.attempt, Step(301)}, {large});
  DatasetReader reader = cluster.reader(later, {"node00"});
  EXPECT_TRUE(reads_known_values(reader, "v", large));
  EXPECT_FALSE(std::filesystem::exists(cluster.path_of(holder, fragment)));

  cluster.keeper("node00").make_way_for({});
  EXPECT_EQ(repair.get().error, "");
  EXPECT_NO_THROW(verify_on_disk(cluster.folder(holder), fragment, [] {}));
}

TEST(Keeper, AJobThatNeverSavesLeavesNoFile) {
  StorageCluster cluster(1);
  const Path spare = spare_path(cluster.folder("node00"));
  cluster.keeper("node00").expect_shard(9'000'000);
  ASSERT_TRUE(eventually([&] { return std::filesystem::exists(spare); }));
  cluster.keeper("node00").expect_shard(0);
  EXPECT_TRUE(eventually([&] { return !std::filesystem::exists(spare); }));
}

TEST(Keeper, ARestartKeepsItsDiskIdAndDatasetsAndAnEmptyDiskHasNeither) {
  StorageCluster cluster(2);
  cluster.save(kSave, {kBlock});
  const DatasetId unfinished{"job-2", Attempt(1), Step(0), DatasetKind::records};
  cluster.write(unfinished, Rank(1), kBlock);
  const std::string id = cluster.keeper("node01").disk_id();
  cluster.stop("node01");
  cluster.start({"node01"});
  EXPECT_EQ(cluster.keeper("node01").disk_id(), id);
  EXPECT_THAT(cluster.keeper("node01").inventory(), ElementsAre(kSave, unfinished));
  cluster.destroy("node01");
  cluster.start({"node01"});
  EXPECT_NE(cluster.keeper("node01").disk_id(), id);
  EXPECT_THAT(cluster.keeper("node01").inventory(), IsEmpty());
}

TEST(Keeper, RefusesAFolderThatHoldsAnotherClustersSaves) {
  StorageCluster cluster(2);
  const Manifest manifest = cluster.save(kSave, {kBlock});
  const auto start_in_another_cluster = [&] {
    const Keeper keeper("node00", cluster.folder("node00"), listen_on({"127.0.0.1", 0}),
                        {"another key"});
  };
  cluster.stop("node00");
  EXPECT_THROW(start_in_another_cluster(), BadInput);

  cluster.start({"node00"});
  DatasetReader reader = cluster.reader(manifest, {"node01"});
  EXPECT_TRUE(reads_known_values(reader, "u", kBlock));
  cluster.keeper("node00").remove(kSave);
  cluster.stop("node00");
  EXPECT_NO_THROW(start_in_another_cluster());
}

TEST(Keeper, NoDamageToItsDiskIdKeepsItFromStarting) {
  StorageCluster cluster(1);
  cluster.save(kSave, {kBlock});
  const Path path = cluster.folder("node00") / "disk-id";
  const std::string sound = read_file(path);
  for (Index offset = 0; offset < std::ssize(sound); ++offset) {
    cluster.stop("node00");
    write_file_durably(path, bytes_of(sound));
    flip_byte(path, offset);
    cluster.start({"node00"});
    EXPECT_THAT(cluster.keeper("node00").inventory(), ElementsAre(kSave));
  }
}

TEST(Keeper, AShardCanBeWrittenAgainOverWhatAnEarlierTryLeft) {
  StorageCluster cluster(2);
  cluster.write(kSave, Rank(0), kBlock);
  EXPECT_EQ(cluster.protect(kSave, cluster.write(kSave, Rank(0), kBlock)).error, "");
}

TEST(Keeper, ARepairThatFailsLeavesTheShardThatARebuildIsWriting) {
  StorageCluster cluster(1);
  const ShardRecord record = cluster.write(kSave, Rank(0), kBlock);
  const Path path = unsynced_path(cluster.folder("node00"), Copy::whole(kSave, record));
  flip_byte(path, kCopyHeaderBytes);
  EXPECT_NE(cluster.protect(kSave, record, record.placement).error, "");
  flip_byte(path, kCopyHeaderBytes);
  EXPECT_EQ(cluster.protect(kSave, record).error, "");
}

TEST(Keeper, AnEarlierTryNeverPublishesTheFileOfALaterOne) {
  StorageCluster cluster(1);
  const Path folder = cluster.folder("node00");
  const Copy copy = Copy::whole(kSave, cluster.write(kSave, Rank(0), kBlock));
  CopyReader earlier(unsynced_path(folder, copy), copy);
  const File later = create_shard_file(folder, copy, WriteClass::save);
  EXPECT_ANY_THROW(publish(earlier.file(), folder, copy));
  EXPECT_TRUE(may_exist(later.path()));
}

TEST(Keeper, AShardWithNoArraysIsSaved) {
  StorageCluster cluster(5);
  ShardRecord record = write_shard(cluster.folder("node00"), {kSave, Rank(0)}, {});
  record.placement = place_shards(std::array{NodeName("node00")}, cluster.nodes).front();
  EXPECT_EQ(cluster.protect(kSave, record).error, "");
  EXPECT_EQ(cluster.protect(kSave, record, record.placement).error, "");
}

// MILLRACE_SOAK_SAVES=100000 makes it the long soak.
TEST(Keeper, ManySavesLeaveNoThreadsDescriptorsOrFilesBehind) {
  const char* const wanted = std::getenv("MILLRACE_SOAK_SAVES");
  const Index saves = wanted == nullptr ? 200 : std::stoll(wanted);
  StorageCluster cluster(5);
  cluster.save(kSave, {kBlock});
  const Index threads = entries_in("/proc/self/task");
  const Index descriptors = entries_in("/proc/self/fd");
  for (Index step = 0; step < saves; ++step) {
    const DatasetId id{"job", Attempt(1), Step(step)};
    cluster.save(id, {{{0, 4}, {0, 4}, {0, 8}}});
    for (const StorageNode& node : cluster.nodes) cluster.keeper(node.name).remove(id);
  }
  EXPECT_TRUE(eventually([&] {
    return entries_in("/proc/self/task") <= threads && entries_in("/proc/self/fd") <= descriptors &&
           entries_in(cluster.folder("node03")) == 3;
  }));
}

}  // namespace
}  // namespace millrace::inline saving::storage
