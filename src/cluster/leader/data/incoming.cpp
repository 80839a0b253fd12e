#include "cluster/leader/data/incoming.hpp"

#include "base/error.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/room.hpp"

namespace millrace::leader {
namespace {

// A client that has been silent for longer has most likely been stopped.
constexpr double kSendingSeconds = 60;

// Workers on one host share its disk.
double free_bytes(const Cluster& cluster) {
  std::map<std::string_view, Index> by_host;
  for (const StorageNode& node : cluster.storage) {
    const Worker& worker = cluster.workers.at(node.name);
    by_host[worker.host()] = std::max(by_host[worker.host()], usable_bytes(worker));
  }
  double bytes = 0;
  for (const auto& [host, usable] : by_host) bytes += static_cast<double>(usable);
  return bytes;
}

double copies_of_a_shard(const Cluster& cluster) {
  const Placement placement =
      place_shards({&cluster.storage.front().name, 1}, cluster.storage).front();
  return 1 + static_cast<double>(placement.holders.size()) /
                 static_cast<double>(std::max<Index>(placement.data_fragments, 1));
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
  const double copies = copies_of_a_shard(cluster);
  double room = free_bytes(cluster);
  for (const auto& [id, job] : cluster.jobs)
    if (job.run)
      room -= static_cast<double>(job.run->estimate.save_disk_bytes * std::ssize(job.run->members));
  for (const auto& [name, upload] : cluster.uploads)
    if (upload.plan.id.job != owner && cluster.now - upload.touched_at < kSendingSeconds)
      room -= copies * bytes_to_come(cluster, upload.plan);
  if (copies * bytes > room)
    fail<Refused>(
        "{} needs {:.3g} GB on the workers' disks with its redundancy, and they have {:.3g} GB to "
        "spare",
        what, copies * bytes / 1e9, std::max(room, 0.0) / 1e9);
}

}  // namespace millrace::leader
