#include "cluster/leader/runs/quiet_members.hpp"

#include "cluster/leader/crews/staffing.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/room.hpp"
#include "cluster/leader/machines/health.hpp"
#include "saving/copy.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

constexpr double kFetchOrderSeconds = 3;  // until the member would be given up

// The ranks whose heartbeats are overdue, and for how long a peer has missed each one's pulses. Of
// machines that vanish together, most have lost the peer that would say so.
std::map<Rank, double> absent_ranks(const Cluster& cluster, const LiveAttempt& run) {
  std::map<Rank, double> absent;
  for (Rank rank; const Worker* member : run.members) {
    if (member->heard && !is_responsive(cluster, *member)) absent[rank] = 0;
    ++rank;
  }
  for (const auto& [witness, peers] : run.quiet_peers)
    for (const auto& [rank, seconds] : peers)
      if (double* const longest = find(absent, rank)) *longest = std::max(*longest, seconds);
  return absent;
}

// Up to `count`, in the order in which the next attempt would take them.
std::vector<Worker*> spares_for(Cluster& cluster, const Job& job, Index count) {
  std::vector<Worker*> idle = healthy_workers(cluster);
  std::erase_if(idle, [&](const Worker* worker) {
    return !worker->idle || worker->leaving || !is_responsive(cluster, *worker) ||
           !worker->has(job.next.attempt->arithmetic);
  });
  sort_best_first(cluster, job, idle);
  Room room(cluster, job);
  return take_with_room(idle, count, job.run->estimate, room);
}

// No manifest names that copy, so nothing counts on it. It goes with its save, or as a leftover.
void fetch_ahead(Cluster& cluster, const Job& job, Rank rank, Worker& spare) {
  const std::optional<DatasetId>& id = job.progress().save;
  Dataset* const save = id ? find_committed(cluster, *id) : nullptr;
  const ShardRecord* const shard = save ? find_shard(save->durable->manifest, rank) : nullptr;
  if (shard == nullptr || shard->bytes <= kLargestLightShard || spare.fetches_until > cluster.now)
    return;
  ProtectTask& task = spare.fetch_ahead.emplace(ProtectTask{*id, *shard});
  task.record.placement = {.owner = spare.name(), .data_fragments = 1};
  task.source = only_where(shard->placement, [&](const NodeName& name) {
    const Worker* const holder = find(cluster.workers, name);
    return holder != nullptr && is_responsive(cluster, *holder);
  });
  add_addresses(cluster, *task.source, task.directory);
  spare.fetches_until = cluster.now + kFetchOrderSeconds;
  cluster.to_order.insert(spare.name());
  save->unknown_holders.insert(spare.name());
  save->clearing.reset();
}

}  // namespace

void take_quiet_peers(Job& job, const AttemptReport& report) {
  if (report.quiet_peers.empty())
    job.run->quiet_peers.erase(report.rank);
  else
    job.run->quiet_peers[report.rank] = report.quiet_peers;
}

// Without a spare for each nothing is gained by haste, and the members may yet return.
Worker* watch_quiet_members(Cluster& cluster, const Job& job) {
  if (job.run->quiet_peers.empty()) return nullptr;
  const std::map<Rank, double> absent = absent_ranks(cluster, *job.run);
  if (absent.empty()) return nullptr;
  const std::vector<Worker*> spares = spares_for(cluster, job, std::ssize(absent));
  if (spares.size() < absent.size()) return nullptr;
  for (auto spare = spares.begin(); const auto& [rank, seconds] : absent) {
    if (seconds >= kLostAfterQuietSeconds) return job.run->members[rank.value];
    if (seconds > 0) fetch_ahead(cluster, job, rank, **spare);
    ++spare;
  }
  return nullptr;
}

}  // namespace millrace::leader
