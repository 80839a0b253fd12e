#include "cluster/leader/runs/quiet_members.hpp"

#include "cluster/leader/crews/staffing.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "saving/copy.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

constexpr double kFetchOrderSeconds = 3;  // until the member would be given up

// For how long each has been quiet, of those whose heartbeats are overdue too.
std::map<Rank, double> quiet_ranks(const Cluster& cluster, const LiveAttempt& run) {
  std::map<Rank, double> quiet;
  for (const auto& [witness, peers] : run.quiet_peers)
    for (const auto& [rank, seconds] : peers) {
      if (!Range{0, std::ssize(run.members)}.contains(rank.value)) continue;
      if (const Worker& member = *run.members[rank.value];
          member.heard && !is_responsive(cluster, member))
        quiet[rank] = std::max(quiet[rank], seconds);
    }
  return quiet;
}

// In the order in which the next attempt would take them.
std::vector<Worker*> spares_for(Cluster& cluster, const Job& job) {
  std::vector<Worker*> spares = healthy_workers(cluster);
  std::erase_if(spares, [&](const Worker* worker) {
    return !worker->idle || worker->leaving || !is_responsive(cluster, *worker) ||
           is_full(*worker) || !worker->has(job.next.attempt->arithmetic);
  });
  sort_best_first(cluster, job, spares);
  return spares;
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

// Without a spare nothing is gained by haste, and the member may yet return.
Worker* watch_quiet_members(Cluster& cluster, const Job& job) {
  const std::map<Rank, double> quiet = quiet_ranks(cluster, *job.run);
  if (quiet.empty()) return nullptr;
  const std::vector<Worker*> spares = spares_for(cluster, job);
  if (spares.size() < quiet.size()) return nullptr;
  for (auto spare = spares.begin(); const auto& [rank, seconds] : quiet) {
    if (seconds >= kLostAfterQuietSeconds) return job.run->members[rank.value];
    fetch_ahead(cluster, job, rank, **spare++);
  }
  return nullptr;
}

}  // namespace millrace::leader
