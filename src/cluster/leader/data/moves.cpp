// The part of the Repairer that gives a dataset a new code.
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/repair.hpp"
#include "cluster/leader/data/verdicts.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {

// One dataset at a time, so that each finds the room that the last has left.
void Repairer::tend_moves() {
  are_moves_held_ = are_moves_held_ && cluster_.now < moves_from_;
  while (!are_moves_held_ && move_.empty() && !to_move_.empty() && work_left_ > 0)
    if (Dataset* const dataset =
            find_committed(cluster_, to_move_.extract(to_move_.begin()).value()))
      plan_move(*dataset);
  if (!move_.empty()) advance_move();
}

void Repairer::plan_move(Dataset& dataset) {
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
  const std::vector<ShardRecord>& shards = dataset.next.manifest.shards;
  work_left_ -= kWorkOfAShard * std::ssize(shards) + kWorkOfASurvey * std::ssize(sites_);
  const Index largest = std::ranges::max(shards, {}, &ShardRecord::bytes).bytes;
  std::vector<StorageNode> targets;
  std::set<NodeName> cramped;
  for (const StorageNode& node : staying) {
    const Worker& worker = cluster_.workers.at(node.name);
    if (is_full(worker) ||
        (aim_.is_stretched ? spare_bytes(worker) : room_on(worker, WriteClass::other)) < largest)
      cramped.insert(node.name);
    else if (worker.unfit_until <= cluster_.now)
      targets.push_back(node);
  }
  const Index most_data = most_data_fragments(targets, aim);
  std::erase_if(targets, [&](auto& node) { return !is_fit(cluster_.workers.at(node.name)); });

  std::vector<ShardRecord> sound;
  std::vector<NodeName> owners;
  for (const ShardRecord& shard : shards) {
    const Holdings holdings = holdings_of(cluster_, dataset, shard, sites_);
    const Index data = shard.placement.data_fragments;
    const bool is_whole_copies = data <= 1 && aim.workers > kFullProtection.workers;
    if ((data <= most_data && !is_whole_copies) || !needs_a_plan(holdings) ||
        !is_worth_reading(cluster_, dataset, shard))
      continue;
    owners.push_back(choose_owner(holdings, means_for(dataset, shard, holdings, WriteClass::other),
                                  shard.rank.value));
    sound.push_back(shard);
    sound.back().placement = holdings.sound;
  }
  if (sound.empty() || std::ranges::count(owners, "") > 0)
    return void(dataset.lacks_room_on = std::move(cramped));
  Recoding recoding = place_anew(cluster_, sound, owners, std::move(targets), aim, in_flight_);
  dataset.lacks_room_on = std::move(recoding.lacks_room_on);
  if (recoding.placements.empty() && !in_flight_.is_empty())
    look_again(dataset, cluster_.now + kDiskReportSeconds);
  if (!(protection_of(recoding.placements, up_) >= aim)) dataset.lacks_room_on.merge(cramped);
  moving_ = dataset.id();
  for (std::size_t n = 0; n < recoding.placements.size(); ++n) {
    const ShardRecord& shard = *find_shard(dataset.next.manifest, sound[n].rank);
    const Holdings holdings{shard.placement, sound[n].placement};
    if (!is_better(recoding.placements[n], holdings,
                   means_for(dataset, shard, holdings, WriteClass::other)))
      return move_.clear();
    move_[shard.rank] = std::move(recoding.placements[n]);
  }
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
    if (is_better(plan, holdings, means_for(*dataset, shard, holdings, WriteClass::other)))
      carry_out(*dataset, shard, holdings, plan, WriteClass::other);
    look_again(*dataset, cluster_.now + kRepairRetrySeconds);
    return true;
  });
}

}  // namespace millrace::leader
