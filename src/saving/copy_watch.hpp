// Notices when the file of a copy vanishes or is cut short, as in a purge of a scratch disk. It
// polls, since a shared file system gives no notice of what other machines do to it.
#pragma once

#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "saving/copy.hpp"

namespace millrace::inline saving::storage {

// Thread-safe. Only `look` touches the disk.
class CopyWatch {
 public:
  // Their sizes take a few milliseconds to get.
  static constexpr Index kFilesInALook = 2000;
  static constexpr std::size_t kMostReported = 1000;

  explicit CopyWatch(Path folder) : folder_(std::move(folder)) {}

  // The copy has just been written or found sound, which ends any earlier loss of it.
  void add(const Copy& copy);
  // It is a loss, whether or not it was being watched.
  void note_deleted(const Copy& copy);
  void forget(const DatasetId& dataset);

  // At the next files in turn. Files often go together, so after a loss it looks at all.
  void look();

  // A loss is reported until it is settled.
  std::vector<LostCopy> losses() const;
  void settle(std::span<const Index> ids);

 private:
  using Key = std::pair<ShardId, CopyKind>;
  struct Watched {
    Copy copy;
    Index id = 0;  // new each time that the copy is added
  };

  std::vector<Watched> next_in_turn(Index count);
  bool finds_a_loss(std::span<const Watched> files);

  Path folder_;
  mutable std::mutex mutex_;
  std::map<Key, Watched> watched_;
  std::map<Key, LostCopy> lost_;
  Key last_looked_at_;
  Index last_id_ = 0;
};

}  // namespace millrace::inline saving::storage
