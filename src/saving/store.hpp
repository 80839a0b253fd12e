// A node's storage folder: which datasets it holds, who is working on them, and their removal.
#pragma once

#include <atomic>
#include <condition_variable>
#include <limits>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <stop_token>
#include <thread>

#include "saving/copy_watch.hpp"
#include "saving/stored_bytes.hpp"

namespace millrace::inline saving::storage {

// Thread-safe. Only its constructor and its own thread touch the disk.
class Store {
 public:
  // Throws BadInput if the folder holds another cluster's datasets.
  Store(Path folder, const ClusterKey& key);

  // While this lives, the dataset's removal stops `work`. Throws if it has been removed.
  class Use {
   public:
    Use(Store& store, const DatasetId& dataset, std::stop_source work);
    Use(const Use&) = delete;
    Use& operator=(const Use&) = delete;
    ~Use();

   private:
    Store& store_;
    std::list<std::pair<DatasetId, std::stop_source>>::iterator entry_;
  };

  const Path& folder() const { return folder_; }
  const std::string& disk_id() const { return disk_id_; }
  Index free_bytes() const { return free_bytes_; }
  Index total_bytes() const { return total_bytes_; }
  std::optional<Index> stored_bytes() const;

  // Lists the dataset now, rather than after the next look at the disk.
  void note(const DatasetId& dataset);
  // The leader may now count on this copy, so the loss of its file must be reported.
  void note_sound(const Copy& copy);
  // This node's solver wrote the shard, so when it is removed it can become the spare.
  void note_written(const Copy& shard);
  // Asks for a spare of this size, if no dead save's shard turns up to be one. 0 means that
  // no shard is coming.
  void expect_shard(Index bytes);
  // As in Keeper.
  void hold_floor(Index bytes);
  Floor floor() const;
  void note_failed_write(Index bytes);
  bool is_unwritable() const;
  std::vector<DatasetId> inventory() const;
  void list(const std::vector<DatasetId>& datasets);
  std::vector<Listing> listings() const;
  std::vector<LostCopy> losses() const { return watch_.losses(); }
  void settle_losses(std::span<const Index> ids) { watch_.settle(ids); }
  void remove(const DatasetId& dataset);
  void discard(const Listing& copies);

 private:
  void claim_disk(const ClusterKey& key);
  void keep_house(const std::stop_token& stop);
  void recycle(const DatasetId& dead);
  void delete_discarded();
  void prepare_spare();
  void look_for_losses();
  void survey();
  bool is_out_of_order() const;
  void make_listings();
  void tend_floor(bool is_last);
  void measure();
  void try_writing();
  void count_stored(bool has_surveyed);

  Path folder_;
  std::string disk_id_;
  std::atomic<Index> free_bytes_ = 0;
  std::atomic<Index> total_bytes_ = 0;
  CopyWatch watch_{folder_};

  mutable std::mutex mutex_;
  std::condition_variable_any wake_;
  std::set<DatasetId> held_;
  std::set<DatasetId> noted_;  // since the present survey began
  // The latest removed, to turn late writers away. Whatever an even later one leaves is listed by
  // a survey, and so removed again.
  std::map<DatasetId, double> dead_;  // since when
  std::set<DatasetId> to_delete_;
  std::set<std::pair<ShardId, CopyKind>> discarded_;
  std::map<DatasetId, std::optional<Listing>> listings_;  // that are wanted
  double surveying_since_ = std::numeric_limits<double>::infinity();
  bool is_dead_ = false;  // the last survey could not read the disk
  std::map<DatasetId, Path> written_;
  std::list<std::pair<DatasetId, std::stop_source>> uses_;
  std::optional<Index> expected_bytes_;  // until the housekeeper has acted on it
  double expected_since_ = 0;
  std::optional<Index> stored_bytes_;
  std::optional<Index> failed_bytes_;  // until a trial succeeds
  double failed_at_ = 0;
  Index floor_bytes_ = 0;
  Floor floor_;

  // The housekeeper's.
  StoredBytes stored_{folder_};
  double spare_until_ = 0;
  Range uncached_;  // the bytes of a new spare that are not in the cache yet
  std::jthread housekeeper_;
};

}  // namespace millrace::inline saving::storage
