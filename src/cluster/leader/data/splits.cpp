#include "cluster/leader/data/splits.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/join_manifests.hpp"
#include "cluster/leader/data/rewrites.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/state/events.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

constexpr double kSplittingSeconds = 2.5;  // more than two of the leader's rounds
constexpr double kCallingSeconds = 5;      // for the workers to tell what they have
constexpr double kLookingSeconds = 30;     // for the copies of a joined dataset to be listed
// A worker refuses a dataset for a minute after deleting it, and the quick tries outlast that.
constexpr Index kQuickTries = 12;
constexpr double kSlowRetrySeconds = 600;

// A worker that lists it to this leader has been told to delete it by no other.
bool is_found(const Cluster& cluster, const Dataset& part) {
  return std::ranges::all_of(part.next.manifest.shards, [&](const ShardRecord& shard) {
    return is_readable(shard.placement, [&](const NodeName& name) {
      const Worker* const worker = find(cluster.workers, name);
      return worker != nullptr && worker->up() && part.next.copies.counts(shard.rank, name) &&
             std::ranges::binary_search(worker->inventory, part.id());
    });
  });
}

RowsByArray rows_before(const Cluster& cluster, const Dataset& part, const Dataset& joined) {
  RowsByArray rows;
  for (const DatasetId& id : kept_datasets(cluster, part.id().job, DatasetKind::records))
    if (id.step >= first_part_of(joined.next) && id.step < part.id().step)
      for (const auto& [array, length] : lengths_in(cluster.datasets.at(id).next.manifest))
        rows[array] += length;
  return rows;
}

// The datasets that the leader knows, and that span the part's steps.
std::vector<const Dataset*> joins_with(const Cluster& cluster, const Dataset& part) {
  std::vector<const Dataset*> found;
  for (auto entry = cluster.datasets.lower_bound(DatasetId{part.id().job});
       entry != cluster.datasets.end() && entry->first.job == part.id().job; ++entry)
    if (!entry->second.deleted && may_hold(cluster, entry->first, part))
      found.push_back(&entry->second);
  return found;
}

void begin_try(Cluster& cluster, Split& split, const Dataset& part) {
  std::vector<const Dataset*> sources = joins_with(cluster, part);
  for (const Dataset* joined : sources)
    if (cluster.now - joined->written_at < kLookingSeconds || !joined->repairs.empty())
      note_splitting(cluster, part.id().job);
  std::erase_if(sources,
                [](auto* joined) { return !joined->protection || is_unreadable(*joined); });
  if (sources.empty() || cluster.now < split.retry_at) return;
  split.joined = sources[split.tries % sources.size()]->id();
  split.rewrite = rewrite_of(cluster, part.next.manifest);
}

void end_try(Cluster& cluster, Split& split) {
  if (split.rewrite) call_off(cluster, *split.rewrite);
  split.rewrite.reset();
  split.retry_at =
      cluster.now + (++split.tries < kQuickTries ? kRepairRetrySeconds : kSlowRetrySeconds);
}

void drive(Cluster& cluster, const Job& job, Split& split, Dataset& part) {
  call_off_lost_tasks(cluster, *split.rewrite);
  if (const std::optional<DatasetRecord> made = take_if_made(cluster, *split.rewrite)) {
    take_new_copies(cluster, part, *made);
    cluster.touch(part.id());
    return end_try(cluster, split);
  }
  if (split.rewrite->to_begin.empty()) return;
  const Dataset* const joined = find_committed(cluster, split.joined);
  if (joined == nullptr) return end_try(cluster, split);
  const RowsByArray rows = rows_before(cluster, part, *joined);
  const auto contents = [&](Index number) {
    const ShardRecord& shard = part.next.manifest.shards[number];
    return ProtectTask{.record = shard,
                       .parts = {source_in_joined(joined->next.manifest, shard, rows)}};
  };
  if (!begin_shards(cluster, job, *split.rewrite, contents)) end_try(cluster, split);
}

void tend_part(Cluster& cluster, const Job& job, Dataset& part) {
  if (is_found(cluster, part)) {
    part.next.era = cluster.era;
    return cluster.touch(part.id());
  }
  Split& split = cluster.splits.try_emplace(part.id(), Split{cluster.now}).first->second;
  if (split.joined == part.id()) return;
  if (!split.rewrite) begin_try(cluster, split, part);
  if (cluster.now - split.since < kCallingSeconds ||
      (split.tries < kQuickTries && (split.rewrite || cluster.now < split.retry_at)))
    note_splitting(cluster, job.id);
  if (split.rewrite) drive(cluster, job, split, part);
}

void look_for_joins(Cluster& cluster) {
  std::map<DatasetId, bool> is_wanted;
  for (auto& [name, worker] : cluster.workers)
    for (const DatasetId& id : worker.unlisted) {
      if (!term_that_joins(id) || !awaits_manifest(cluster, id, name)) continue;
      if (!is_wanted.contains(id)) is_wanted[id] = may_hold_missing_records(cluster, id);
      if (!is_wanted[id] || !worker.up() || worker.is_hung) continue;
      ask_for_manifest(cluster, id, worker);
      note_splitting(cluster, id.job);
    }
}

}  // namespace

void note_splitting(Cluster& cluster, const JobId& job) {
  cluster.jobs.at(job).splitting_until = cluster.now + kSplittingSeconds;
}

void tell_of_rejoining(Cluster& cluster, const DatasetId& joined) {
  tell(cluster, cluster.jobs.at(joined.job), "data", joined.text() + " has been joined again");
}

void tend_splits(Cluster& cluster) {
  for (const auto& [id, job] : cluster.jobs)
    for (const DatasetId& part : missing_records(cluster, id))
      tend_part(cluster, job, cluster.datasets.at(part));
  for (auto entry = cluster.splits.begin(); entry != cluster.splits.end();) {
    const Dataset* const part = find_committed(cluster, entry->first);
    // Joined records that are being written from a rebuild's pieces name themselves, in each round.
    const bool is_rejoined = entry->second.joined == entry->first;
    const bool goes_on =
        part != nullptr && part->next.kept &&
        (is_rejoined ? entry->second.since == cluster.now : part->next.era != cluster.era);
    // A check may find their new files before the workers report them.
    if (!goes_on && is_rejoined && entry->second.rewrite && part != nullptr && part->next.kept &&
        !is_unreadable(*part))
      tell_of_rejoining(cluster, part->id());
    if (!goes_on) end_try(cluster, entry->second);
    entry = goes_on ? std::next(entry) : cluster.splits.erase(entry);
  }
  if (cluster.splits.empty())
    cluster.first_parts.clear();
  else
    look_for_joins(cluster);
}

}  // namespace millrace::leader
