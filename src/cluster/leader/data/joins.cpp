#include "cluster/leader/data/joins.hpp"

#include "analysis/records/records.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/join_manifests.hpp"
#include "cluster/leader/data/kept_copies.hpp"
#include "cluster/leader/data/needs.hpp"
#include "cluster/leader/data/rewrites.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/data/splits.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

constexpr Index kFewestParts = 4;
constexpr Index kMostParts = 64;
// A join is at least this many times its largest part, which bounds how often a byte is rewritten.
constexpr Index kLeastGrowth = 3;
constexpr Index kMostShardBytes = Index{1} << 30;
constexpr const char* kJoinsHold = "join";

using Parts = std::vector<const Manifest*>;

// What decides whether a dataset is joined with its neighbours.
struct Candidate {
  const Manifest* manifest = nullptr;
  std::optional<RecordsIndex> contents;  // with no instants; nothing if it cannot be joined now
  Index bytes = 0;
  Index largest_shard = 0;
};

RecordsIndex index_of(const Manifest& records) {
  return RecordsIndex::decoded(records.header.scalars.at("records"));
}

// No join could be as safe, since the cluster has been made small.
bool is_wider_than_a_join(const Cluster& cluster, const Manifest& part) {
  const auto is_wide = [](const ShardRecord& shard) {
    return depth_of(shard.placement) > kFullProtection.workers;
  };
  return size_of(cluster) < kNodesForWideCode && std::ranges::any_of(part.shards, is_wide);
}

// A part without former holders has no copies but those that its manifest names.
Protection wanted_of_a_join(const Needs& needs, const Dataset& part) {
  std::optional<Protection> had;
  if (part.next.copies.former_holders().empty()) had.emplace();
  return needs.wanted_for(&part, had);
}

// The steps that no join may span. Each save that is kept is weighed with the output up to it. And
// a rebuild of joined records must need no earlier save, and no other build, than its parts would.
std::set<Step> seams_of(const Cluster& cluster, const Job& job) {
  std::set<Step> seams;
  for (const Progress* progress : {&job.progress(), &job.durable->progress})
    for (const SavePoint& point : progress->fallbacks) seams.insert(point.row.step);
  if (seams.empty()) return seams;
  const Step earliest = *seams.begin();
  for (const DatasetId& id : kept_datasets(cluster, job.id, DatasetKind::save))
    seams.insert(std::max(id.step, earliest));
  for (const Recipe& recipe : job.next.attempt->recipes)
    seams.insert(std::max(recipe.after, earliest));
  for (const Break& gap : job.progress().breaks) seams.insert(std::max(gap.saved_step, earliest));
  return seams;
}

// Records after a fallback must say where they begin, for a rebuild. And if it has been deleted
// from some disks, that rested on where those records lie.
bool is_tied_to_a_fallback(const Cluster& cluster, const Job& job, const Dataset& records) {
  return std::ranges::any_of(job.durable->progress.fallbacks, [&](const SavePoint& point) {
    const Dataset* const save = dataset_of(cluster, job, point);
    return point.row.step < records.id().step &&
           (!records.next.follows || (save != nullptr && save->next.copies.has_bad()));
  });
}

// Records after the kept copy stay as their solvers wrote them. Once the target has fallen far
// behind, those that it has stay instead, so that they can be fetched.
Candidate candidate_of(const Cluster& cluster, const Job& job, const Dataset& dataset,
                       bool waits_for_target) {
  Candidate candidate{&dataset.next.manifest};
  if (is_tied_to_a_fallback(cluster, job, dataset) || is_unreadable(dataset) ||
      is_wider_than_a_join(cluster, dataset.next.manifest) ||
      waits_for_target != (generation_with(cluster, job, dataset.id()) != nullptr))
    return candidate;
  try {
    RecordsIndex index = index_of(*candidate.manifest);
    index.instants = 0;
    if (!index.depends_on_layout() && dataset.next.era == cluster.era)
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

Index most_shard_bytes(const Job& job) {
  std::vector<Index> room;
  room.reserve(job.run->members.size());
  for (const Worker* member : job.run->members) room.push_back(room_for_a_shard(*member));
  const auto median = room.begin() + std::ssize(room) / 2;
  std::ranges::nth_element(room, median);
  return std::min(*median, kMostShardBytes);
}

// Their join could not take their place until the workers that are away or full can serve again.
void put_off_safer_ones(const Cluster& cluster, const Job& job,
                        std::vector<Candidate>& candidates) {
  if (cluster.storage.size() == cluster.workers.size()) return;
  const Protection asked = goal_of(cluster, job);
  const Protection at_hand = aim_on(cluster, cluster.storage, asked);
  if (at_hand >= asked) return;
  const Needs needs(cluster, asked, {});
  for (Candidate& each : candidates)
    if (each.contents &&
        !(at_hand >= wanted_of_a_join(needs, cluster.datasets.at(each.manifest->id))))
      each.contents.reset();
}

// The earliest run of datasets that is worth joining, at its longest. It may be empty.
Parts choose_parts(const Cluster& cluster, const Job& job) {
  std::vector<Candidate> all;
  const bool waits_for_target = joins_wait_for_target(cluster, job);
  for (const DatasetId& id : kept_datasets(cluster, job.id, DatasetKind::records))
    all.push_back(candidate_of(cluster, job, cluster.datasets.at(id), waits_for_target));
  if (std::ssize(all) < kFewestParts) return {};
  put_off_safer_ones(cluster, job, all);
  const Index most = most_shard_bytes(job);
  const std::set<Step> seams = seams_of(cluster, job);
  Parts parts;
  for (auto first = all.begin(); first != all.end() && parts.empty(); ++first) {
    if (!first->contents) continue;
    Index bytes = 0, largest = 0, shard = 0, count = 0;
    const auto seam = seams.lower_bound(first->manifest->id.step);
    for (auto last = first; last != all.end() && last - first < kMostParts; ++last) {
      shard += last->largest_shard;
      if (shard > most || last->contents != first->contents) break;
      if (seam != seams.end() && last->manifest->id.step > *seam) break;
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

// Until that is durable, its parts are still listed, and would be joined a second time.
bool is_adopting_a_join(const Cluster& cluster, const Job& job) {
  return std::ranges::any_of(output_of(cluster, job), [](const Dataset* dataset) {
    return !dataset->next.replaces.empty() && !dataset->durable->kept;
  });
}

void begin_join(Cluster& cluster, Job& job) {
  const Step saved = job.durable->progress.saved();
  if (job.joins_as_of == saved || is_adopting_a_join(cluster, job)) return;
  job.joins_as_of = saved;
  // A join across the gap would overlap the lost records, which a backup or the kept copy may have.
  if (std::ranges::count(lost_manifests(cluster, job), DatasetKind::records, &DatasetId::kind) > 0)
    return;
  const Parts parts = choose_parts(cluster, job);
  if (parts.empty()) return;
  Join join{{.began = cluster.steady_date()}, JoinPlan(parts)};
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
  join.record.follows = cluster.datasets.at(parts.front()->id).next.follows;
  join.record.first_part = first_part_of(cluster.datasets.at(parts.front()->id).next);
  for (Index number = 0; number < join.plan.size(); ++number) join.to_begin.push_back(number);
  cluster.joins.emplace(job.id, std::move(join));
}

void give_up(Cluster& cluster, const Join& join) {
  call_off(cluster, join);
  if (Dataset* const dataset = find(cluster.datasets, join.id())) {
    dataset->holds.erase(kJoinsHold);
    cluster.loose.insert(join.id());
  }
}

// Empty if any has been let go, as after `archive`, or if the records have gone back in time. A
// leader whose records are lost may then have made a join of the very same id, to be split.
Parts parts_of(const Cluster& cluster, const Join& join) {
  Parts parts;
  for (const DatasetId& id : join.record.replaces) {
    const Dataset* const part = find(cluster.datasets, id);
    if (part == nullptr || part->deleted || !part->next.kept || part->next.era != cluster.era)
      return {};
    parts.push_back(&part->next.manifest);
  }
  return parts;
}

void commit_if_made(Cluster& cluster, Join& join) {
  std::optional<DatasetRecord> made = take_if_made(cluster, join);
  if (!made) return;
  add_dataset(cluster, std::move(*made)).holds[kJoinsHold] =
      std::numeric_limits<double>::infinity();
  cluster.touch(join.id());
  spread_manifest(cluster, cluster.datasets.at(join.id()));
}

// False if it is to be given up. It must never take the room that a save needs.
bool drive(Cluster& cluster, const Job* job, Join& join) {
  if (job == nullptr || job->deleted || !job->life().is_active() || job->held_up_since ||
      job->cramped_since)
    return false;
  const Parts parts = parts_of(cluster, join);
  if (parts.empty() || (generation_with(cluster, *job, parts.front()->id) != nullptr &&
                        !joins_wait_for_target(cluster, *job)))
    return false;
  for (const Manifest* part : parts)
    if (is_wider_than_a_join(cluster, *part)) return false;
  if (const Dataset* const made = find(cluster.datasets, join.id())) return !is_unreadable(*made);
  call_off_lost_tasks(cluster, join);
  return !job->run || begin_shards(cluster, *job, join, [&](Index number) {
    return ProtectTask{.record = join.plan.shard(number),
                       .parts = join.plan.sources(number, parts)};
  });
}

// Only once it is durable that another dataset is kept in their place.
void let_parts_go(Cluster& cluster) {
  for (const auto& [id, dataset] : cluster.datasets)
    if (dataset.durable && dataset.durable->kept)
      for (const DatasetId& part : dataset.durable->replaces)
        if (const Dataset* const old = find_committed(cluster, part); old && old->next.kept)
          stop_keeping(cluster, part);
}

bool is_as_safe_as_its_parts(const Cluster& cluster, const Dataset& joined) {
  Index had = 0;
  for (const DatasetId& id : joined.next.replaces)
    had = std::max(had, racks_had(cluster, cluster.datasets.at(id)));
  const Needs needs(cluster, goal_of(cluster, had), staying_nodes(cluster));
  return std::ranges::all_of(joined.next.replaces, [&](const DatasetId& id) {
    return needs.gives(&joined, wanted_of_a_join(needs, cluster.datasets.at(id)));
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
    if (job.run && job.durable && !job.is_rebuild() && !cluster.joins.contains(id))
      begin_join(cluster, job);
  tend_join_manifests(cluster);
  tend_splits(cluster);
}

bool take_join_report(Cluster& cluster, Worker& worker, const RepairReport& report) {
  const Repair* const repair = find(worker.repairs, report.id);
  if (repair == nullptr || (repair->task.parts.empty() && !repair->task.manifest)) return false;
  const DatasetId id = repair->task.dataset;
  if (repair->task.manifest) {
    take_manifest_report(cluster, worker, report);
  } else if (cluster.splits.contains(id)) {
    take_rewritten_shard(cluster, cluster.splits.at(id).rewrite.value(), worker, report);
  } else {
    take_rewritten_shard(cluster, cluster.joins.at(id.job), worker, report);
    commit_if_made(cluster, cluster.joins.at(id.job));
  }
  return true;
}

void adopt_join(Cluster& cluster, Job& job) {
  const Join* const join = find(cluster.joins, job.id);
  Dataset* const joined = join != nullptr ? find_committed(cluster, join->id()) : nullptr;
  if (joined == nullptr || !joined->protection || parts_of(cluster, *join).empty() ||
      is_being_fetched_in_parts(job) || !is_manifest_spread(cluster, *joined) ||
      !is_as_safe_as_its_parts(cluster, *joined))
    return;
  if (cluster.ledger.keep && job.keeping.written_join != joined->id()) {
    if (joins_wait_for_target(cluster, job) ||
        generation_with(cluster, job, joined->next.replaces.front()) != nullptr)
      return;
    job.keeping.unsound.emplace(job.progress().kept.place, joined->id());
  }
  joined->next.kept = true;
  joined->holds.erase(kJoinsHold);
  job.new_datasets.push_back(joined->id());
  cluster.joins.erase(job.id);
}

}  // namespace millrace::leader
