#include "cluster/leader/data/spare_room.hpp"

#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

// Each worker's part of its disk's spare room, in shards.
std::function<double(const NodeName&)> shares_of_room(const Cluster& cluster, Index shard_bytes) {
  std::unordered_map<std::string, Index> sharing;
  for (const StorageNode& node : cluster.storage) ++sharing[cluster.workers.at(node.name).disk()];
  return [&cluster, shard_bytes, sharing = std::move(sharing)](const NodeName& name) {
    const Worker& worker = cluster.workers.at(name);
    const Index* const workers = find(sharing, worker.disk());
    return static_cast<double>(spare_bytes(worker)) /
           static_cast<double>(std::max<Index>(shard_bytes, 1) * (workers ? *workers : 1));
  };
}

}  // namespace

Index spare_bytes(const Worker& worker) {
  const Index whole = room_on(worker, WriteClass::save, worker.stored_disk_bytes.value_or(0));
  return std::min(room_on(worker, WriteClass::other),
                  room_on(worker, WriteClass::save) - whole / 4);
}

Stretch stretch_for(const Cluster& cluster, const Job& job, std::span<const StorageNode> nodes,
                    Index shard_bytes) {
  const Index had = racks_had(job);
  if (had <= 1) return {};
  return {std::min(had, aim_on(cluster, nodes, goal_of(cluster, had)).racks),
          shares_of_room(cluster, shard_bytes)};
}

Loads loads_of(const Placement& plan, const Placement& sound, Index shard_bytes) {
  Loads loads;
  const auto add = [&](const NodeName& node) {
    if (const auto kind = copy_on(plan, node); kind && copy_on(sound, node) != kind)
      loads[node] = shard_bytes / kind->data_fragments;
  };
  add(plan.owner);
  const bool keeps_its_code = plan.data_fragments == sound.data_fragments;
  for (std::size_t place = 0; place < plan.holders.size(); ++place)
    if (!keeps_its_code || place >= sound.holders.size() ||
        plan.holders.kept()[place] != sound.holders.kept()[place])
      add(plan.holders[place]);
  return loads;
}

void InFlight::age() {
  if (cluster_.now < period_ends_) return;
  by_disk_[1] = std::exchange(by_disk_[0], {});
  if (cluster_.now >= period_ends_ + kDiskReportSeconds) by_disk_[1].clear();
  period_ends_ = cluster_.now + kDiskReportSeconds;
}

void InFlight::add(const Loads& loads) {
  age();
  for (const auto& [name, bytes] : loads) by_disk_[0][cluster_.workers.at(name).disk()] += bytes;
}

std::set<NodeName> InFlight::overfilled_by(const Loads& loads, const RoomOf& room) {
  age();
  std::set<NodeName> overfilled;
  std::unordered_map<std::string, Index> added;
  for (const auto& [name, bytes] : loads) {
    const Worker& worker = cluster_.workers.at(name);
    const std::string disk = worker.disk();
    Index total = added[disk] += bytes;
    for (const auto& period : by_disk_)
      if (const Index* const earlier = find(period, disk)) total += *earlier;
    if (total > room(worker)) overfilled.insert(name);
  }
  return overfilled;
}

bool InFlight::is_empty() {
  age();
  return by_disk_[0].empty() && by_disk_[1].empty();
}

}  // namespace millrace::leader
