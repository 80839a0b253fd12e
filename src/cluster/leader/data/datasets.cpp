#include "cluster/leader/data/datasets.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/json.hpp"
#include "cluster/leader/machines/health.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

// An inventory can be this much older than the heartbeat's arrival.
constexpr double kInventoryLagSeconds = 15;
constexpr double kSweepSeconds = 600;  // between checks of all that a failing disk holds

bool has_listed(const Worker& worker, const DatasetId& id) {
  return std::binary_search(worker.inventory.begin(), worker.inventory.end(), id);
}

bool is_needed(const Cluster& cluster, const DatasetId& id, const Dataset& dataset) {
  if (dataset.next.kept && cluster.jobs.contains(id.job)) return true;
  return std::any_of(cluster.jobs.begin(), cluster.jobs.end(), [&](const auto& entry) {
    const Job& job = entry.second;
    return may_begin_at(job.next, id) || (job.durable && may_begin_at(*job.durable, id));
  });
}

bool is_set_aside_on(const Cluster& cluster, const Dataset& dataset, const Worker& worker) {
  return is_set_aside(cluster, dataset) && dataset.set_aside_on.contains(worker.name());
}

// Whether each job that keeps the fallback has stored how safe its last save must now be made.
bool are_stand_ins_durable(const Cluster& cluster, const DatasetId& fallback) {
  return std::ranges::all_of(cluster.jobs, [&](const auto& entry) {
    const Job& job = entry.second;
    return !job.durable || !may_begin_at(*job.durable, fallback) ||
           job.durable->progress.saved_protection == job.progress().saved_protection;
  });
}

bool is_dead(const Cluster& cluster, const DatasetId& id, const Worker& worker) {
  if (const Dataset* const dataset = find(cluster.datasets, id))
    return is_set_aside_on(cluster, *dataset, worker) && are_stand_ins_durable(cluster, id) &&
           Json(dataset->durable->copies) == Json(dataset->next.copies);
  if (cluster.lost_datasets.contains(id)) return false;
  // An upload's `attempt` is the term of the only leader that can make its dataset.
  if (id.kind == DatasetKind::upload)
    return id.attempt.value <= cluster.term && !cluster.uploads.contains(id.job);
  if (const std::optional<Index> term = term_that_joins(id)) {
    const Join* const join = find(cluster.joins, id.job);
    return (*term <= cluster.term || cluster.ledger.lost_joins.contains(id)) &&
           (join == nullptr || join->id() != id) && !may_hold_missing_records(cluster, id);
  }

  const Job* const job = find(cluster.jobs, id.job);
  if (job == nullptr) {
    const Index number = number_of(id.job);
    return number > 0 && number < cluster.durable_next_job;
  }
  if (!job->durable) return false;
  const Progress& progress = job->durable->progress;
  if (progress.save == id) return false;  // its manifest is lost, but its data may be wanted
  if (id.attempt != progress.attempt) return id.attempt < progress.attempt;
  return !progress.life.is_live() || id.step <= std::max(progress.saved(), progress.abandoned);
}

// Makes the marks that have just been added to `dataset` durable, and has them repaired.
void on_marked(Cluster& cluster, Dataset& dataset) {
  // A new dataset may be written only with the record of the job that commits it.
  const DatasetId& id = dataset.next.manifest.id;
  const Job* const job = find(cluster.jobs, id.job);
  if (job == nullptr || std::count(job->new_datasets.begin(), job->new_datasets.end(), id) == 0)
    cluster.touch(id);
}

// The repairs in flight may have looked at the node's copies before what has just been heard.
void question_copies(Dataset& dataset, const NodeName& node) {
  for (const Rank rank : shards_on(dataset, node))
    if (dataset.repairs.contains(rank)) dataset.care[rank].questioned.insert(node);
}

// Returns whether that is news of a copy that the manifest names.
bool mark_copies_bad(Cluster& cluster, Dataset& dataset, const NodeName& node) {
  bool is_news = false;
  for (const Rank rank : shards_on(dataset, node))
    is_news |= dataset.next.copies.mark_bad(rank, node);
  if (!is_news) return false;
  question_copies(dataset, node);
  on_marked(cluster, dataset);
  return true;
}

// For a node that is known to have none. Returns whether the manifest counted on any.
bool lose_copies(Cluster& cluster, Dataset& dataset, const NodeName& node) {
  if (dataset.next.copies.drop_former_holder(node)) on_marked(cluster, dataset);
  return mark_copies_bad(cluster, dataset, node);
}

// A worker that was removed has lost its place among the former holders, and may yet return.
// Records that have gone back in time cannot tell that from one to which the dataset has been moved
// since.
void note_unknown_holder(Cluster& cluster, Dataset& dataset, const NodeName& node) {
  if (!dataset.durable || dataset.deleted || dataset.next.era != cluster.era ||
      dataset.nodes.contains(node) || dataset.next.copies.is_former_holder(node))
    return;
  dataset.unknown_holders.insert(node);
  dataset.clearing.reset();
}

void count_damage(Cluster& cluster, Worker& worker, const DatasetId& id, const std::string& what) {
  if (worker.excused.contains(id)) return;
  ++worker.record.damaged;
  worker.note = fmt::format("damage in {}: {}", id.text(), what);
  cluster.touch(Singleton::roster);
  if (Job* const job = find(cluster.jobs, id.job)) job->damaged_on.insert(worker.name());
  // Damage to a second dataset is no accident, and the background check could take days.
  if (std::exchange(worker.last_damaged, id).value_or(id) == id ||
      cluster.now - worker.swept_at < kSweepSeconds)
    return;
  worker.swept_at = cluster.now;
  doubt_all_copies(cluster, worker.name());
}

void cancel_repairs(Cluster& cluster, Dataset& dataset) {
  while (!dataset.repairs.empty()) cancel_repair(cluster, dataset, dataset.repairs.begin()->first);
}

void forget_strays_on(Dataset& dataset, const NodeName& node) {
  dataset.strays.listed_by.erase(node);
  for (auto& [rank, copies] : dataset.strays.copies)
    std::erase_if(copies, [&](const auto& copy) { return copy.first == node; });
}

}  // namespace

Index number_of(const JobId& job) {
  Index number = 0;
  std::from_chars(job.data(), job.data() + job.size(), number);
  return number;
}

Dataset& add_dataset(Cluster& cluster, DatasetRecord record) {
  Dataset& dataset = cluster.datasets[record.manifest.id];
  dataset.next = std::move(record);
  dataset.next.checked = cluster.steady_date();
  dataset.next.lists_former_holders = true;
  dataset.next.era = cluster.era;
  dataset.written_at = cluster.now;
  return dataset;
}

void adopt(Cluster& cluster, DatasetRecord record) {
  const double checked = record.checked;
  const Index era = record.era;
  if (!record.lists_former_holders)
    for (const auto& [name, worker] : cluster.workers)
      if (worker.record.down) record.copies.add_former_holder(name);
  Dataset& dataset = add_dataset(cluster, std::move(record));
  dataset.next.checked = checked;
  dataset.next.era = era;
  dataset.written_at = kLongAgo;
  on_durable(cluster, dataset, std::make_shared<const DatasetRecord>(dataset.next));
  for (const NodeName& node : dataset.nodes.names())
    if (const Worker* const worker = find(cluster.workers, node);
        worker != nullptr && worker->record.restarted > 0 && worker->record.restarted >= checked)
      doubt_copies(cluster, dataset, node);
  // A client may hold it through the last leader, and needs time to renew that here.
  if (cluster.ledger.has_holds || dataset.id().kind != DatasetKind::save)
    dataset.holds[kEarlierHold] = cluster.now + kHoldSeconds;
  cluster.loose.insert(dataset.next.manifest.id);
}

void on_durable(Cluster& cluster, Dataset& dataset, std::shared_ptr<const DatasetRecord> record) {
  dataset.durable = std::move(record);
  dataset.changed_at = cluster.now;
  dataset.inspect_at = cluster.now;
  const Manifest& manifest = dataset.durable->manifest;
  std::erase_if(dataset.moved, [&](Rank rank) {
    const ShardRecord* const stored = find_shard(manifest, rank);
    return stored != nullptr &&
           stored->placement == find_shard(dataset.next.manifest, rank)->placement;
  });
  dataset.next.copies.on_durable(dataset.moved);
  dataset.protection_if_whole.clear();
  dataset.nodes = ShardIndex(manifest.shards);
}

void forget(Cluster& cluster, const DatasetId& id) {
  for (auto& [name, worker] : cluster.workers) {
    worker.to_list.erase(id);
    if (!has_listed(worker, id)) continue;
    worker.unlisted.push_back(id);
    cluster.to_order.insert(name);
  }
  cluster.datasets.erase(id);
  cluster.loose.erase(id);
}

Dataset* find_committed(Cluster& cluster, const DatasetId& id) {
  Dataset* const dataset = find(cluster.datasets, id);
  return dataset != nullptr && dataset->durable && !dataset->deleted ? dataset : nullptr;
}

std::vector<DatasetId> kept_datasets(const Cluster& cluster, const JobId& job, DatasetKind kind) {
  std::vector<DatasetId> kept;
  for (auto entry = cluster.datasets.lower_bound(DatasetId{job});
       entry != cluster.datasets.end() && entry->first.job == job; ++entry)
    if (entry->first.kind == kind && entry->second.durable && !entry->second.deleted &&
        entry->second.durable->kept)
      kept.push_back(entry->first);
  std::ranges::stable_sort(kept, {}, &DatasetId::step);
  return without_replaced(cluster, std::move(kept));
}

std::vector<DatasetId> without_replaced(const Cluster& cluster, std::vector<DatasetId> ids) {
  std::set<DatasetId> replaced;
  for (const DatasetId& id : ids) {
    const std::vector<DatasetId>& parts = cluster.datasets.at(id).next.replaces;
    replaced.insert(parts.begin(), parts.end());
  }
  std::erase_if(ids, [&](const DatasetId& id) { return replaced.contains(id); });
  return ids;
}

std::vector<DatasetId> missing_records(const Cluster& cluster, const JobId& job) {
  if (cluster.era == 0) return {};
  std::vector<DatasetId> ids = kept_datasets(cluster, job, DatasetKind::records);
  std::erase_if(ids, [&](auto& id) { return cluster.datasets.at(id).durable->era == cluster.era; });
  return ids;
}

Step first_part_of(const DatasetRecord& records) {
  return records.first_part.value_or(records.manifest.id.step);
}

bool may_hold(const Cluster& cluster, const DatasetId& joined, const Dataset& part) {
  if (!term_that_joins(joined) || joined.job != part.id().job || joined.step < part.id().step)
    return false;
  if (const Dataset* const known = find(cluster.datasets, joined))
    return known != &part && first_part_of(known->next) <= first_part_of(part.next);
  const Step* const first = find(cluster.first_parts, joined);
  return first == nullptr || *first <= first_part_of(part.next);
}

bool may_hold_missing_records(const Cluster& cluster, const DatasetId& id) {
  return term_that_joins(id) &&
         std::ranges::any_of(missing_records(cluster, id.job), [&](const DatasetId& part) {
           return may_hold(cluster, id, cluster.datasets.at(part));
         });
}

const std::optional<DatasetId>& beginning(const JobRecord& record) {
  return record.progress.save ? record.progress.save : record.spec->start;
}

bool may_begin_at(const JobRecord& record, const DatasetId& id) {
  return beginning(record) == id ||
         std::ranges::any_of(record.progress.fallbacks, [&](const SavePoint& point) {
           return (point.save ? point.save : record.spec->start) == id;
         });
}

void stop_keeping(Cluster& cluster, const DatasetId& id) {
  if (std::exchange(cluster.datasets.at(id).next.kept, false)) cluster.touch(id);
  cluster.loose.insert(id);
}

void collect_garbage(Cluster& cluster) {
  std::erase_if(cluster.loose, [&](const DatasetId& id) {
    Dataset* const dataset = find(cluster.datasets, id);
    if (dataset == nullptr || dataset->deleted) return true;
    std::erase_if(dataset->holds, [&](const auto& hold) { return hold.second < cluster.now; });
    if (!dataset->holds.empty() || !dataset->durable) return false;
    if (is_needed(cluster, id, *dataset)) return true;
    if (may_hold_missing_records(cluster, id)) return false;
    dataset->deleted = true;
    cancel_repairs(cluster, *dataset);
    cluster.touch(id);
    return true;
  });
}

// The leader's own holds have no end.
void note_end_of_holds(Cluster& cluster) {
  if (!cluster.ledger.has_holds) return;
  for (const auto& [id, dataset] : cluster.datasets)
    for (const auto& [holder, until] : dataset.holds)
      if (id.kind == DatasetKind::save && until >= cluster.now && std::isfinite(until)) return;
  cluster.ledger.has_holds = false;
  cluster.touch(Singleton::ledger);
}

bool is_held(const Cluster& cluster, const Dataset& dataset) {
  return std::ranges::any_of(dataset.holds, [&](auto& hold) { return hold.second >= cluster.now; });
}

bool is_only_in_reserve(const Cluster& cluster, const Dataset& dataset) {
  const DatasetId& id = dataset.next.manifest.id;
  return !dataset.next.kept && is_needed(cluster, id, dataset) &&
         std::ranges::none_of(users_jobs(cluster),
                              [&](const Job* job) { return beginning(job->next) == id; });
}

bool is_unclaimed_upload(const Cluster& cluster, const Dataset& dataset) {
  const DatasetId& id = dataset.next.manifest.id;
  return id.kind == DatasetKind::upload && !is_needed(cluster, id, dataset) &&
         dataset.holds.size() == dataset.holds.count(kUploadersHold);
}

void give_up_copies(Cluster& cluster, const NodeName& node) {
  for (auto& [id, dataset] : cluster.datasets)
    if (!dataset.deleted) lose_copies(cluster, dataset, node);
}

std::set<NodeName> holders_of(const Cluster& cluster, const Dataset& dataset) {
  std::set<NodeName> holders;
  for (const Placement& placement : sound_placements(dataset.next))
    for (const NodeName& node : nodes_of(placement)) holders.insert(node);
  for (const auto& [rank, where] : dataset.repairs)
    for (const NodeName& node : nodes_of(dataset.care.at(rank).planned)) holders.insert(node);
  for (const auto& [name, worker] : cluster.workers)
    if (dataset.next.copies.is_former_holder(name) || has_listed(worker, dataset.id()))
      holders.insert(name);
  // A bad copy may have been written again just before its worker fell silent.
  for (const auto& [rank, node] : dataset.next.copies.bad())
    if (const Worker* const worker = find(cluster.workers, node);
        worker != nullptr && !is_responsive(cluster, *worker))
      holders.insert(node);
  std::erase_if(holders, [&](const NodeName& node) { return !cluster.workers.contains(node); });
  return holders;
}

bool set_aside(Cluster& cluster, Dataset& dataset, Worker& worker) {
  if (!is_set_aside(cluster, dataset)) dataset.set_aside_on.clear();
  dataset.set_aside_as_of = cluster.health_changes;
  dataset.set_aside_on.insert(worker.name());
  cancel_repairs(cluster, dataset);
  mark_copies_bad(cluster, dataset, worker.name());
  if (!dataset.next.copies.is_former_holder(worker.name())) {
    dataset.next.copies.add_former_holder(worker.name());
    on_marked(cluster, dataset);
  }
  if (std::ranges::count(worker.unlisted, dataset.id()) > 0) return false;
  worker.unlisted.push_back(dataset.id());
  return true;
}

bool is_set_aside(const Cluster& cluster, const Dataset& dataset) {
  return dataset.set_aside_as_of == cluster.health_changes;
}

std::vector<DatasetId> dead_on(const Cluster& cluster, const Worker& worker) {
  std::vector<DatasetId> dead;
  for (const DatasetId& id : worker.unlisted)
    if (is_dead(cluster, id, worker)) dead.push_back(id);
  return dead;
}

Receipts receipts_for(const Cluster& cluster, std::span<const DatasetId> ids) {
  Receipts receipts;
  for (const DatasetId& id : ids)
    if (const Job* const job = find(cluster.jobs, id.job); job != nullptr && job->durable)
      for (const Receipt& receipt : job->durable->progress.receipts)
        if (receipt.covers(id)) add_receipt(receipts, receipt);
  return receipts;
}

void put_shard(Cluster& cluster, Dataset& dataset, const ShardRecord& shard) {
  std::vector<ShardRecord>& shards = dataset.next.manifest.shards;
  if (dataset.repairs.contains(shard.rank)) cancel_repair(cluster, dataset, shard.rank);
  if (ShardRecord* const lost = find_shard(dataset.next.manifest, shard.rank)) {
    for (const NodeName& node : nodes_of(lost->placement))
      dataset.next.copies.mark_replaced(shard.rank, node);
    *lost = shard;
  } else {
    shards.insert(std::ranges::upper_bound(shards, shard.rank, {}, &ShardRecord::rank), shard);
  }
  dataset.moved.insert(shard.rank);
  date_checks(cluster, dataset);
}

void date_checks(const Cluster& cluster, Dataset& dataset) {
  if (!dataset.next.copies.has_unchecked()) dataset.next.checked = cluster.steady_date();
}

void take_new_copies(Cluster& cluster, Dataset& dataset, const DatasetRecord& made) {
  for (const NodeName& node : holders_of(cluster, dataset))
    dataset.next.copies.add_former_holder(node);
  for (const ShardRecord& shard : made.manifest.shards) put_shard(cluster, dataset, shard);
  for (const auto& [rank, node] : made.copies.bad()) dataset.next.copies.mark_bad(rank, node);
  for (const NodeName& node : made.copies.former_holders())
    dataset.next.copies.add_former_holder(node);
  dataset.care.clear();
  dataset.strays = {};
  dataset.set_aside_as_of = -1;
}

bool is_lost(const Cluster& cluster, const DatasetRecord& record, const ShardRecord& shard) {
  return !is_readable(shard.placement, [&](const NodeName& node) {
    const Worker* const worker = find(cluster.workers, node);
    return worker != nullptr && !worker->record.down && !record.copies.is_bad(shard.rank, node);
  });
}

// Protection is shown by the durable record, which may still name a worker that a repair has
// replaced.
void doubt_copies(const Cluster& cluster, Dataset& dataset, const NodeName& node) {
  question_copies(dataset, node);
  dataset.inspect_at = cluster.now;
  for (const Rank rank : shards_on(dataset, node)) dataset.next.copies.mark_unchecked(rank, node);
  for (const Rank rank : dataset.nodes.shards_on(node))
    if (dataset.moved.contains(rank)) dataset.next.copies.discount_replaced(rank, node);
}

void doubt_all_copies(Cluster& cluster, const NodeName& node) {
  for (auto& [id, dataset] : cluster.datasets)
    if (!dataset.deleted) doubt_copies(cluster, dataset, node);
}

void doubt_every_disk(Cluster& cluster) {
  for (auto& [name, worker] : cluster.workers) {
    worker.record.restarted = cluster.steady_date();
    doubt_all_copies(cluster, name);
  }
  cluster.touch(Singleton::roster);
}

bool has_copy(const Placement& placement, const NodeName& node) {
  return placement.owner == node || std::find(placement.holders.begin(), placement.holders.end(),
                                              node) != placement.holders.end();
}

bool has_copy(const Manifest& manifest, const NodeName& node) {
  return std::ranges::any_of(
      manifest.shards, [&](const ShardRecord& shard) { return has_copy(shard.placement, node); });
}

std::set<Rank> shards_on(const Dataset& dataset, const NodeName& node) {
  const Manifest& manifest = dataset.next.manifest;
  std::set<Rank> ranks;
  const auto consider = [&](Rank rank) {
    if (has_copy(find_shard(manifest, rank)->placement, node)) ranks.insert(rank);
  };
  if (!dataset.durable) std::ranges::for_each(manifest.shards, consider, &ShardRecord::rank);
  std::ranges::for_each(dataset.nodes.shards_on(node), consider);
  std::ranges::for_each(dataset.moved, consider);
  return ranks;
}

void discount_restarted(const Cluster& cluster, DatasetRecord& record, double since) {
  std::set<NodeName> restarted;
  for (const auto& [name, worker] : cluster.workers)
    if (worker.record.restarted > since) restarted.insert(name);
  if (restarted.empty()) return;
  for (const ShardRecord& shard : record.manifest.shards)
    for (const NodeName& node : nodes_of(shard.placement)) {
      if (!restarted.contains(node)) continue;
      record.copies.mark_bad(shard.rank, node);
      record.copies.add_former_holder(node);  // since the copy may just as well be there
    }
}

void take_damage(Cluster& cluster, std::span<const Damage> damage) {
  for (const auto& [shard, node, what] : damage) {
    Dataset* const dataset = find_committed(cluster, shard.dataset);
    if (dataset == nullptr) continue;
    const ShardRecord* const stored = find_shard(dataset->next.manifest, shard.rank);
    if (stored == nullptr || !has_copy(stored->placement, node)) continue;
    if (dataset->repairs.contains(shard.rank)) dataset->care[shard.rank].questioned.insert(node);
    if (!dataset->next.copies.mark_bad(shard.rank, node)) continue;
    on_marked(cluster, *dataset);
    // Restored records may name a copy that has since been deleted as a leftover.
    const bool is_excused =
        dataset->next.era != cluster.era && dataset->next.copies.is_unchecked(shard.rank, node);
    // Files often go together, and once this one is rebuilt its inventory would hide the rest.
    doubt_copies(cluster, *dataset, node);
    if (Worker* const worker = find(cluster.workers, node); worker != nullptr && !is_excused)
      count_damage(cluster, *worker, shard.dataset, what);
  }
}

void take_losses(Cluster& cluster, Worker& worker, std::span<const LostCopy> losses) {
  worker.settled_losses.clear();
  for (const LostCopy& loss : losses) {
    const Rank rank = loss.shard.rank;
    const auto is_out_of = [&](const DatasetRecord& record) {
      const ShardRecord* const shard = find_shard(record.manifest, rank);
      return shard != nullptr && (copy_on(shard->placement, worker.name()) != loss.kind ||
                                  record.copies.is_bad(rank, worker.name()));
    };
    Dataset* const dataset = find_committed(cluster, loss.shard.dataset);
    if (auto* const listed = dataset != nullptr ? find(dataset->strays.copies, rank) : nullptr)
      listed->erase({worker.name(), loss.kind});
    if (dataset == nullptr) {
      if (is_dead(cluster, loss.shard.dataset, worker)) worker.settled_losses.push_back(loss.id);
    } else if (!is_out_of(dataset->next)) {
      take_damage(cluster, std::array{Damage{loss.shard, worker.name(), loss.what}});
    } else if (is_out_of(*dataset->durable) && !dataset->repairs.contains(rank)) {
      worker.settled_losses.push_back(loss.id);
    }
  }
}

void take_inventory(Cluster& cluster, Worker& worker, std::vector<DatasetId> inventory) {
  std::sort(inventory.begin(), inventory.end());
  for (const DatasetId& id : worker.inventory)
    if (Dataset* const dataset = find_committed(cluster, id);
        dataset != nullptr && !std::ranges::binary_search(inventory, id)) {
      doubt_copies(cluster, *dataset, worker.name());
      forget_strays_on(*dataset, worker.name());
      // Nothing is written to a drained worker, so what has left it is gone.
      if (is_set_aside_on(cluster, *dataset, worker) ||
          (worker.record.drained && shards_on(*dataset, worker.name()).empty()))
        lose_copies(cluster, *dataset, worker.name());
    }
  // Its disk has died, with any copies of saves that are still in flight.
  if (worker.is_unwritable && inventory.empty() &&
      std::ranges::any_of(worker.unlisted,
                          [&](auto& id) { return !is_dead(cluster, id, worker); })) {
    worker.record.restarted = cluster.steady_date();
    cluster.touch(Singleton::roster);
  }
  worker.inventory = std::move(inventory);
  worker.unlisted.clear();
  for (const DatasetId& id : worker.inventory)
    if (const Dataset* const dataset = find(cluster.datasets, id);
        dataset == nullptr || is_set_aside_on(cluster, *dataset, worker))
      worker.unlisted.push_back(id);

  // A process's first inventory is newer than any commit that its predecessor took part in.
  const bool is_first = worker.checked_at == kLongAgo;
  if (cluster.now - worker.checked_at < kInventoryLagSeconds) return;
  worker.checked_at = cluster.now;
  for (auto& [id, dataset] : cluster.datasets) {
    const bool is_overdue = dataset.durable &&
                            cluster.now - dataset.changed_at >= kInventoryLagSeconds &&
                            (dataset.nodes.contains(worker.name()) ||
                             dataset.next.copies.is_former_holder(worker.name()));
    if (!dataset.deleted && (is_first || is_overdue) && !has_listed(worker, id) &&
        lose_copies(cluster, dataset, worker.name()))
      count_damage(cluster, worker, id, "its files have disappeared");
    if (is_first && has_listed(worker, id)) note_unknown_holder(cluster, dataset, worker.name());
  }
}

void excuse_missing(Cluster& cluster, const NodeName& node, std::span<const DatasetId> inventory) {
  Worker* const worker = find(cluster.workers, node);
  if (worker == nullptr) return;
  const std::set<DatasetId> held(inventory.begin(), inventory.end());
  for (const auto& [id, dataset] : cluster.datasets)
    if (dataset.nodes.contains(node) && !held.contains(id)) worker->excused.insert(id);
}

void on_restart(Cluster& cluster, Worker& worker, bool has_new_disk) {
  worker.record.restarted = cluster.steady_date();
  worker.inventory.clear();
  worker.unlisted.clear();
  worker.checked_at = worker.silent_until = kLongAgo;
  worker.unanswered.clear();
  if (has_new_disk) worker.note = "it came back with an empty disk";
  for (auto& [id, dataset] : cluster.datasets) {
    if (dataset.deleted) continue;
    forget_strays_on(dataset, worker.name());
    // A repair may have written to it before the restart.
    for (auto repair = dataset.repairs.begin(); repair != dataset.repairs.end();) {
      const auto [rank, where] = *repair++;
      dataset.care[rank].questioned.insert(worker.name());
      if (where.first != worker.name()) continue;
      dataset.care[rank].avoided.insert(worker.name());
      cancel_repair(cluster, dataset, rank);
    }
    if (has_new_disk) lose_copies(cluster, dataset, worker.name());
    doubt_copies(cluster, dataset, worker.name());
  }
}

void cancel_repair(Cluster& cluster, Dataset& dataset, Rank rank) {
  const auto& [node, id] = dataset.repairs.at(rank);
  const ProtectTask task = std::move(cluster.workers.at(node).repairs.extract(id).mapped().task);
  const Placement& named = find_shard(dataset.next.manifest, rank)->placement;
  for (const NodeName& target : nodes_of(task.record.placement)) {
    if (task.only_checks || has_copy(named, target) || dataset.next.copies.is_former_holder(target))
      continue;
    dataset.next.copies.add_former_holder(target);
    dataset.mended = true;
  }
  dataset.repairs.erase(rank);
}

std::vector<Placement> sound_placements(const DatasetRecord& record) {
  std::vector<Placement> placements;
  placements.reserve(record.manifest.shards.size());
  for (const ShardRecord& shard : record.manifest.shards)
    placements.push_back(only_where(shard.placement, [&](const NodeName& node) {
      return !record.copies.is_bad(shard.rank, node);
    }));
  return placements;
}

Protection protection_on(const DatasetRecord& record, std::span<const StorageNode> nodes) {
  return protection_of(sound_placements(record), nodes);
}

bool has_slab(const Cluster& cluster, const Dataset* dataset, Rank slab) {
  if (dataset == nullptr) return false;
  const ShardRecord* const shard = find_shard(dataset->next.manifest, slab);
  return shard != nullptr && !is_lost(cluster, dataset->next, *shard);
}

}  // namespace millrace::leader
