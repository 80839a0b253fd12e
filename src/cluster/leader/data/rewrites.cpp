#include "cluster/leader/data/rewrites.hpp"

#include <cmath>

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/spare_room.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

constexpr Index kRoomForAByte = 8;  // on a disk, for each byte of a shard, above its floor
constexpr Index kMostTries = 4;     // of one shard
constexpr Index kMostBegunInRound = 256;
constexpr std::size_t kMostTasksOfAWorker = 2;

// One that holds some of the sources if it can be, and another with each try and each join.
Worker* choose_owner(Cluster& cluster, const ProtectTask& task, Index turn) {
  const std::vector<ShardRecord>& near = task.parts.back().shards;
  const Index count = std::ssize(near), others = std::ssize(cluster.storage);
  const Index first = task.dataset.attempt.value + task.record.rank.value + turn;
  for (Index n = turn < count ? 0 : count; n < count + others; ++n) {
    Worker* const worker =
        find(cluster.workers, n < count ? near[(first + n) % count].placement.owner
                                        : cluster.storage[(first + n) % others].name);
    if (worker != nullptr && worker->up() && !worker->record.drained && !is_full(*worker) &&
        room_for_a_shard(*worker) >= task.record.bytes)
      return worker;
  }
  return nullptr;
}

// A worker that is shown as drained may have been turned off, so no new manifest may name it.
bool names_a_leaver(const Cluster& cluster, const Placement& placement) {
  return std::ranges::any_of(nodes_of(placement), [&](const NodeName& name) {
    const Worker* const worker = find(cluster.workers, name);
    return worker == nullptr || worker->record.drained;
  });
}

}  // namespace

Index room_for_a_shard(const Worker& worker) {
  return room_on(worker, WriteClass::other) / kRoomForAByte;
}

Rewrite rewrite_of(const Cluster& cluster, const Manifest& manifest) {
  Rewrite rewrite{.record = {.manifest = manifest}, .began = cluster.steady_date()};
  for (Index number = 0; number < std::ssize(manifest.shards); ++number)
    rewrite.to_begin.push_back(number);
  return rewrite;
}

bool begin_shards(Cluster& cluster, const Job& job, Rewrite& rewrite,
                  const std::function<ProtectTask(Index)>& contents) {
  std::vector<NodeName> owners;
  std::vector<ProtectTask*> tasks;
  for (Index left = std::min(std::ssize(rewrite.to_begin), kMostBegunInRound); left > 0; --left) {
    const Index number = rewrite.to_begin.front();
    rewrite.to_begin.pop_front();
    ProtectTask task = contents(number);
    task.dataset = rewrite.id();
    task.source = Placement{};
    Index& tries = rewrite.tries[number];
    if (task.parts.empty() || tries == kMostTries) return false;
    Worker* const owner = choose_owner(cluster, task, tries);
    if (owner == nullptr) return false;
    if (owner->repairs.size() >= kMostTasksOfAWorker) {
      rewrite.to_begin.push_back(number);
      continue;
    }
    ++tries;
    const Index id = ++cluster.serial;
    rewrite.tasks[number] = {owner->name(), id};
    tasks.push_back(&(owner->repairs[id] = {id, std::move(task)}).task);
    owners.push_back(owner->name());
    cluster.to_order.insert(owner->name());
  }
  if (tasks.empty()) return true;
  Index largest = 0;
  for (const ProtectTask* each : tasks) largest = std::max(largest, each->record.bytes);
  const Stretch stretch = stretch_for(cluster, job, cluster.storage, largest);
  auto task = tasks.begin();
  for (Placement& placement :
       place_shards(owners, cluster.storage, up_nodes(cluster), size_of(cluster), stretch)) {
    Directory& directory = (*task)->directory;
    add_addresses(cluster, placement, directory);
    for (const JoinSource& part : (*task)->parts)
      for (const ShardRecord& shard : part.shards)
        add_addresses(cluster, shard.placement, directory);
    (*task++)->record.placement = std::move(placement);
  }
  return true;
}

void take_rewritten_shard(Cluster& cluster, Rewrite& rewrite, Worker& worker,
                          const RepairReport& report) {
  ShardRecord shard = std::move(worker.repairs.extract(report.id).mapped().task.record);
  const auto task = std::ranges::find(rewrite.tasks, report.id,
                                      [](const auto& entry) { return entry.second.second; });
  const Index number = rewrite.tasks.extract(task).key();
  take_damage(cluster, report.result.damage);
  if (report.result.error.empty()) {
    shard.checksum = report.result.record.checksum;
    rewrite.record.manifest.shards[number] = std::move(shard);
  } else {
    cluster.notes.push_back(fmt::format("{} could not write shard {} of {}: {}", worker.name(),
                                        shard.rank, rewrite.id().text(), report.result.error));
    rewrite.to_begin.push_back(number);
  }
}

std::optional<DatasetRecord> take_if_made(const Cluster& cluster, Rewrite& rewrite) {
  if (!rewrite.tasks.empty() || !rewrite.to_begin.empty()) return std::nullopt;
  std::vector<ShardRecord>& shards = rewrite.record.manifest.shards;
  for (Index number = 0; number < std::ssize(shards); ++number)
    if (names_a_leaver(cluster, shards[number].placement)) rewrite.to_begin.push_back(number);
  if (!rewrite.to_begin.empty()) return std::nullopt;
  DatasetRecord record = rewrite.record;
  shards = {};
  discount_restarted(cluster, record, std::nextafter(rewrite.began, kLongAgo));
  return record;
}

void call_off_lost_tasks(Cluster& cluster, Rewrite& rewrite) {
  std::erase_if(rewrite.tasks, [&](const auto& entry) {
    Worker& owner = cluster.workers.at(entry.second.first);
    if (owner.up() && !owner.record.drained && !owner.is_hung) return false;
    owner.repairs.erase(entry.second.second);
    rewrite.to_begin.push_back(entry.first);
    return true;
  });
}

void call_off(Cluster& cluster, const Rewrite& rewrite) {
  for (const auto& [number, task] : rewrite.tasks)
    cluster.workers.at(task.first).repairs.erase(task.second);
}

}  // namespace millrace::leader
