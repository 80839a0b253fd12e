// A file that vanishes or is cut short is reported until the leader has taken that in.
#include "saving/copy_watch.hpp"

#include <gmock/gmock.h>

#include "saving/storage_cluster.hpp"

namespace millrace::inline saving::storage {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

const Box kBlock{{0, 20}, {0, 17}, {0, 101}};

struct WatchedFiles {
  explicit WatchedFiles(Index count) {
    std::filesystem::create_directory(folder.path() / kSave.text());
    for (Index rank = 0; rank < count; ++rank) write(rank);
  }
  static Copy copy(Index rank) { return {{kSave, Rank(rank)}}; }
  Path path(Index rank) const { return final_path(folder.path(), copy(rank)); }
  void write(Index rank) {
    const File file(path(rank), O_WRONLY | O_CREAT);
    std::filesystem::resize_file(path(rank), copy(rank).file_bytes());
    watch.add(copy(rank));
  }
  void settle_all_reported() {
    std::vector<Index> ids;
    for (const LostCopy& loss : watch.losses()) ids.push_back(loss.id);
    watch.settle(ids);
  }

  TemporaryFolder folder;
  CopyWatch watch{folder.path()};
};

TEST(CopyWatch, EveryKindOfCopyIsMissedUntilItIsWrittenAgain) {
  StorageCluster cluster(6);
  const ShardRecord record = cluster.save(kSave, {kBlock}).shards.front();
  const auto copies = copies_of(kSave, record);
  const auto path = [&](Index i) { return cluster.path_of(copies[i].first, copies[i].second); };
  std::filesystem::remove(path(0));
  std::filesystem::resize_file(path(1), copies[1].second.file_bytes() - 1);
  std::filesystem::resize_file(path(5), 0);
  for (const Index place : {0, 1, 5}) {
    const auto& [node, copy] = copies[place];
    const Keeper& keeper = cluster.keeper(node);
    ASSERT_TRUE(eventually([&] { return !keeper.losses().empty(); })) << place;
    EXPECT_THAT(keeper.losses(),
                ElementsAre(Field(&LostCopy::kind, CopyKind{copy.data_fragments, copy.fragment})));
  }
  EXPECT_THAT(cluster.keeper(copies[2].first).losses(), IsEmpty());
  ASSERT_EQ(cluster.protect(kSave, record, record.placement).error, "");
  for (const auto& [node, copy] : copies) EXPECT_THAT(cluster.keeper(node).losses(), IsEmpty());
}

TEST(CopyWatch, ARestartedKeeperWatchesWhatItHasChecked) {
  StorageCluster cluster(2);
  const ShardRecord record = cluster.save(kSave, {kBlock}).shards.front();
  const auto [node, copy] = copies_of(kSave, record).back();
  cluster.stop(node);
  cluster.start({node});
  ASSERT_EQ(cluster.protect(kSave, record, record.placement).error, "");
  std::filesystem::remove_all(cluster.folder(node));
  const Keeper& keeper = cluster.keeper(node);
  EXPECT_TRUE(eventually([&] { return !keeper.losses().empty(); }));
}

TEST(CopyWatch, ManyFilesAreLookedAtInTurnAndReportedAFewAtATime) {
  const Index count = CopyWatch::kFilesInALook + 100;
  WatchedFiles files(count);
  std::filesystem::remove(files.path(count - 1));
  files.watch.look();
  EXPECT_THAT(files.watch.losses(), IsEmpty());
  files.watch.look();
  EXPECT_THAT(files.watch.losses(), SizeIs(1));

  std::filesystem::remove_all(files.folder.path() / kSave.text());
  files.watch.look();
  Index reported = 0;
  for (; !files.watch.losses().empty(); files.settle_all_reported()) {
    EXPECT_LE(files.watch.losses().size(), CopyWatch::kMostReported);
    reported += std::ssize(files.watch.losses());
  }
  EXPECT_EQ(reported, count);
}

TEST(CopyWatch, ALateAnswerDoesNotSettleASecondLossAndARemovalIsNone) {
  WatchedFiles files(2);
  std::filesystem::remove(files.path(0));
  files.watch.look();
  const Index first = files.watch.losses().at(0).id;
  files.write(0);
  std::filesystem::remove(files.path(0));
  files.watch.look();
  files.watch.settle({&first, 1});
  EXPECT_THAT(files.watch.losses(), SizeIs(1));

  files.watch.forget(kSave);
  std::filesystem::remove(files.path(1));
  files.watch.look();
  EXPECT_THAT(files.watch.losses(), IsEmpty());
}

}  // namespace
}  // namespace millrace::inline saving::storage
