#include "cluster/leader/rebuilds/rejoining.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/kept_copies.hpp"
#include "cluster/leader/data/rewrites.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/data/splits.hpp"
#include "cluster/leader/jobs/attempts.hpp"

namespace millrace::leader {
namespace {

constexpr Index kMostTries = 12;  // of writing the shards from one set of pieces

// By step.
std::vector<const Dataset*> pieces_of(const Cluster& cluster, const Job& rebuild,
                                      const Dataset& joined) {
  std::vector<const Dataset*> pieces = output_of(cluster, rebuild);
  const Step after = joined_after(cluster, joined);
  std::erase_if(pieces, [&](const Dataset* piece) {
    return piece->id().step <= after || piece->id().step > joined.id().step;
  });
  return pieces;
}

std::vector<Dataset*> lost_joins(Cluster& cluster, const Job& rebuild) {
  std::vector<Dataset*> lost;
  for (const DatasetId& id : kept_datasets(cluster, rebuild.shown_id(), DatasetKind::records))
    if (Dataset& dataset = cluster.datasets.at(id); term_that_joins(id) && is_unreadable(dataset))
      lost.push_back(&dataset);
  return lost;
}

ProtectTask task_for(const ShardRecord& shard, std::span<const Dataset* const> pieces) {
  ProtectTask task{.record = shard};
  for (const Dataset* piece : pieces)
    if (JoinSource source = source_in_joined(piece->next.manifest, shard, {});
        !source.shards.empty())
      task.parts.push_back({source.dataset, std::move(source.shards)});
  return task;
}

void write_shards(Cluster& cluster, Job& rebuild, Dataset& joined,
                  std::span<const Dataset* const> pieces) {
  Loss& loss = cluster.jobs.at(rebuild.shown_id()).loss;
  loss.can_be_rebuilt = loss.is_worth_waiting_for = true;
  loss.warning = fmt::format(
      "its planes and probes before step {} have been computed again, and are being joined",
      joined.id().step);
  Split& work = cluster.splits[joined.id()];
  if (work.rewrite && work.joined != joined.id()) return;  // a later join may yet give them
  work.joined = joined.id();
  work.since = cluster.now;
  if (!work.rewrite) {
    if (cluster.now < work.retry_at || cluster.fetching.contains(joined.id())) return;
    work.rewrite = rewrite_of(cluster, joined.next.manifest);
  }
  call_off_lost_tasks(cluster, *work.rewrite);
  const auto contents = [&](Index number) {
    return task_for(joined.next.manifest.shards[number], pieces);
  };
  if (const std::optional<DatasetRecord> made = take_if_made(cluster, *work.rewrite)) {
    take_new_copies(cluster, joined, *made);
    cluster.touch(joined.id());
    tell_of_rejoining(cluster, joined.id());
  } else if (begin_shards(cluster, rebuild, *work.rewrite, contents)) {
    return;
  } else if (++work.tries % kMostTries == 0) {
    halt(cluster, rebuild, Phase::failed, joined.id().text() + " could not be joined again");
  }
  call_off(cluster, *work.rewrite);
  work.rewrite.reset();
  work.retry_at = cluster.now + kRepairRetrySeconds;
}

}  // namespace

// 0.4.0 did not store it. But nothing was recorded between the job's earlier records and their
// first part, so any save there will do. The checksums refute a wrong choice.
Step joined_after(const Cluster& cluster, const Dataset& joined) {
  if (joined.next.follows) return *joined.next.follows;
  const Job& job = cluster.jobs.at(joined.id().job);
  Step after;
  const auto consider = [&](DatasetKind kind, Step step) {
    if (kind == DatasetKind::records && step < first_part_of(joined.next))
      after = std::max(after, step);
  };
  consider(DatasetKind::records, earliest_source(cluster, job));
  for (const Dataset* other : output_of(cluster, job)) consider(other->id().kind, other->id().step);
  for (const Receipt& receipt : job.progress().receipts) consider(receipt.kind, receipt.through);
  for (const auto& [id, is_given_up] : cluster.lost_datasets)
    if (id.job == job.id) consider(id.kind, id.step);
  return after;
}

Step pieces_reach(const Cluster& cluster, const Dataset& joined) {
  Step reach = joined_after(cluster, joined);
  for (const auto& [id, job] : cluster.jobs) {
    if (!job.is_rebuild() || job.deleted || job.shown_id() != joined.id().job) continue;
    for (const Dataset* piece : pieces_of(cluster, job, joined)) reach = piece->id().step;
    if (const Step* const passed = find(job.keeping.pieces_to, joined.id())) reach = *passed;
  }
  return reach;
}

void take_piece(Cluster& cluster, Job& rebuild, const std::vector<DatasetRecord>& made) {
  const DatasetId& last = made.back().manifest.id;
  for (const Dataset* joined : lost_joins(cluster, rebuild)) {
    if (last.step > joined->id().step ||
        pieces_reach(cluster, *joined) != rebuild.progress().saved())
      continue;
    rebuild.keeping.pieces_to[joined->id()] = last.step;
    if (last.kind == DatasetKind::records && last.job == rebuild.id)
      rebuild.new_datasets.push_back(add_dataset(cluster, made.back()).id());
    return;
  }
}

void tend_rejoining(Cluster& cluster, Job& rebuild) {
  if (!cluster.jobs.contains(rebuild.shown_id())) return;
  std::set<DatasetId> wanted;  // lost records, and their pieces
  for (Dataset* const joined : lost_joins(cluster, rebuild)) {
    const std::vector<const Dataset*> pieces = pieces_of(cluster, rebuild, *joined);
    if (std::ranges::any_of(pieces, [](const Dataset* piece) { return is_unreadable(*piece); }))
      continue;
    wanted.insert(joined->id());
    for (const Dataset* piece : pieces) wanted.insert(piece->id());
    if (rebuild.life().is_active() && pieces_reach(cluster, *joined) == joined->id().step)
      write_shards(cluster, rebuild, *joined, pieces);
  }
  std::erase_if(rebuild.keeping.pieces_to,
                [&](const auto& each) { return !wanted.contains(each.first); });
  for (const DatasetId& piece : kept_datasets(cluster, rebuild.id, DatasetKind::records))
    if (!wanted.contains(piece)) stop_keeping(cluster, piece);
}

}  // namespace millrace::leader
