// Which datasets are kept, which of their copies are sound, and which are dead.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

inline constexpr double kHoldSeconds = 60;
inline constexpr double kRepairRetrySeconds = 5;
// Keeps an upload until a job may have taken it.
inline constexpr const char* kUploadersHold = "new";
inline constexpr const char* kEarlierHold = "earlier";  // for clients of the last leader

// 0 for the id of an upload.
Index number_of(const JobId& job);

// The caller sees that it is written.
Dataset& add_dataset(Cluster& cluster, DatasetRecord record);
// One that an earlier leader committed. Copies that it had yet to check are checked anew.
void adopt(Cluster& cluster, DatasetRecord record);
void on_durable(Cluster& cluster, Dataset& dataset, std::shared_ptr<const DatasetRecord> record);
// Once its deletion is durable.
void forget(Cluster& cluster, const DatasetId& id);

// Committed and not being deleted, or null.
Dataset* find_committed(Cluster& cluster, const DatasetId& id);
// A job's committed snapshots or records, by step.
std::vector<DatasetId> kept_datasets(const Cluster& cluster, const JobId& job, DatasetKind kind);
// Leaves out the parts of any joined dataset that is among them.
std::vector<DatasetId> without_replaced(const Cluster& cluster, std::vector<DatasetId> ids);

// Those of a job's records whose files have not been found since the coordinators' records last
// went back in time, by step.
std::vector<DatasetId> missing_records(const Cluster& cluster, const JobId& job);
// The step of the earliest save whose records are among these.
Step first_part_of(const DatasetRecord& records);
// False for an id that is not of joined records, or that is known not to span the part's steps.
bool may_hold(const Cluster& cluster, const DatasetId& joined, const Dataset& part);
bool may_hold_missing_records(const Cluster& cluster, const DatasetId& id);

// What an attempt of `record` would begin at, if not the case's built-in start.
const std::optional<DatasetId>& beginning(const JobRecord& record);

// Whether it is that, or what one of its fallbacks would begin at.
bool may_begin_at(const JobRecord& record, const DatasetId& id);

// It is a snapshot or records no longer.
void stop_keeping(Cluster& cluster, const DatasetId& id);

// Deletes the manifests of datasets that no job or hold needs.
void collect_garbage(Cluster& cluster);

// Those in the worker's inventory that no leader, of this term or a later one, can ever commit or
// read. That rests only on durable records, so even a deposed leader is right. Also those that have
// been set aside, once their copies there are durably given up.
std::vector<DatasetId> dead_on(const Cluster& cluster, const Worker& worker);
// The durable receipts that cover any of those.
Receipts receipts_for(const Cluster& cluster, std::span<const DatasetId> ids);

// Null if that one has yet to be uploaded.
template <class SomeManifest>
auto* find_shard(SomeManifest& manifest, Rank rank) {
  const auto found = std::ranges::lower_bound(manifest.shards, rank, {}, &ShardRecord::rank);
  return found != manifest.shards.end() && found->rank == rank ? &*found : nullptr;
}

// Adds an uploaded shard, or puts it in the place of a lost one. The caller sees that it is
// written.
void put_shard(Cluster& cluster, Dataset& dataset, const ShardRecord& shard);
// Call it once copies have been checked or replaced.
void date_checks(const Cluster& cluster, Dataset& dataset);
// Names the copies of `made`, whose every shard has the same contents, in place of the dataset's.
// The caller sees that it is written.
void take_new_copies(Cluster& cluster, Dataset& dataset, const DatasetRecord& made);
// Whether too few of its copies are sound, and on workers that are not down, to read it.
bool is_lost(const Cluster& cluster, const DatasetRecord& record, const ShardRecord& shard);
// The node's copies do not count until they have been checked.
void doubt_copies(const Cluster& cluster, Dataset& dataset, const NodeName& node);
void doubt_all_copies(Cluster& cluster, const NodeName& node);
// For records that have gone back in time, and may name copies that were replaced and then deleted.
// Each worker counts as restarted, so a new leader doubts them too.
void doubt_every_disk(Cluster& cluster);

bool has_copy(const Placement& placement, const NodeName& node);
bool has_copy(const Manifest& manifest, const NodeName& node);
// The shards of which `next` gives the node a copy.
std::set<Rank> shards_on(const Dataset& dataset, const NodeName& node);
// For a new record. A copy that was durable when it was reported may have gone with its disk, if
// its worker has restarted since that steady date.
void discount_restarted(const Cluster& cluster, DatasetRecord& record, double since);
void take_damage(Cluster& cluster, std::span<const Damage> damage);
// Marks those copies as bad. A loss is settled once no leader can count on its copy again without
// the worker's word. Until then the worker repeats it, to a new leader too.
void take_losses(Cluster& cluster, Worker& worker, std::span<const LostCopy> losses);
void take_inventory(Cluster& cluster, Worker& worker, std::vector<DatasetId> inventory);
// For a worker that last obeyed records which have been given up. What it lacks it was most likely
// told to delete, so that is repaired if it can be, but does not count as damage.
void excuse_missing(Cluster& cluster, const NodeName& node, std::span<const DatasetId> inventory);
// Even a disk that has kept its id may have gone back in time, so its copies are checked at once.
void on_restart(Cluster& cluster, Worker& worker, bool has_new_disk);

// Ends it, whether or not it is done. Those that it may have written to become former holders.
void cancel_repair(Cluster& cluster, Dataset& dataset, Rank rank);

// Once no client holds a save, that is stored, so that the next leader keeps none for them in the
// room of later saves. To be called in each round.
void note_end_of_holds(Cluster& cluster);
bool is_held(const Cluster& cluster, const Dataset& dataset);
// A job's fallback that nothing else needs.
bool is_only_in_reserve(const Cluster& cluster, const Dataset& dataset);

// An upload that no job has, and that no client is reading.
bool is_unclaimed_upload(const Cluster& cluster, const Dataset& dataset);

// The node's copies count no more, even if it returns, unless a repair finds them sound.
void give_up_copies(Cluster& cluster, const NodeName& node);

// The listed workers that may have a copy, whether or not the manifest names it.
std::set<NodeName> holders_of(const Cluster& cluster, const Dataset& dataset);

// Has the worker delete a committed dataset, which then stays unrepaired until any worker comes or
// goes. Returns whether that is a new order.
bool set_aside(Cluster& cluster, Dataset& dataset, Worker& worker);
bool is_set_aside(const Cluster& cluster, const Dataset& dataset);

// Of each shard, with no name in the place of a bad copy.
std::vector<Placement> sound_placements(const DatasetRecord& record);
// What its copies on `nodes` give, apart from those that are bad.
Protection protection_on(const DatasetRecord& record, std::span<const StorageNode> nodes);

// Whether the dataset has that slab, and has not lost it. It may be null.
bool has_slab(const Cluster& cluster, const Dataset* dataset, Rank slab);

}  // namespace millrace::leader
