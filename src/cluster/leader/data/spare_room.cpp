#include "cluster/leader/data/spare_room.hpp"

#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/reach.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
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

void add_loads(Loads& loads, const Placement& plan, const Placement& sound, Index shard_bytes) {
  for (const NodeName& node : nodes_of(plan))
    if (const CopyKind kind = copy_on(plan, node).value(); copy_on(sound, node) != kind)
      loads[node] += shard_bytes / kind.data_fragments;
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

std::set<NodeName> InFlight::overfilled_by(const Loads& loads,
                                           const std::function<Index(const Worker&)>& room) {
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

Recoding place_anew(const Cluster& cluster, std::span<const ShardRecord> sound,
                    std::span<const NodeName> owners, std::vector<StorageNode> targets,
                    const Protection& aim, InFlight& in_flight) {
  const Index largest = std::ranges::max(sound, {}, &ShardRecord::bytes).bytes;
  // A disk that could not take an even share is left out.
  const Index share = 2 * largest * std::ssize(sound) / std::max<Index>(std::ssize(targets), 1);
  Recoding recoding;
  std::erase_if(targets, [&](const StorageNode& node) {
    if (spare_bytes(cluster.workers.at(node.name)) > share) return false;
    recoding.lacks_room_on.insert(node.name);
    return true;
  });
  // The code and its places follow from the racks alone, and only then is it asked whether they
  // fit.
  const std::vector<StorageNode> up = up_nodes(cluster);
  recoding.placements = place_within_reach(
      cluster, owners, targets, up,
      {aim.racks, [](const NodeName&) { return std::numeric_limits<double>::infinity(); }});
  Loads loads;
  for (std::size_t n = 0; n < sound.size(); ++n)
    add_loads(loads, recoding.placements[n], sound[n].placement, sound[n].bytes);
  if (std::set<NodeName> overfilled = in_flight.overfilled_by(loads, spare_bytes);
      !overfilled.empty())
    return {.lacks_room_on = std::move(overfilled)};
  if (protection_of(recoding.placements, up) >= aim) recoding.lacks_room_on.clear();
  return recoding;
}

}  // namespace millrace::leader
