#include "cluster/leader/data/leftovers.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/strays.hpp"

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

// Says for one round whose leftovers may go.
class Judge {
 public:
  explicit Judge(const Cluster& cluster) : cluster_(cluster) {}

  // With `has_seen_all`, no leftovers can turn up besides those that have been listed.
  bool lets_go(const Dataset& dataset, const ShardRecord& shard, bool has_seen_all) {
    // A worker that is being drained keeps its copies until they are replaced, which may take this
    // room.
    if (sites_.empty())
      for (const auto& [name, worker] : cluster_.workers)
        if (!worker.record.down && !worker.is_doomed()) sites_[name] = {worker.rack()};
    const Placement sound = only_where(shard.placement, [&](const NodeName& node) {
      return sites_.contains(node) && dataset.next.copies.counts(shard.rank, node);
    });
    const Protection present = protection_at(sound, sites_), wanted = wanted_of(dataset);
    if (present >= wanted) return true;
    // Those that cannot make up what it lacks must not keep out the copies that would.
    return !dataset.lacks_room_on.empty() && has_seen_all && present >= up_to_full(wanted) &&
           present >= protection_at(with_strays(dataset, shard.rank, {shard.placement, sound},
                                                sites_, [](const NodeName&) { return true; }),
                                    sites_);
  }

 private:
  Protection wanted_of(const Dataset& dataset) {
    const auto [goal, is_new] = goals_.try_emplace(racks_had(cluster_, dataset));
    if (is_new) goal->second = strongest(goal_of(cluster_, goal->first), {kFullProtection.workers});
    return cluster_.now < cluster_.room_wanted_until ? up_to_one_rack(goal->second) : goal->second;
  }

  const Cluster& cluster_;
  Sites sites_;
  std::map<Index, Protection> goals_;  // by the racks that data has had
};

// Has the former holders list their files, the shards with leftovers checked, and those deleted.
void advance(Cluster& cluster, Dataset& dataset, Judge& judge) {
  Clearing& clearing = *dataset.clearing;
  const bool may_check = cluster.now >= clearing.check_at;
  bool is_listed = true, are_up = true;
  const std::set<NodeName> holders = may_have_leftovers(dataset);
  for (const NodeName& name : holders)
    if (Worker* const worker = find(cluster.workers, name)) {
      is_listed &= !ask_for_listing(cluster, dataset, *worker);
      are_up &= worker->up() && worker->checked_at != kLongAgo;
    }
  clearing.is_done = is_listed;
  for (const auto& [rank, copies] : dataset.strays.copies) {
    const ShardRecord* const shard = find_shard(dataset.next.manifest, rank);
    if (shard == nullptr || !judge.lets_go(dataset, *shard, is_listed && are_up)) continue;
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
  }
  if (may_check) clearing.check_at = cluster.now + kCheckAgainSeconds;
  if (clearing.is_done) dataset.strays = {};
}

}  // namespace

void tend_leftovers(Cluster& cluster) {
  note_end_of_holds(cluster);
  for (auto& [name, worker] : cluster.workers) worker.leftovers.clear();
  const std::set<DatasetId> in_use = datasets_in_use(cluster);
  Index begun = 0;
  Judge judge(cluster);
  for (auto& [id, dataset] : cluster.datasets) {
    std::optional<Clearing>& clearing = dataset.clearing;
    const bool rests = is_at_rest(cluster, dataset) && !in_use.contains(id);
    if (clearing && (!rests || clearing->as_of != cluster.health_changes ||
                     clearing->protection != dataset.protection))
      clearing.reset();
    if (rests && !clearing && begun < kMostBegunInRound) {
      clearing = {.as_of = cluster.health_changes, .protection = dataset.protection};
      clearing->is_done = may_have_leftovers(dataset).empty();
      if (!clearing->is_done) ++begun;
    }
    if (clearing && !clearing->is_done) advance(cluster, dataset, judge);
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

// A new leader's hold puts that off.
bool is_about_to_free_room(const Cluster& cluster, const Dataset& dataset) {
  return cluster.now - dataset.changed_at < kHoldSeconds + kRestSeconds &&
         !(dataset.clearing && dataset.clearing->is_done) && !may_have_leftovers(dataset).empty();
}

std::set<NodeName> about_to_free_room(const Cluster& cluster) {
  std::set<NodeName> names;
  for (const auto& [id, dataset] : cluster.datasets)
    if (is_about_to_free_room(cluster, dataset))
      for (const NodeName& name : dataset.next.copies.former_holders())
        if (dataset.nodes.contains(name)) names.insert(name);
  return names;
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
