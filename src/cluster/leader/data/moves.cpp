// The part of the Repairer that gives a dataset a new code.
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/leftovers.hpp"
#include "cluster/leader/data/reach.hpp"
#include "cluster/leader/data/repair.hpp"
#include "cluster/leader/data/verdicts.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {

// One dataset at a time, so that each finds the room that the last has left.
void Repairer::tend_moves() {
  are_moves_held_ = are_moves_held_ && cluster_.now < moves_from_;
  while (!are_moves_held_ && move_.empty() && !to_move_.empty() && work_left_ > 0) {
    const auto next = to_move_.extract(to_move_.begin());
    if (Dataset* const dataset = find_committed(cluster_, next.key()))
      plan_move(*dataset, std::move(next.mapped()));
  }
  if (!move_.empty()) advance_move();
}

// As many shards go as fit. The rest follow once those have given up their old fragments' room.
void Repairer::plan_move(Dataset& dataset, std::set<NodeName> cramped) {
  const auto writes = [&](const auto& entry) {
    return !cluster_.workers.at(entry.second.first)
                .repairs.at(entry.second.second)
                .task.only_checks;
  };
  // It is looked at again once that is over.
  if (is_being_stored(cluster_, dataset) || is_set_aside(cluster_, dataset) ||
      std::ranges::any_of(dataset.repairs, writes))
    return;
  aim_ = aim_for(dataset);
  // No code is chosen for the sake of a worker that has only just gone.
  const std::vector<StorageNode> staying = staying_nodes(cluster_);
  const Protection aim =
      staying.size() == staying_.size()
          ? aim_.best
          : aim_on(cluster_, staying, goal_of(cluster_, racks_had(cluster_, dataset)));
  const ShardRecord& largest =
      *std::ranges::max_element(dataset.next.manifest.shards, {}, &ShardRecord::bytes);
  const bool is_for_a_drain = std::ranges::any_of(away_, [&](const NodeName& name) {
    return sites_.contains(name) && sites_.at(name).is_leaving && dataset.nodes.contains(name);
  });
  // For a drain, a disk that has any spare room takes a shard's worth at a time.
  const std::set<NodeName> freeing = about_to_free_room(cluster_);
  const RoomOf room = [&](const Worker& worker) {
    const Index spare = spare_bytes(worker);
    if (!is_for_a_drain || spare <= 0 || freeing.contains(worker.name())) return spare;
    return std::min(room_on(worker, WriteClass::other), std::max(spare, largest.bytes));
  };
  std::set<NodeName> tight = cramped;
  for (const StorageNode& node : staying) {
    const Worker& worker = cluster_.workers.at(node.name);
    const Index bytes = is_full(worker) ? 0 : room(worker);
    if (bytes < largest.bytes) tight.insert(node.name);
    if (bytes * std::max<Index>(largest.placement.data_fragments, 1) < largest.bytes)
      cramped.insert(node.name);
  }
  // A code for fewer disks takes more room for good, so none is chosen for a passing shortage.
  const auto will_ease = [&](const std::set<NodeName>& names) {
    return std::ranges::any_of(names, [&](const NodeName& name) { return freeing.contains(name); });
  };
  Part part;
  if (!will_ease(cramped)) part = plan_part(dataset, staying, aim, room, cramped);
  tight.insert(part.overfilled.begin(), part.overfilled.end());
  if (!part.overfilled.empty() && !will_ease(part.overfilled) && in_flight_.is_empty()) {
    cramped.merge(part.overfilled);
    if (Part other = plan_part(dataset, staying, aim, room, cramped);
        other.plans.size() > part.plans.size() && (other.reaches_aim || part.plans.empty()))
      part = std::move(other);
  }
  if (part.reaches_aim && !part.plans.empty()) tight.clear();
  if (will_ease(tight) || !in_flight_.is_empty())
    look_again(dataset, cluster_.now + kDiskReportSeconds);
  if (dataset.lacks_room_on.empty() && !tight.empty()) dataset.clearing.reset();
  dataset.lacks_room_on = std::move(tight);
  moving_ = dataset.id();
  move_ = std::move(part.plans);
}

Repairer::Part Repairer::plan_part(Dataset& dataset, std::vector<StorageNode> targets,
                                   const Protection& aim, const RoomOf& room,
                                   const std::set<NodeName>& cramped) {
  work_left_ -= kWorkOfAShard * std::ssize(dataset.next.manifest.shards) +
                kWorkOfASurvey * std::ssize(sites_);
  std::erase_if(targets, [&](const StorageNode& node) {
    return cramped.contains(node.name) || cluster_.workers.at(node.name).unfit_until > cluster_.now;
  });
  const Index most_data = most_data_fragments(targets, aim);
  std::erase_if(targets, [&](auto& node) { return !is_fit(cluster_.workers.at(node.name)); });

  std::vector<std::pair<const ShardRecord*, Holdings>> moving;
  std::vector<NodeName> owners;
  for (const ShardRecord& shard : dataset.next.manifest.shards) {
    const Holdings holdings = holdings_of(cluster_, dataset, shard, sites_);
    const Index data = shard.placement.data_fragments;
    const bool is_whole_copies = data <= 1 && aim.workers > kFullProtection.workers;
    if ((data <= most_data && !is_whole_copies) || !needs_a_plan(holdings) ||
        (!must_leave(holdings) && protection_at(holdings.sound, sites_) >= aim) ||
        !is_worth_reading(cluster_, dataset, shard))
      continue;
    owners.push_back(choose_owner(holdings,
                                  means_for(dataset, shard, holdings, WriteClass::other, cramped),
                                  shard.rank.value));
    moving.emplace_back(&shard, holdings);
  }
  if (moving.empty() || std::ranges::count(owners, "") > 0) return {};
  // The code and its places follow from the racks alone, and only then is it asked what fits.
  const std::vector<Placement> plans = place_within_reach(
      cluster_, owners, targets, up_,
      {aim.racks, [](const NodeName&) { return std::numeric_limits<double>::infinity(); }});
  Part part{.reaches_aim = protection_of(plans, up_) >= aim};
  InFlight taken = in_flight_;
  for (auto plan = plans.begin(); const auto& [shard, holdings] : moving) {
    if (!is_better(*plan, holdings,
                   means_for(dataset, *shard, holdings, WriteClass::other, cramped)))
      return {};
    const Loads loads = loads_of(*plan, holdings.sound, shard->bytes);
    if (std::set<NodeName> overfilled = taken.overfilled_by(loads, room); overfilled.empty()) {
      taken.add(loads);
      part.plans[shard->rank] = *plan;
    } else {
      part.overfilled.merge(overfilled);
    }
    ++plan;
  }
  return part;
}

void Repairer::advance_move() {
  Dataset* const dataset = find_committed(cluster_, moving_);
  if (dataset == nullptr || is_set_aside(cluster_, *dataset)) return move_.clear();
  if (is_being_stored(cluster_, *dataset)) return;
  aim_ = aim_for(*dataset);
  std::erase_if(move_, [&](const auto& entry) {
    const auto& [rank, plan] = entry;
    const ShardRecord& shard = *find_shard(dataset->next.manifest, rank);
    if (work_left_ <= 0 || dataset->repairs.contains(rank) || dataset->moved.contains(rank) ||
        !can_take_task(cluster_.workers.at(plan.owner), shard))
      return false;
    const Holdings holdings = holdings_of(cluster_, *dataset, shard, sites_);
    if (is_better(plan, holdings, means_for(*dataset, shard, holdings, WriteClass::other, {})))
      carry_out(*dataset, shard, holdings, plan, WriteClass::other);
    look_again(*dataset, cluster_.now + kRepairRetrySeconds);
    return true;
  });
}

}  // namespace millrace::leader
