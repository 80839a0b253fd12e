#include "cluster/leader/archived.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/state/events.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

constexpr double kSilentPeriods = 3;  // of heartbeats; a worker with no leader calls more often

}  // namespace

void ArchivedSince::hear(const Cluster& cluster, const Heartbeat& heartbeat, bool is_taken) {
  receipts_.insert(heartbeat.receipts.begin(), heartbeat.receipts.end());
  const std::pair who(heartbeat.info.name, heartbeat.info.disk_id);
  if (is_taken) {
    callers_.erase(who);
  } else if (heartbeat.inventory) {
    Caller& caller = callers_[who] = {cluster.steady_date(), *heartbeat.inventory};
    std::ranges::sort(caller.inventory);
    next_look_ = cluster.now;
  } else if (Caller* const caller = find(callers_, who)) {
    caller->date = cluster.steady_date();
  }
}

bool ArchivedSince::is_gone(const Cluster& cluster, const Dataset& dataset) const {
  const auto calls_without_it = [&](const NodeName& name) {
    const Worker* const worker = find(cluster.workers, name);
    const Caller* const caller =
        worker != nullptr ? find(callers_, std::pair(name, worker->info().disk_id)) : nullptr;
    return caller != nullptr && !std::ranges::binary_search(caller->inventory, dataset.id());
  };
  return std::ranges::any_of(dataset.next.manifest.shards, [&](const ShardRecord& shard) {
    return !is_readable(shard.placement, [&](const NodeName& name) {
      return !dataset.next.copies.is_bad(shard.rank, name) && !calls_without_it(name);
    });
  });
}

// Returns whether nothing is left that the receipt covers.
bool ArchivedSince::settle(Cluster& cluster, const Receipt& receipt) const {
  Job* const job = find(cluster.jobs, receipt.job);
  if (job == nullptr || receipt.era >= cluster.era) return true;
  const bool are_snapshots = receipt.kind == DatasetKind::save;
  bool is_settled = true;
  for (const DatasetId& id : kept_datasets(cluster, receipt.job, receipt.kind)) {
    const Dataset& dataset = cluster.datasets.at(id);
    if (!dataset.next.kept || !receipt.covers(id) || dataset.next.era > receipt.era) continue;
    if (!is_gone(cluster, dataset)) {
      if (!are_snapshots) return false;  // or their series would have a gap
      is_settled = false;
      continue;
    }
    stop_keeping(cluster, id);
    tell(cluster, *job, "data",
         fmt::format("The workers have deleted its {} step {} since the records were copied, as "
                     "after `archive`.",
                     are_snapshots ? "snapshot at" : "planes and probes before", id.step));
  }
  return is_settled;
}

void ArchivedSince::give_up(Cluster& cluster) {
  if (cluster.now < next_look_) return;
  next_look_ = cluster.now + heartbeat_seconds(cluster);
  std::erase_if(callers_, [&](const auto& entry) {
    return cluster.steady_date() - entry.second.date > kSilentPeriods * heartbeat_seconds(cluster);
  });
  std::erase_if(receipts_, [&](const Receipt& receipt) { return settle(cluster, receipt); });
}

}  // namespace millrace::leader
