#include "cluster/leader/data/joins.hpp"

#include <cmath>
#include <numeric>

#include "analysis/records/records.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/fallback.hpp"
#include "cluster/leader/data/kept_copies.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

constexpr Index kFewestParts = 4;
constexpr Index kMostParts = 64;
// A join is at least this many times its largest part, which bounds how often a byte is rewritten.
constexpr Index kLeastGrowth = 3;
constexpr Index kMostShardBytes = Index{1} << 30;
constexpr Index kRoomForAByte = 8;  // on a disk, for each byte of a shard, beyond the next save
constexpr Index kMostTries = 4;     // of one shard
constexpr Index kMostBegunInRound = 256;
constexpr std::size_t kMostTasksOfAWorker = 2;
constexpr const char* kJoinsHold = "join";

using Parts = std::vector<const Manifest*>;

// What decides whether a dataset is joined with its neighbours.
struct Candidate {
  const Manifest* manifest = nullptr;
  std::optional<RecordsIndex> contents;  // with no instants; nothing if it cannot be joined now
  Index bytes = 0;
  Index largest_shard = 0;
};

// A backup would know nothing of a dataset that had taken this one's place.
bool may_be_in_a_backup(const Cluster& cluster, const Dataset& dataset) {
  return dataset.next.first_term < cluster.ledger.term_after_outage;
}

RecordsIndex index_of(const Manifest& records) {
  return RecordsIndex::decoded(records.header.scalars.at("records"));
}

// Records after a fallback, or after the kept copy, stay as their solvers wrote them, so that a
// rebuild can make them again.
Candidate candidate_of(const Cluster& cluster, const Job& job, const Dataset& dataset,
                       bool waits_for_target) {
  Candidate candidate{&dataset.next.manifest};
  if (dataset.id().step > job.durable->progress.earliest() || is_unreadable(dataset) ||
      (waits_for_target && generation_with(cluster, job, dataset.id()) == nullptr))
    return candidate;
  try {
    RecordsIndex index = index_of(*candidate.manifest);
    index.instants = 0;
    if (!index.depends_on_layout() && !may_be_in_a_backup(cluster, dataset))
      candidate.contents = std::move(index);
  } catch (const std::exception&) {
    return candidate;  // a pack may bring any header, and an export will say what is wrong with it
  }
  for (const ShardRecord& shard : candidate.manifest->shards) {
    candidate.bytes += shard.bytes;
    candidate.largest_shard = std::max(candidate.largest_shard, shard.bytes);
  }
  return candidate;
}

// The largest shard that the worker can own, with its share of the others' fragments.
Index room_for_a_shard(const Job& job, const Worker& worker) {
  return (usable_bytes(worker) - job.run->estimate.save_disk_bytes) / kRoomForAByte;
}

Index most_shard_bytes(const Job& job) {
  std::vector<Index> room;
  room.reserve(job.run->members.size());
  for (const Worker* member : job.run->members) room.push_back(room_for_a_shard(job, *member));
  const auto median = room.begin() + std::ssize(room) / 2;
  std::ranges::nth_element(room, median);
  return std::min(*median, kMostShardBytes);
}

// The earliest run of datasets that is worth joining, at its longest. It may be empty.
Parts choose_parts(const Cluster& cluster, const Job& job) {
  std::vector<Candidate> all;
  const bool waits_for_target = joins_wait_for_target(cluster, job);
  for (const DatasetId& id : kept_datasets(cluster, job.id, DatasetKind::records))
    all.push_back(candidate_of(cluster, job, cluster.datasets.at(id), waits_for_target));
  const Index most = std::ssize(all) < kFewestParts ? 0 : most_shard_bytes(job);
  Parts parts;
  for (auto first = all.begin(); first != all.end() && parts.empty(); ++first) {
    if (!first->contents) continue;
    Index bytes = 0, largest = 0, shard = 0, count = 0;
    for (auto last = first; last != all.end() && last - first < kMostParts; ++last) {
      shard += last->largest_shard;
      if (shard > most || last->contents != first->contents) break;
      parts.push_back(last->manifest);
      bytes += last->bytes;
      largest = std::max(largest, last->bytes);
      if (std::ssize(parts) >= kFewestParts && bytes >= kLeastGrowth * largest)
        count = std::ssize(parts);
    }
    parts.resize(count);
  }
  return parts;
}

void begin_join(Cluster& cluster, Job& job) {
  const Step saved = job.durable->progress.saved();
  if (std::exchange(job.joins_as_of, saved) == saved) return;
  const Parts parts = choose_parts(cluster, job);
  if (parts.empty()) return;
  Join join{.plan = JoinPlan(parts), .began = cluster.steady_date()};
  RecordsIndex index = index_of(*parts.back());
  index.instants = 0;
  for (const Manifest* part : parts) {
    join.record.replaces.push_back(part->id);
    index.instants += index_of(*part).instants;
  }
  Manifest& manifest = join.record.manifest;
  manifest = {joined_id(parts.back()->id, cluster.term, ++cluster.serial), parts.back()->header};
  manifest.header.scalars["records"] = index.encoded();
  manifest.shards.resize(join.plan.size());
  join.record.release = cluster.datasets.at(parts.back()->id).next.release;
  for (Index number = 0; number < join.plan.size(); ++number) join.to_begin.push_back(number);
  cluster.joins.emplace(job.id, std::move(join));
}

void give_up(Cluster& cluster, const Join& join) {
  for (const auto& [number, task] : join.tasks)
    cluster.workers.at(task.first).repairs.erase(task.second);
  if (Dataset* const dataset = find(cluster.datasets, join.id())) {
    dataset->holds.erase(kJoinsHold);
    cluster.loose.insert(join.id());
  }
}

// Empty if any has been let go, as after `archive`.
Parts parts_of(const Cluster& cluster, const Join& join) {
  Parts parts;
  for (const DatasetId& id : join.record.replaces) {
    const Dataset* const part = find(cluster.datasets, id);
    if (part == nullptr || part->deleted || !part->next.kept) return {};
    parts.push_back(&part->next.manifest);
  }
  return parts;
}

// One that holds some of the sources if it can be, and another with each try and each join.
Worker* choose_owner(Cluster& cluster, const Job& job, const ProtectTask& task, Index turn) {
  const std::vector<ShardRecord>& near = task.parts.back().shards;
  const Index count = std::ssize(near), others = std::ssize(cluster.storage);
  const Index first = task.dataset.attempt.value + task.record.rank.value + turn;
  for (Index n = turn < count ? 0 : count; n < count + others; ++n) {
    Worker* const worker =
        find(cluster.workers, n < count ? near[(first + n) % count].placement.owner
                                        : cluster.storage[(first + n) % others].name);
    if (worker != nullptr && worker->up() && !worker->record.drained && !is_full(*worker) &&
        room_for_a_shard(job, *worker) >= task.record.bytes)
      return worker;
  }
  return nullptr;
}

// False if the join cannot be made.
bool begin_shards(Cluster& cluster, const Job& job, Join& join, const Parts& parts) {
  std::vector<NodeName> owners;
  std::vector<ProtectTask*> tasks;
  for (Index left = std::min(std::ssize(join.to_begin), kMostBegunInRound); left > 0; --left) {
    const Index number = join.to_begin.front();
    join.to_begin.pop_front();
    ProtectTask task{.dataset = join.id(),
                     .record = join.plan.shard(number),
                     .source = Placement{},
                     .parts = join.plan.sources(number, parts)};
    Index& tries = join.tries[number];
    if (task.parts.empty() || tries == kMostTries) return false;
    Worker* const owner = choose_owner(cluster, job, task, tries);
    if (owner == nullptr) return false;
    if (owner->repairs.size() >= kMostTasksOfAWorker) {
      join.to_begin.push_back(number);
      continue;
    }
    ++tries;
    const Index id = ++cluster.serial;
    join.tasks[number] = {owner->name(), id};
    tasks.push_back(&(owner->repairs[id] = {id, std::move(task)}).task);
    owners.push_back(owner->name());
    cluster.to_order.insert(owner->name());
  }
  if (tasks.empty()) return true;
  auto task = tasks.begin();
  for (Placement& placement : place_shards(owners, cluster.storage, up_nodes(cluster))) {
    Directory& directory = (*task)->directory;
    add_addresses(cluster, placement, directory);
    for (const JoinSource& part : (*task)->parts)
      for (const ShardRecord& shard : part.shards)
        add_addresses(cluster, shard.placement, directory);
    (*task++)->record.placement = std::move(placement);
  }
  return true;
}

// A worker that is shown as drained may have been turned off, so no new manifest may name it.
bool names_a_leaver(const Cluster& cluster, const Placement& placement) {
  return std::ranges::any_of(nodes_of(placement), [&](const NodeName& name) {
    const Worker* const worker = find(cluster.workers, name);
    return worker == nullptr || worker->record.drained;
  });
}

void call_off_lost_tasks(Cluster& cluster, Join& join) {
  std::erase_if(join.tasks, [&](const auto& entry) {
    Worker& owner = cluster.workers.at(entry.second.first);
    if (owner.up() && !owner.record.drained && !owner.is_hung) return false;
    owner.repairs.erase(entry.second.second);
    join.to_begin.push_back(entry.first);
    return true;
  });
}

void commit_if_made(Cluster& cluster, Join& join) {
  if (!join.tasks.empty() || !join.to_begin.empty()) return;
  for (const ShardRecord& shard : join.record.manifest.shards)
    if (names_a_leaver(cluster, shard.placement)) join.to_begin.push_back(shard.rank.value);
  if (!join.to_begin.empty()) return;
  DatasetRecord record = join.record;
  join.record.manifest.shards = {};
  discount_restarted(cluster, record, std::nextafter(join.began, kLongAgo));
  add_dataset(cluster, std::move(record)).holds[kJoinsHold] =
      std::numeric_limits<double>::infinity();
  cluster.touch(join.id());
}

// False if it is to be given up. It must never take the room that a save needs.
bool drive(Cluster& cluster, const Job* job, Join& join) {
  if (job == nullptr || job->deleted || !job->life().is_active() || job->held_up_since ||
      job->cramped_since)
    return false;
  const Parts parts = parts_of(cluster, join);
  if (parts.empty()) return false;
  if (const Dataset* const made = find(cluster.datasets, join.id())) return !is_unreadable(*made);
  call_off_lost_tasks(cluster, join);
  commit_if_made(cluster, join);
  return !job->run || begin_shards(cluster, *job, join, parts);
}

// Only once it is durable that another dataset is kept in their place.
void let_parts_go(Cluster& cluster) {
  for (const auto& [id, dataset] : cluster.datasets)
    if (dataset.durable && dataset.durable->kept)
      for (const DatasetId& part : dataset.durable->replaces)
        if (const Dataset* const old = find_committed(cluster, part); old && old->next.kept)
          stop_keeping(cluster, part);
}

// What is sure of it, against all that any part may still give. A repair leaves the copies of
// absent workers out of the manifest, so a part with former holders may be as safe as any can be.
bool is_as_safe_as_its_parts(const Cluster& cluster, const Dataset& joined) {
  const auto staying = nodes_where(
      cluster, [](const Worker& worker) { return !worker.record.down && !worker.record.drained; });
  const Protection sure = weakest(joined.protection.value(), protection_on(joined.next, staying));
  const std::vector<StorageNode> listed = listed_nodes(cluster);
  const bool is_safest = sure >= most_that_is_asked(cluster);
  return std::ranges::all_of(joined.next.replaces, [&](const DatasetId& id) {
    const DatasetRecord& part = cluster.datasets.at(id).next;
    return sure >= up_to_full(protection_on(part, listed)) &&
           (is_safest || part.copies.former_holders().empty());
  });
}

// A new leader could not tell the remaining parts which datasets the first were given.
bool is_being_fetched_in_parts(const Job& job) {
  return std::ranges::any_of(job.progress().transfers, [](const SharedTransfer& transfer) {
    return !transfer.lapsed && std::ranges::count(transfer.done, false) > 0;
  });
}

}  // namespace

void tend_joins(Cluster& cluster) {
  let_parts_go(cluster);
  for (auto entry = cluster.joins.begin(); entry != cluster.joins.end();) {
    const bool goes_on = drive(cluster, find(cluster.jobs, entry->first), entry->second);
    if (!goes_on) give_up(cluster, entry->second);
    entry = goes_on ? std::next(entry) : cluster.joins.erase(entry);
  }
  for (auto& [id, job] : cluster.jobs)
    if (job.run && job.durable && !job.is_rebuild() && !cluster.joins.contains(id) &&
        job.durable->progress.save == job.progress().save)
      begin_join(cluster, job);
}

bool take_joined_shard(Cluster& cluster, Worker& worker, const RepairReport& report) {
  const Repair* const repair = find(worker.repairs, report.id);
  if (repair == nullptr || repair->task.parts.empty()) return false;
  Join& join = cluster.joins.at(repair->task.dataset.job);
  ShardRecord shard = repair->task.record;
  const Index number = shard.rank.value;
  worker.repairs.erase(report.id);
  join.tasks.erase(number);
  take_damage(cluster, report.result.damage);
  if (report.result.error.empty()) {
    shard.checksum = report.result.record.checksum;
    join.record.manifest.shards[number] = std::move(shard);
    commit_if_made(cluster, join);
  } else {
    cluster.notes.push_back(fmt::format("{} could not join shard {} of {}: {}", worker.name(),
                                        number, join.id().text(), report.result.error));
    join.to_begin.push_back(number);
  }
  return true;
}

void adopt_join(Cluster& cluster, Job& job) {
  const Join* const join = find(cluster.joins, job.id);
  Dataset* const joined = join != nullptr ? find_committed(cluster, join->id()) : nullptr;
  if (joined == nullptr || !joined->protection || parts_of(cluster, *join).empty() ||
      is_being_fetched_in_parts(job) || !is_as_safe_as_its_parts(cluster, *joined))
    return;
  if (cluster.ledger.keep && job.keeping.written_join != joined->id()) {
    if (joins_wait_for_target(cluster, job)) return;
    job.keeping.unsound.emplace(job.progress().kept.place, joined->id());
  }
  joined->next.kept = true;
  joined->holds.erase(kJoinsHold);
  job.new_datasets.push_back(joined->id());
  cluster.joins.erase(job.id);
}

}  // namespace millrace::leader
