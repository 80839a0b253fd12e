#include "cluster/leader/data/incoming.hpp"

#include "base/error.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

// A client that has been silent for longer has most likely been stopped.
constexpr double kSendingSeconds = 60;

struct Disk {
  double workers = 0;
  double spare = 0;  // in bytes, above the floors
  bool has_ranks = false;
};

std::map<std::string, Disk> disks_of(const Cluster& cluster) {
  std::map<std::string, Disk> disks;
  for (const StorageNode& node : cluster.storage) {
    const Worker& worker = cluster.workers.at(node.name);
    Disk& disk = disks[worker.disk()];
    ++disk.workers;
    disk.spare = std::max(disk.spare, static_cast<double>(room_on(worker, WriteClass::other)));
    disk.has_ranks |= worker.claim.has_value();
  }
  return disks;
}

// For the copies of that many bytes. They go round the workers evenly, and none takes more than
// one copy of each. An idle worker's disk may fill and be passed over, but not that of a rank.
double room_for_copies(const Cluster& cluster, double bytes) {
  const auto disks = disks_of(cluster);
  double share = bytes;
  for (const auto& [name, disk] : disks)
    if (disk.has_ranks) share = std::min(share, disk.spare / disk.workers);
  double room = 0;
  for (const auto& [name, disk] : disks) room += std::min(disk.spare, disk.workers * share);
  return room;
}

// Where every worker would take a whole copy, an idle one that cannot is passed over, as a full one
// is. But most must be able to.
double copies_of(const Cluster& cluster, double bytes) {
  const double copies = storage_factor(
      place_shards({&cluster.storage.front().name, 1}, cluster.storage, {}, size_of(cluster))
          .front());
  if (copies < static_cast<double>(cluster.storage.size())) return copies;
  double able = 0;
  for (const auto& [name, disk] : disks_of(cluster))
    if (disk.has_ranks || disk.spare >= disk.workers * bytes) able += disk.workers;
  return 2 * able > copies ? able : copies;
}

}  // namespace

double bytes_to_come(const Cluster& cluster, const Manifest& plan) {
  const Dataset* const dataset = find(cluster.datasets, plan.id);
  double bytes = 0;
  for (const ShardRecord& shard : plan.shards)
    if (dataset == nullptr || find_shard(dataset->next.manifest, shard.rank) == nullptr)
      bytes += static_cast<double>(shard.bytes);
  return bytes;
}

void require_room_for(const Cluster& cluster, double bytes, std::string_view what,
                      const JobId& owner) {
  if (bytes <= 0) return;
  if (cluster.storage.empty()) fail<Refused>("no worker is up to store {}", what);
  double others = 0;
  for (const auto& [name, upload] : cluster.uploads)
    if (upload.plan.id.job != owner && cluster.now - upload.touched_at < kSendingSeconds)
      others += bytes_to_come(cluster, upload.plan);
  const double copies = copies_of(cluster, bytes + others);
  const double room = room_for_copies(cluster, bytes + others) - copies * others;
  if (copies * bytes > room)
    fail<Refused>(
        "{} needs {:.3g} GB on the workers' disks with its redundancy, and they have {:.3g} GB to "
        "spare for copies that are spread evenly",
        what, copies * bytes / 1e9, std::max(room, 0.0) / 1e9);
}

}  // namespace millrace::leader
