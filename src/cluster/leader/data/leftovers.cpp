#include "cluster/leader/data/leftovers.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/needs.hpp"
#include "cluster/leader/data/strays.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

// Longer than it takes to find that a worker is silent.
constexpr double kRestSeconds = 30;
constexpr double kCheckAgainSeconds = 600;
constexpr Index kMostBegunInRound = 4;
constexpr Index kMostOrderedAtOnce = 500;  // copies, of one worker

// Whoever reads or writes it may go by other places than its manifest has now.
std::set<DatasetId> datasets_in_use(const Cluster& cluster) {
  std::set<DatasetId> ids;
  for (const auto& [id, job] : cluster.jobs) {
    if (const std::optional<DatasetId>& start = beginning(job.next);
        start && job.run && !job.run->first_row_at)
      ids.insert(*start);
    if (const auto& task = job.spec().rebuild)
      ids.insert(task->datasets.begin(), task->datasets.end());
  }
  for (const auto& [id, fetch] : cluster.fetching) ids.insert(id);
  for (const auto& [id, split] : cluster.splits) ids.insert({id, split.joined});
  return ids;
}

bool is_at_rest(const Cluster& cluster, const Dataset& dataset) {
  return dataset.durable && !dataset.deleted && !dataset.mended &&
         !cluster.is_touched.contains(dataset.id()) &&
         cluster.now - dataset.changed_at >= kRestSeconds && !is_held(cluster, dataset) &&
         !is_set_aside(cluster, dataset) && !cluster.uploads.contains(dataset.id().job);
}

bool has_all_that_is_asked(const Cluster& cluster, const Dataset& dataset) {
  Protection wanted =
      strongest(goal_of(cluster, racks_had(cluster, dataset)), {kFullProtection.workers});
  if (cluster.now < cluster.room_wanted_until) wanted = up_to_one_rack(wanted);
  // A worker that is being drained keeps its copies until they are replaced, which may take this
  // room.
  const auto counts = [](const Worker& worker) {
    return !worker.record.down && !worker.is_doomed();
  };
  return dataset.protection &&
         Needs(cluster, wanted, nodes_where(cluster, counts)).gives(&dataset, wanted);
}

std::set<NodeName> may_have_leftovers(const Dataset& dataset) {
  std::set<NodeName> holders = dataset.next.copies.former_holders();
  holders.insert(dataset.unknown_holders.begin(), dataset.unknown_holders.end());
  return holders;
}

bool is_named(const Dataset& dataset, Rank rank, const NodeName& node, CopyKind kind) {
  return std::ranges::any_of(std::array{&dataset.next, dataset.durable.get()}, [&](auto* record) {
    const ShardRecord* const shard = find_shard(record->manifest, rank);
    return shard == nullptr || copy_on(shard->placement, node) == kind;
  });
}

// Has the former holders list their files, the shards with leftovers checked, and those deleted.
void advance(Cluster& cluster, Dataset& dataset) {
  Clearing& clearing = *dataset.clearing;
  const bool may_check = cluster.now >= clearing.check_at;
  bool is_listed = true;
  const std::set<NodeName> holders = may_have_leftovers(dataset);
  for (const NodeName& name : holders)
    if (Worker* const worker = find(cluster.workers, name))
      is_listed &= !ask_for_listing(cluster, dataset, *worker);
  clearing.is_done = is_listed;
  for (const auto& [rank, copies] : dataset.strays.copies)
    for (const auto& [name, kind] : copies) {
      Worker* const worker = find(cluster.workers, name);
      if (worker == nullptr || !worker->up() || !holders.contains(name) ||
          is_named(dataset, rank, name, kind))
        continue;
      clearing.is_done = false;
      const auto [entry, is_new] = clearing.is_sound.try_emplace(rank, false);
      if (entry->second) {
        if (std::ssize(worker->leftovers) < kMostOrderedAtOnce)
          worker->leftovers.push_back({{dataset.id(), rank}, kind});
        cluster.to_order.insert(name);
      } else if (is_new || may_check) {
        dataset.to_scrub.insert(rank);
        dataset.inspect_at = cluster.now;
      }
    }
  if (may_check) clearing.check_at = cluster.now + kCheckAgainSeconds;
  if (clearing.is_done) dataset.strays = {};
}

}  // namespace

void tend_leftovers(Cluster& cluster) {
  for (auto& [name, worker] : cluster.workers) worker.leftovers.clear();
  const std::set<DatasetId> in_use = datasets_in_use(cluster);
  Index begun = 0;
  for (auto& [id, dataset] : cluster.datasets) {
    std::optional<Clearing>& clearing = dataset.clearing;
    const bool rests = is_at_rest(cluster, dataset) && !in_use.contains(id);
    if (clearing && (!rests || clearing->as_of != cluster.health_changes ||
                     clearing->protection != dataset.protection))
      clearing.reset();
    if (rests && !clearing && begun < kMostBegunInRound) {
      clearing = {.as_of = cluster.health_changes, .protection = dataset.protection};
      clearing->is_done = may_have_leftovers(dataset).empty();
      if (clearing->is_done) continue;
      clearing->is_done = !has_all_that_is_asked(cluster, dataset);
      ++begun;
    }
    if (clearing && !clearing->is_done) advance(cluster, dataset);
  }
}

// One whose checks have not passed by then may stay for long.
bool is_clearing_leftovers(const Cluster& cluster) {
  return std::ranges::any_of(cluster.datasets, [&](const auto& entry) {
    const std::optional<Clearing>& clearing = entry.second.clearing;
    return clearing && !clearing->is_done &&
           cluster.now < clearing->check_at - kCheckAgainSeconds + kRestSeconds;
  });
}

std::vector<Listing> leftovers_on(const Cluster& cluster, const Worker& worker) {
  std::vector<Listing> listings;
  for (const auto& [shard, kind] : worker.leftovers) {
    const Dataset* const dataset = find(cluster.datasets, shard.dataset);
    if (dataset == nullptr || !dataset->clearing ||
        dataset->clearing->as_of != cluster.health_changes || !is_at_rest(cluster, *dataset) ||
        dataset->repairs.contains(shard.rank) ||
        is_named(*dataset, shard.rank, worker.name(), kind))
      continue;
    if (listings.empty() || listings.back().dataset != shard.dataset)
      listings.push_back({shard.dataset});
    listings.back().copies.emplace_back(shard.rank, kind);
  }
  return listings;
}

}  // namespace millrace::leader
