#include "cluster/leader/archived.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/join_manifests.hpp"
#include "cluster/leader/data/splits.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/state/events.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

constexpr double kSilentPeriods = 3;  // of heartbeats; a worker with no leader calls more often

}  // namespace

// Only what can no longer be read goes, so files that have vanished from a few disks cost nothing.
bool ArchivedSince::was_deleted(const DatasetId& id, const DatasetRecord& record) const {
  const std::set<NodeName>* const lacking = find(lacked_by_, id);
  const auto may_have_it = [&](const NodeName& node) {
    return !record.deleters.contains(node) || !lacking->contains(node);
  };
  return lacking != nullptr &&
         std::ranges::any_of(record.manifest.shards, [&](const ShardRecord& shard) {
           return !is_readable(shard.placement, may_have_it);
         });
}

void ArchivedSince::note_presence(const Cluster& cluster, const WorkerInfo& info) {
  if (const auto entry = heard_.find({info.name, info.disk_id}); entry != heard_.end()) {
    entry->second.date = cluster.date;
    if (entry->second.boot_id != info.boot_id) {
      retract(info.name);
      heard_.erase(entry);
    }
  }
}

void ArchivedSince::note_call(Cluster& cluster, const Heartbeat& heartbeat) {
  note_presence(cluster, heartbeat.info);
  if (!heartbeat.inventory) return;
  check_stored_words(cluster, heartbeat);
  note_joined(heartbeat);
}

void ArchivedSince::note_joined(const Heartbeat& heartbeat) {
  if (Caller* const caller = find(heard_, std::pair(heartbeat.info.name, heartbeat.info.disk_id))) {
    caller->joined = *heartbeat.inventory;
    std::erase_if(caller->joined, [](const DatasetId& id) { return !term_that_joins(id); });
  }
}

// Of a job's earliest records. They would be the first part of any join, so the owner of their
// first shard would have its manifest.
bool ArchivedSince::may_have_been_joined(Cluster& cluster, const Dataset& records) {
  const NodeName witness = witness_of(records.next);
  if (!witness.empty() && !lacked_by_.at(records.id()).contains(witness) &&
      cluster.workers.contains(witness) && !cluster.workers.at(witness).up())
    return true;
  for (const auto& [who, caller] : heard_)
    for (const DatasetId& id : caller.joined)
      if (may_hold(cluster, id, records) && awaits_manifest(cluster, id, who.first)) {
        note_splitting(cluster, id.job);
        return true;
      }
  return !joins_with(cluster, records).empty();
}

void ArchivedSince::check_stored_words(Cluster& cluster, const Heartbeat& heartbeat) {
  if (!with_deleters_) {
    with_deleters_.emplace();
    for (const auto& [id, dataset] : cluster.datasets)
      if (!dataset.next.deleters.empty()) with_deleters_->insert(id);
  }
  const WorkerInfo& info = heartbeat.info;
  const Worker* const known = find(cluster.workers, info.name);
  if (with_deleters_->empty() || known == nullptr || known->info().disk_id != info.disk_id) return;
  const std::set<DatasetId> held(heartbeat.inventory->begin(), heartbeat.inventory->end());
  for (const DatasetId& id : *with_deleters_) {
    Dataset* const dataset = find(cluster.datasets, id);
    if (dataset == nullptr || !dataset->next.deleters.contains(info.name)) continue;
    if (held.contains(id)) {
      dataset->next.deleters.erase(info.name);
      cluster.touch(id);
    } else {
      heard_.try_emplace({info.name, info.disk_id}, Caller{info.boot_id, cluster.date});
      has_news_ |= lacked_by_[id].insert(info.name).second;
    }
  }
}

void ArchivedSince::retract(const NodeName& name) {
  for (auto& [id, names] : deleted_by_) names.erase(name);
  for (auto& [id, names] : lacked_by_) names.erase(name);
}

void ArchivedSince::hear(const Cluster& cluster, const Heartbeat& heartbeat) {
  const NodeName& name = heartbeat.info.name;
  if (!heartbeat.inventory) return;
  const Caller first_call{heartbeat.info.boot_id, cluster.date};
  Caller& caller = heard_.try_emplace({name, heartbeat.info.disk_id}, first_call).first->second;
  if (std::exchange(caller.has_testified, true)) return;
  note_joined(heartbeat);
  const std::set<DatasetId> held(heartbeat.inventory->begin(), heartbeat.inventory->end());
  const Worker* const known = find(cluster.workers, name);
  const bool has_its_disk = known != nullptr && known->info().disk_id == heartbeat.info.disk_id;
  for (const auto& [id, dataset] : cluster.datasets) {
    if (!dataset.next.kept) continue;
    const bool is_named = has_its_disk && dataset.nodes.contains(name);
    if (held.contains(id) && !is_named) has_news_ |= moved_.insert(id).second;
    if (held.contains(id) || !is_named) continue;
    has_news_ |= deleted_by_[id].insert(name).second;
    lacked_by_[id].insert(name);
  }
}

void ArchivedSince::store_deleters(Cluster& cluster) {
  std::erase_if(heard_, [&](const auto& entry) {
    const bool is_silent =
        cluster.date - entry.second.date > kSilentPeriods * heartbeat_seconds(cluster);
    if (is_silent) retract(entry.first.first);
    return is_silent;
  });
  for (auto& [id, dataset] : cluster.datasets) {
    std::set<NodeName> deleters = dataset.next.deleters;
    if (const std::set<NodeName>* const heard = find(deleted_by_, id))
      deleters.insert(heard->begin(), heard->end());
    if (moved_.contains(id) && std::exchange(dataset.next.moved_in_era, cluster.era) != cluster.era)
      cluster.touch(id);
    if (dataset.next.moved_in_era == cluster.era) deleters.clear();
    if (!deleters.empty()) with_deleters_.value().insert(id);
    if (std::exchange(dataset.next.deleters, deleters) != deleters) cluster.touch(id);
  }
  deleted_by_.clear();
}

void ArchivedSince::give_up(Cluster& cluster) {
  if (!std::exchange(has_news_, false) && cluster.now < next_look_) return;
  next_look_ = std::numeric_limits<double>::infinity();
  store_deleters(cluster);
  for (auto& [job_id, job] : cluster.jobs) {
    for (const DatasetKind kind : {DatasetKind::save, DatasetKind::records}) {
      for (const DatasetId& id : kept_datasets(cluster, job_id, kind)) {
        Dataset& dataset = cluster.datasets.at(id);
        if (!was_deleted(id, dataset.next)) {
          if (kind == DatasetKind::records) break;  // or their series would have a gap
          continue;
        }
        if (kind == DatasetKind::records && may_have_been_joined(cluster, dataset)) {
          next_look_ = cluster.now + heartbeat_seconds(cluster);
          break;
        }
        dataset.next.kept = false;
        cluster.touch(id);
        cluster.loose.insert(id);
        tell(cluster, job, "save",
             fmt::format("The workers have deleted its {} step {} since the records were copied, "
                         "as after `archive`.",
                         kind == DatasetKind::save ? "snapshot at" : "planes and probes before",
                         id.step));
      }
    }
  }
}

}  // namespace millrace::leader
