#include "cluster/leader/data/survey.hpp"

#include <algorithm>

#include "cluster/leader/machines/health.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

// Those of the shards' workers that are not down, and perhaps others that are not.
std::vector<StorageNode> up_among(const Cluster& cluster, std::span<const Placement> shards) {
  if (shards.size() * kNarrowCode.data > cluster.workers.size()) return up_nodes(cluster);
  std::vector<StorageNode> up;
  std::set<const Worker*> seen;
  for (const Placement& shard : shards)
    for (const NodeName& name : nodes_of(shard))
      if (const Worker* const worker = find(cluster.workers, name);
          worker != nullptr && !worker->record.down && seen.insert(worker).second)
        up.push_back(worker->node());
  return up;
}

}  // namespace

Survey survey_of(const Cluster& cluster, Dataset& dataset, std::span<const NodeName> away) {
  const DatasetRecord& record = *dataset.durable;
  const std::vector<ShardRecord>& shards = record.manifest.shards;
  const Copies& copies = dataset.next.copies;
  if (dataset.protection_if_whole.empty())
    dataset.protection_if_whole = protection_if_whole(shards, listed_nodes(cluster));

  const std::set<Rank> in_question = copies.shards_in_question();
  std::set<Rank> damaged;
  for (const Copies* const table : {&copies, &record.copies})
    for (const auto& [rank, node] : table->bad()) damaged.insert(rank);
  Survey survey{in_question};
  survey.troubled.insert(damaged.begin(), damaged.end());
  for (const NodeName& node : away)
    for (const Rank rank : dataset.nodes.shards_on(node)) survey.troubled.insert(rank);

  std::optional<Protection> of_rest;
  std::vector<Placement> presumed, checked, intact;
  for (std::size_t place = 0; place < shards.size(); ++place) {
    const ShardRecord& shard = shards[place];
    if (const auto& whole = dataset.protection_if_whole[place];
        whole && !survey.troubled.contains(shard.rank)) {
      of_rest = weakest(of_rest.value_or(*whole), *whole);
      continue;
    }
    survey.troubled.insert(shard.rank);
    const auto is_presumed = [&](const NodeName& node) {
      if (const Worker* const worker = find(cluster.workers, node);
          worker != nullptr && is_missing(cluster, *worker) &&
          copies.is_unchecked(shard.rank, node))
        return false;
      return !copies.is_bad(shard.rank, node) && !record.copies.is_bad(shard.rank, node);
    };
    const auto counts = [&](const NodeName& node) { return copies.counts(shard.rank, node); };
    const bool has_marks = damaged.contains(shard.rank) || in_question.contains(shard.rank);
    presumed.push_back(has_marks ? only_where(shard.placement, is_presumed) : shard.placement);
    checked.push_back(in_question.contains(shard.rank) ? only_where(presumed.back(), counts)
                                                       : presumed.back());
    if (is_intact(cluster, record, shard)) intact.push_back(shard.placement);
  }

  const std::vector<StorageNode> up = up_among(cluster, presumed);
  const auto with_rest = [&](const std::vector<Placement>& these) {
    if (these.empty()) return of_rest.value_or(Protection{});
    const Protection own = protection_of(these, up);
    return weakest(own, of_rest.value_or(own));
  };
  survey.shown = with_rest(checked);
  if (survey.shown.workers < 0 && with_rest(presumed).workers >= 0) survey.shown = {};
  survey.of_intact = with_rest(intact);
  return survey;
}

bool is_intact(const Cluster& cluster, const DatasetRecord& record, const ShardRecord& shard) {
  const auto stays = [&](const NodeName& name) {
    const Worker* const worker = find(cluster.workers, name);
    return worker != nullptr && !worker->record.down && !worker->record.drained &&
           !record.copies.is_bad(shard.rank, name);
  };
  return stays(shard.placement.owner) && std::ranges::all_of(shard.placement.holders, stays);
}

}  // namespace millrace::leader
