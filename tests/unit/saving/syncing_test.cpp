#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <mutex>
#include <set>

#include "saving/storage_cluster.hpp"

namespace millrace::inline saving::storage {
namespace {

// What a power cut would leave: a file's contents once it has been synced, and a name once its
// folder has. It can also fail one sync, which loses the file's contents as a real disk may.
class Disks {
 public:
  Disks() { watching = this; }
  ~Disks() { watching = nullptr; }

  void fail_next_file_under(const Path& folder) { failing_ = std::filesystem::canonical(folder); }

  // Returns whether it succeeded.
  bool sync(int descriptor) {
    const std::lock_guard lock(mutex_);
    const Path handle = fmt::format("/proc/self/fd/{}", descriptor);
    const Path path = std::filesystem::read_symlink(handle);
    if (std::filesystem::is_directory(handle)) {
      for (const auto& entry : std::filesystem::directory_iterator(path)) names_.insert(entry);
    } else if (!failing_.empty() && path.native().starts_with(failing_.native())) {
      failing_.clear();
      flip_byte(handle, kCopyHeaderBytes);
      return false;
    } else {
      contents_.insert(read_file(handle));
    }
    return true;
  }

  bool would_keep(const Path& copy) {
    const std::lock_guard lock(mutex_);
    const Path path = std::filesystem::canonical(copy);
    return contents_.contains(read_file(path)) && names_.contains(path) &&
           names_.contains(path.parent_path());
  }

  static inline std::atomic<Disks*> watching;

 private:
  std::mutex mutex_;
  Path failing_;
  std::set<std::string> contents_;
  std::set<Path> names_;
};

constexpr Box kBlock{{0, 10}, {0, 10}, {0, 101}};

void expect_to_outlast_a_power_cut(Disks& disks, const StorageCluster& cluster,
                                   const ShardRecord& record) {
  for (const auto& [node, copy] : copies_of(kSave, record)) {
    EXPECT_TRUE(disks.would_keep(cluster.path_of(node, copy))) << node;
    EXPECT_NO_THROW(verify_on_disk(cluster.folder(node), copy, [] {})) << node;
  }
}

TEST(Syncing, EveryCopyAndItsNameAreSyncedBeforeTheSaveIsAcknowledged) {
  StorageCluster cluster(6);
  Disks disks;
  expect_to_outlast_a_power_cut(disks, cluster, cluster.save(kSave, {kBlock}).shards[0]);
}

TEST(Syncing, AFailedSyncNamesItsMachineAndTheNextTryWritesTheCopyAgain) {
  for (const NodeName victim : {"node00", "node03"}) {
    StorageCluster cluster(6);
    Disks disks;
    const ShardRecord record = cluster.write(kSave, Rank(0), kBlock);
    disks.fail_next_file_under(cluster.folder(victim));
    const ProtectResult failed = cluster.protect(kSave, record);
    EXPECT_EQ(failed.culprit, victim);
    EXPECT_THAT(failed.error, testing::HasSubstr("cannot sync"));

    EXPECT_EQ(cluster.protect(kSave, record).error, "");
    expect_to_outlast_a_power_cut(disks, cluster, record);
  }
}

}  // namespace
}  // namespace millrace::inline saving::storage

// Takes the place of the C library's in this program.
extern "C" int fsync(int descriptor) {
  auto* const disks = millrace::storage::Disks::watching.load();
  if (disks == nullptr) return static_cast<int>(::syscall(SYS_fsync, descriptor));
  if (disks->sync(descriptor)) return 0;
  errno = EIO;
  return -1;
}
