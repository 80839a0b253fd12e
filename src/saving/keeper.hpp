// A worker's storage: it keeps shards and fragments, serves them, and protects and rebuilds them
// in the background.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <vector>

#include "grid/view.hpp"
#include "saving/dataset.hpp"
#include "saving/joining.hpp"

namespace millrace::inline saving {

// A shard that was computed again is not the one that was committed under its id.
struct OtherContents : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// For the solver process: codes `arrays` into a shard under the worker's storage `folder`,
// without waiting for the disk. The record has no placement yet. If the shard has the checksum that
// is `expected` neither coded nor plain, it leaves no file, and throws OtherContents.
ShardRecord write_shard(const Path& folder, const ShardId& id, std::span<const NamedArray> arrays,
                        std::optional<std::uint64_t> expected = {});

// Makes every copy that `record.placement` names durable. It runs on that placement's owner, which
// first rebuilds its own copy from the places in `source` if that is missing or damaged. It serves
// for a new save, for repair after a loss, and for scrubbing.
struct ProtectTask {
  DatasetId dataset;
  ShardRecord record;
  std::optional<Placement> source;  // nothing for a shard that was just written
  Directory directory;
  bool only_checks = false;  // it writes nothing, and any worker can run it
  // Of a shard of records that is first written from these. Its `source` names no place.
  std::vector<JoinSource> parts;
  // If set, the task concerns no shard, but the dataset's manifest on this node's own disk. It
  // stores these bytes as that, or with `only_checks` reads it.
  std::optional<Bytes> manifest;
  WriteClass purpose = WriteClass::other;
};

struct ProtectResult {
  DatasetId dataset;
  ShardRecord record;
  std::string error;   // empty if every copy is durable
  NodeName culprit;    // the node whose disk or link caused the error, if known
  NodeName slowest;    // the node that it waited for longest
  double seconds = 0;  // without the pauses that it made for the steps
  // Each copy has its own verdict. One that is in none of these was not tried.
  std::vector<Damage> damage;    // as it was found, even if it has been written again
  std::vector<NodeName> sound;   // checked, or written durably
  std::vector<NodeName> failed;  // out of reach, or damaged or missing and not written again
  bool has_slipped = false;      // this machine computed a wrong copy, which went nowhere
  Bytes manifest;                // that the task was to read; empty if the disk has none
  // Their fragments are as they were stored. Too few copies were at hand to tell if they are right.
  std::vector<NodeName> unverified;
  std::vector<NodeName> full;  // those of `failed` that had no room for a copy of this purpose
};

// What the job on this machine needs of its link and core. Tasks on large shards make way for it.
struct Foreground {
  double step_seconds = 0;  // fragments are spread over many such steps; 0 if none are being taken
  bool is_moving_state = false;  // it is saving or restoring, so repairs wait a while
  double stretch = 1;  // they take this many times as long, since the steps cannot spare more
};

// Thread-safe. No method waits for the disk or the network.
class Keeper {
 public:
  // Throws BadInput if `folder` holds another cluster's datasets.
  Keeper(const NodeName& name, const Path& folder, Descriptor listener, ClusterKey key);
  ~Keeper();

  // New for each empty folder, so that a replaced disk can be told from one that has returned.
  const std::string& disk_id() const;

  // Calls `done` once, from any thread, by the destructor's end; it must not call back here. New
  // saves go before repairs. A new shard's task is cancelled by a later one with another placement,
  // and a repair by any later one of its shard.
  void protect(ProtectTask task, std::function<void(ProtectResult)> done);
  // A repair has waited so long for this node's own disk that none can be expected to end.
  bool has_stuck_repair() const;

  void make_way_for(const Foreground& foreground);

  // Readies a file in the background for a save's shard of about this size, so that the solver's
  // copy meets no page faults. 0 means that none is coming.
  void expect_shard(Index bytes);

  // Has so many bytes held for saves from now on, in the background.
  void hold_floor(Index bytes);

  // Every dataset that has a shard or fragment here, whole or not.
  std::vector<DatasetId> inventory() const;

  // Has the copies of these datasets listed in the background, and forgets any other listings.
  void list(const std::vector<DatasetId>& datasets);
  std::vector<Listing> listings() const;  // those that are ready

  // Each is given until it is settled, or its copy is written again or removed. Of very many, the
  // rest follow as the first are settled.
  std::vector<LostCopy> losses() const;
  void settle_losses(std::span<const Index> ids);

  // Deletes all of a dead dataset, and ends the tasks that work on it.
  void remove(const DatasetId& dataset);
  // Deletes only those copies. Each is then among the losses.
  void discard(const Listing& copies);

  // It honours those of that era or a later one, until that monotonic time. At first it honours
  // none.
  void honour_rights(Index era, double until);

  // A copy of this size could not be written here. Free space need not show why, as under a quota,
  // so the disk counts as unwritable until a trial succeeds.
  void note_failed_write(Index bytes);
  bool is_unwritable() const;

  // As last measured.
  Floor floor() const;
  Index free_bytes() const;  // with those that it holds for saves
  Index total_bytes() const;
  std::optional<Index> stored_bytes() const;  // in its datasets; nothing until they are counted

 private:
  struct State;
  std::unique_ptr<State> state_;
};

MILLRACE_HAS_JSON(ProtectTask);
MILLRACE_HAS_JSON(ProtectResult);

}  // namespace millrace::inline saving
