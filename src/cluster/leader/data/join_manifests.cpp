#include "cluster/leader/data/join_manifests.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

constexpr double kRetrySeconds = 30;
constexpr double kRefreshSeconds = 24 * 3600;  // a worker then mends a file that has been damaged
constexpr std::size_t kMostTasksOfAWorker = 16;
constexpr Index kMostShardsInRound = 4096;  // of the manifests that are packed

const ManifestCall* call_to(const Cluster& cluster, const DatasetId& id, const NodeName& worker) {
  return find(cluster.manifest_calls, std::pair(id, worker));
}

bool can_answer(const Worker* worker) {
  return worker != nullptr && worker->up() && !worker->is_hung;
}

// More of the first shard's workers than it can lose, so the manifest outlasts the data.
std::set<NodeName> keepers_of(const Cluster& cluster, const Dataset& joined) {
  const ShardRecord& shard = joined.next.manifest.shards.front();
  const auto can_keep = [&](const NodeName& name) {
    const Worker* const worker = find(cluster.workers, name);
    const ManifestCall* const call = call_to(cluster, joined.id(), name);
    return can_answer(worker) && !worker->record.drained &&
           !(call != nullptr && call->has_failed) && !joined.next.copies.is_bad(shard.rank, name);
  };
  std::set<NodeName> keepers;
  for (const NodeName& name : nodes_of(shard.placement))
    if (std::ssize(keepers) <= depth_of(shard.placement) && can_keep(name)) keepers.insert(name);
  return keepers;
}

// Without placements, so that it never changes. The disks tell where the copies lie.
Bytes packed_manifest(const DatasetRecord& joined) {
  DatasetRecord bare{
      .manifest = joined.manifest, .first_part = joined.first_part, .release = joined.release};
  for (ShardRecord& shard : bare.manifest.shards) shard.placement = {};
  return pack(bare);
}

// With no bytes, it is to be read.
void call(Cluster& cluster, Worker& worker, const DatasetId& id, const Bytes& manifest) {
  const Index task = ++cluster.serial;
  worker.repairs[task] = {task,
                          {.dataset = id,
                           .record = {.rank = Rank(-1)},
                           .source = Placement{},
                           .only_checks = manifest.empty(),
                           .manifest = manifest}};
  cluster.manifest_calls[{id, worker.name()}] = {task, cluster.steady_date()};
  cluster.to_order.insert(worker.name());
}

void take_manifest(Cluster& cluster, const DatasetId& id, ByteView bytes) {
  if (cluster.datasets.contains(id) || !is_sound(bytes)) return;
  auto record = unpack<DatasetRecord>(bytes);
  if (record.manifest.id != id) return;
  cluster.first_parts[id] = first_part_of(record);
  if (!may_hold_missing_records(cluster, id)) return;
  add_dataset(cluster, std::move(record));
  cluster.touch(id);
  cluster.loose.insert(id);
}

void drop_stale_calls(Cluster& cluster) {
  std::erase_if(cluster.manifest_calls, [&](const auto& entry) {
    const auto& [id, name] = entry.first;
    const ManifestCall& call = entry.second;
    Worker* const worker = find(cluster.workers, name);
    if (can_answer(worker) && worker->record.restarted < call.made &&
        cluster.steady_date() - call.made < (call.is_stored ? kRefreshSeconds : kRetrySeconds) &&
        (cluster.datasets.contains(id) || may_hold_missing_records(cluster, id)))
      return false;
    if (worker != nullptr && call.task) worker->repairs.erase(*call.task);
    return true;
  });
}

}  // namespace

bool spread_manifest(Cluster& cluster, const Dataset& joined) {
  Bytes packed;
  for (const NodeName& name : keepers_of(cluster, joined)) {
    Worker& worker = cluster.workers.at(name);
    if (call_to(cluster, joined.id(), name) != nullptr ||
        worker.repairs.size() >= kMostTasksOfAWorker)
      continue;
    if (packed.empty()) packed = packed_manifest(joined.next);
    call(cluster, worker, joined.id(), packed);
  }
  return !packed.empty();
}

bool is_manifest_spread(const Cluster& cluster, const Dataset& joined) {
  const std::set<NodeName> keepers = keepers_of(cluster, joined);
  return !keepers.empty() && std::ranges::all_of(keepers, [&](const NodeName& name) {
    const ManifestCall* const call = call_to(cluster, joined.id(), name);
    return call != nullptr && call->is_stored;
  });
}

bool awaits_manifest(const Cluster& cluster, const DatasetId& id, const NodeName& worker) {
  const ManifestCall* const call = call_to(cluster, id, worker);
  const Join* const join = find(cluster.joins, id.job);
  return !cluster.datasets.contains(id) && !cluster.lost_datasets.contains(id) &&
         !cluster.first_parts.contains(id) && (join == nullptr || join->id() != id) &&
         (call == nullptr || call->task);
}

void ask_for_manifest(Cluster& cluster, const DatasetId& id, Worker& worker) {
  if (call_to(cluster, id, worker.name()) == nullptr && worker.repairs.size() < kMostTasksOfAWorker)
    call(cluster, worker, id, {});
}

void take_manifest_report(Cluster& cluster, Worker& worker, const RepairReport& report) {
  const ProtectTask task = std::move(worker.repairs.extract(report.id).mapped().task);
  std::string error = report.result.error;
  try {
    take_manifest(cluster, task.dataset, report.result.manifest);
  } catch (const std::exception& failure) {  // a later release may have written it
    error = failure.what();
  }
  ManifestCall& call = cluster.manifest_calls.at({task.dataset, worker.name()});
  call.task.reset();
  call.has_failed = !error.empty();
  call.is_stored = !call.has_failed && !task.only_checks;
  if (call.has_failed)
    cluster.notes.push_back(
        fmt::format("the manifest of {} on {}: {}", task.dataset.text(), worker.name(), error));
}

void tend_join_manifests(Cluster& cluster) {
  drop_stale_calls(cluster);
  Index shards = 0;
  for (const auto& [id, dataset] : cluster.datasets)
    if (shards < kMostShardsInRound && !dataset.next.replaces.empty() && !dataset.deleted &&
        dataset.next.era == cluster.era && spread_manifest(cluster, dataset))
      shards += std::ssize(dataset.next.manifest.shards);
}

}  // namespace millrace::leader
