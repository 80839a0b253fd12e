#include "cluster/leader/data/save_places.hpp"

#include <unordered_set>

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/reach.hpp"
#include "cluster/leader/data/spare_room.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "saving/copy.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

// A job is admitted with room for two saves in the wide code, and the widened one takes more.
constexpr Index kSavesOfAmpleRoom = 3;
constexpr double kWaitForRoomSeconds = 20;
constexpr double kLongestWaitForRoomSeconds = 60;  // while disks go on filling and emptying
// Beyond these, the other holders would lose more than the slow ones gain.
constexpr double kLeastSlownessRelieved = 1.15;
constexpr std::size_t kNodesForEachRelieved = 6;

using Nodes = std::vector<StorageNode>;
using Placements = std::vector<Placement>;

Placements place_on(const Cluster& cluster, const Job& job, const Nodes& nodes) {
  std::vector<NodeName> owners;
  Nodes members;
  bool is_lean = false;
  for (const Worker* member : job.run->members) {
    owners.push_back(member->name());
    members.push_back(member->node());
    is_lean |= is_filled_by_copies(*member, kSavesOfAmpleRoom * job.run->estimate.save_disk_bytes);
  }
  return place_within_reach(cluster, owners, nodes, members,
                            stretch_for(cluster, job, nodes, job.run->estimate.state_bytes),
                            is_lean);
}

Sites sites_of(const Nodes& nodes) {
  Sites sites;
  for (const StorageNode& node : nodes) sites[node.name] = {node.rack};
  return sites;
}

bool is_as_safe(const Cluster& cluster, const Placements& these, const Placements& others,
                const Protection& most = kFullProtection) {
  const Nodes up = up_nodes(cluster);
  return protection_of(these, up) >= weakest(protection_of(others, up), most);
}

// Workers that are being drained keep their part in a job's saves while those would be weaker
// without them. One that the last save did without may already have been shown as drained.
// Disks that are about to go would only make a save look safe, so they serve only if no other
// stays.
Nodes holders_for(const Cluster& cluster, const Job& job) {
  Nodes storage = cluster.storage;
  // Among thousands of workers, Cluster::storage learns of a loss only some ticks later.
  std::erase_if(storage, [&](const StorageNode& node) {
    const Worker* const worker = find(cluster.workers, node.name);
    return worker == nullptr || worker->record.down;
  });
  if (const auto& saves = job.run->saves; !saves.empty() && saves.begin()->second.shuns_full_disks)
    storage.clear();
  const std::optional<DatasetId>& id = beginning(job.next);
  const Dataset* const last = id ? find(cluster.datasets, *id) : nullptr;
  if (last == nullptr) return storage;
  Nodes all = nodes_where(cluster, [&](const Worker& worker) {
    return worker.record.drained && !worker.record.down && !is_full(worker) &&
           (!worker.is_doomed() || cluster.storage.empty()) &&
           (!shards_on(*last, worker.name()).empty() || owes_racks_to(cluster, job, worker));
  });
  if (all.empty()) return storage;
  // Cluster::storage learns of a drain at the next tick.
  for (const StorageNode& node : storage)
    if (std::ranges::count(all, node.name, &StorageNode::name) == 0) all.push_back(node);
  const Protection most = strongest(kFullProtection, {0, goal_of(cluster, job).racks});
  return is_as_safe(cluster, place_on(cluster, job, storage), place_on(cluster, job, all), most)
             ? storage
             : all;
}

// What a shard has sent keeps its room. So it keeps its code and its other holders, and only the
// places that it has lost are filled, unless the save would be the weaker for that.
Placements place_again(const Cluster& cluster, Job& job, const Nodes& nodes) {
  std::unordered_set<std::string_view> usable;
  for (const StorageNode& node : nodes) usable.insert(node.name);
  const auto is_usable = [&](const NodeName& holder) { return usable.contains(holder); };
  std::set<NodeName>& dropped = job.run->saves.begin()->second.dropped;
  for (const Placement& placement : job.placements)
    std::ranges::remove_copy_if(placement.holders, std::inserter(dropped, dropped.end()),
                                is_usable);

  // A fragment can fill a nearly full disk, which has room again once that fragment is called off.
  // So a save does not go back to a holder that it has dropped, unless it would be the weaker
  // without.
  Placements fresh = place_on(cluster, job, nodes);
  Nodes rest = nodes;
  if (std::erase_if(rest, [&](const StorageNode& node) { return dropped.contains(node.name); }) > 0)
    if (Placements on_rest = place_on(cluster, job, rest); is_as_safe(cluster, on_rest, fresh))
      fresh = std::move(on_rest);

  const Sites sites = sites_of(up_nodes(cluster));
  const Targets targets(std::move(rest));
  const Protection goal = protection_of(fresh, up_nodes(cluster));
  Placements patched = fresh;
  for (std::size_t rank = 0; rank < fresh.size(); ++rank) {
    const Placement& present = job.placements[rank];
    const Worker& owner = *job.run->members[rank];
    if (depth_of(present) < depth_of(fresh[rank])) continue;
    const auto serves = [&](const NodeName& name) {
      return name != owner.name() && is_usable(name) && !owner.unreached.contains(name);
    };
    Placement rest_of_it = only_where(present, serves);
    rest_of_it.owner = owner.name();
    if (rest_of_it == present) {
      patched[rank] = present;
      continue;
    }
    const Placement filled =
        plan_rebuilding(
            {rest_of_it, rest_of_it},
            {sites, targets, [&](const NodeName& name) { return name == owner.name(); },
             [&](const NodeName&, const NodeName& name, Index) { return serves(name); }, goal},
            static_cast<Index>(rank))
            .value_or(rest_of_it);
    if (filled.data_fragments == present.data_fragments &&
        std::ranges::count(filled.holders, "") == 0 && protection_at(filled, sites) >= goal)
      patched[rank] = filled;
  }
  return is_as_safe(cluster, patched, fresh) ? patched : fresh;
}

bool refuses_copies(const Cluster& cluster, const Worker& worker) {
  return worker.up() && !worker.record.drained && !worker.leaving &&
         (is_full(worker) || worker.unfit_until > cluster.now);
}

// Whether the present placements would serve again if every worker that is up took copies.
bool are_only_refused(const Cluster& cluster, const Job& job, const Nodes& nodes) {
  std::unordered_set<std::string_view> staying;
  for (const auto& [name, worker] : cluster.workers)
    if (refuses_copies(cluster, worker)) staying.insert(name);
  const std::vector<Worker*>& members = job.run->members;
  if (staying.empty() &&
      std::ranges::all_of(members, [](const Worker* member) { return member->unreached.empty(); }))
    return false;
  for (const StorageNode& node : nodes) staying.insert(node.name);
  const auto stays = [&](const NodeName& name) { return staying.contains(name); };
  return std::ranges::equal(
      job.placements, members, [&](const Placement& placement, const Worker* member) {
        return placement.owner == member->name() && std::ranges::all_of(placement.holders, stays);
      });
}

// Whether the holders that are not full have room for their fragments, and for `more` bytes.
bool fit(const Cluster& cluster, const Placements& placements, Index shard_bytes, Index more) {
  std::unordered_map<std::string_view, Index> loads;
  for (const Placement& placement : placements)
    for (const NodeName& holder : placement.holders)
      loads[holder] += shard_bytes / placement.data_fragments;
  return std::ranges::all_of(loads, [&](const auto& load) {
    const Worker* const holder = find(cluster.workers, NodeName(load.first));
    return holder == nullptr || is_full(*holder) ||
           room_on(*holder, WriteClass::save) >= load.second + more;
  });
}

Nodes without_the_slowest(const Cluster& cluster, Nodes nodes) {
  std::vector<std::pair<double, std::string_view>> slow;
  for (const StorageNode& node : nodes) {
    const Worker& worker = cluster.workers.at(node.name);
    if (const double slowness = slowness_of(cluster, worker); slowness > kLeastSlownessRelieved)
      slow.emplace_back(slowness, worker.name());
  }
  std::ranges::sort(slow, std::greater());
  slow.resize(std::min(slow.size(), nodes.size() / kNodesForEachRelieved));
  std::unordered_set<std::string_view> names;
  for (const auto& [slowness, name] : slow) names.insert(name);
  std::erase_if(nodes, [&](const StorageNode& node) { return names.contains(node.name); });
  return nodes;
}

// The steps wait for the machine that a save keeps busy longest, and holding fragments is nearly
// half of that work. So the slowest hold none, of each shard that is as safe and as small without
// them. journal/cost-of-a-loss.md has the figures.
Placements place_on_the_quick(const Cluster& cluster, const Job& job, const Nodes& nodes) {
  const Estimate& estimate = job.run->estimate;
  Placements even = place_on(cluster, job, nodes);
  if (estimate.state_bytes <= kLargestLightShard) return even;
  const Nodes quick = without_the_slowest(cluster, nodes);
  if (quick.size() == nodes.size()) return even;

  const Nodes up = up_nodes(cluster);
  const Protection goal = protection_of(even, up);
  const Sites sites = sites_of(up);
  Placements relieved = place_on(cluster, job, quick);
  for (std::size_t rank = 0; rank < even.size(); ++rank)
    if (storage_factor(relieved[rank]) > storage_factor(even[rank]) ||
        !(protection_at(relieved[rank], sites) >= goal))
      relieved[rank] = even[rank];
  return fit(cluster, relieved, estimate.state_bytes, kSavesOfAmpleRoom * estimate.save_disk_bytes)
             ? relieved
             : even;
}

// Fewer holders take more each, and what a save has sent stays when it is placed again. So on tight
// disks it does not follow holders that fill and empty one by one, but waits for them to settle.
bool awaits_room(const Cluster& cluster, const Job& job, const Nodes& nodes) {
  const LiveAttempt& run = *job.run;
  const double waited = cluster.now - run.awaits_room_since.value_or(cluster.now);
  const bool has_time = cluster.storage_basis.disks_are_changing &&
                        std::ranges::none_of(run.members, &Worker::leaving);
  if (waited >= (has_time ? kLongestWaitForRoomSeconds : kWaitForRoomSeconds) ||
      !are_only_refused(cluster, job, nodes))
    return false;
  const Placements fresh = place_on(cluster, job, nodes);
  const bool may_change_again =
      cluster.storage_basis.disks_are_changing || waited < kDiskReportSeconds;
  return fresh != job.placements && !fit(cluster, fresh, run.estimate.state_bytes,
                                         may_change_again ? 2 * run.estimate.save_disk_bytes : 0);
}

}  // namespace

void place_saves(Cluster& cluster, Job& job) {
  LiveAttempt& run = *job.run;
  const bool in_flight = !run.saves.empty();
  // Until workers can be told of the last commit, they would send that save again to new holders.
  if (!in_flight && run.placed_as_of >= 0 && job.durable->progress.saved() < job.progress().saved())
    return;
  const Index changes = cluster.storage_changes + cluster.health_changes;
  // There is one wait for each spell of changes.
  if (!run.awaits_room_until && !cluster.storage_basis.disks_are_changing)
    run.awaits_room_since.reset();
  if (run.placed_as_of == changes &&
      (run.awaits_room_until ? cluster.now < *run.awaits_room_until : !run.patched || in_flight))
    return;
  run.placed_as_of = changes;
  const Nodes nodes = holders_for(cluster, job);
  if (awaits_room(cluster, job, nodes)) {
    run.awaits_room_since = run.awaits_room_since.value_or(cluster.now);
    run.awaits_room_until = cluster.now + kHeartbeatSeconds;
    return;
  }
  run.awaits_room_until.reset();
  Placements placements =
      in_flight ? place_again(cluster, job, nodes) : place_on_the_quick(cluster, job, nodes);
  for (Rank rank; rank.value < std::ssize(job.placements); ++rank) {
    if (placements[rank.value] == job.placements[rank.value]) continue;
    ++job.placement_changes;
    for (auto& [step, save] : run.saves) {
      for (const NodeName& holder : job.placements[rank.value].holders)
        if (copy_on(placements[rank.value], holder) != copy_on(job.placements[rank.value], holder))
          save.superseded.insert(holder);
      save.shards.erase(rank);
      save.records.erase(rank);
      if (save.unwritten != rank) save.errors.erase(rank);
      save.placed_at = cluster.now;
    }
  }
  if (job.placements != placements) job.kept.spread.reset();
  job.placements = std::move(placements);
  run.patched = in_flight;
}

}  // namespace millrace::leader
