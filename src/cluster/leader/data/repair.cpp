#include "cluster/leader/data/repair.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/needs.hpp"
#include "cluster/leader/data/spare_room.hpp"
#include "cluster/leader/data/strays.hpp"
#include "cluster/leader/data/survey.hpp"
#include "cluster/leader/data/verdicts.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "saving/copy.hpp"

namespace millrace::leader {
namespace {

// A machine that is only restarting should not have all its data copied elsewhere.
constexpr double kRebuildAfterSeconds = 10;
// New workers come in groups, and a shard that spread to each in turn would be coded again for
// each.
constexpr double kSettleSeconds = 10;
constexpr double kRecordAfterSeconds = 2;  // a large manifest is costly to store for each shard
constexpr double kFollowUpSeconds = 0.5;
constexpr double kReconsiderSeconds = 30;
// Asked of one worker: two repairs of any size, and more while they are small.
constexpr std::size_t kFewestRepairsAtOnce = 2;
constexpr std::size_t kMostRepairsAtOnce = 32;
constexpr Index kRepairBytesAtOnce = 32 << 20;
constexpr Index kWorkEachTick = 200'000;  // in look-ups of a name, so that a tick stays short
// While workers keep arriving, as in a cold start, each outdates the last survey. A debt of work is
// then paid off this many times more slowly.
constexpr Index kSlowerWhileArriving = 10;
constexpr Index kWorkOfASurvey = 6;  // for each copy of a shard that is troubled
constexpr Index kWorkForEachSurveyed = 3;
constexpr Index kWorkOfAShard = 200;
constexpr Index kWorkOfAPlan = 2000;
constexpr double kNever = std::numeric_limits<double>::infinity();

auto is_up_in(const Cluster& cluster) {
  return [&cluster](const NodeName& name) {
    const Worker* const worker = find(cluster.workers, name);
    return worker != nullptr && worker->up();
  };
}

// It may have vanished, and a task that called it would wait. Its copies still count.
bool is_overdue(const Cluster& cluster, const Worker& worker) {
  return worker.up() && !is_responsive(cluster, worker);
}

// Damaged copies may give every chunk between them, but a disk that has no files gives none.
bool is_worth_reading(const Cluster& cluster, const Dataset& dataset, const ShardRecord& shard) {
  return is_readable(shard.placement, [&](const NodeName& node) {
    return is_up_in(cluster)(node) &&
           (!dataset.next.copies.is_bad(shard.rank, node) ||
            std::ranges::binary_search(cluster.workers.at(node).inventory, dataset.id()));
  });
}

bool has_room_for(const Worker& worker, const ShardRecord& shard) {
  Index bytes = shard.bytes;
  for (const auto& [id, repair] : worker.repairs) bytes += repair.task.record.bytes;
  return worker.repairs.size() <
         (bytes <= kRepairBytesAtOnce ? kMostRepairsAtOnce : kFewestRepairsAtOnce);
}

void look_again(Dataset& dataset, double at) {
  dataset.inspect_at = std::min(dataset.inspect_at, at);
}

}  // namespace

void Repairer::on_tick() {
  const bool changed = update_nodes();
  watch_heartbeats();
  const bool holds_back = work_left_ < 0 && cluster_.now - cluster_.arrived_at < kHeartbeatSeconds;
  work_left_ =
      std::min<Index>(work_left_, 0) + kWorkEachTick / (holds_back ? kSlowerWhileArriving : 1);
  scrubber_.on_tick(std::ssize(up_));
  std::vector<Dataset*> due;
  for (auto& [id, dataset] : cluster_.datasets) {
    if (!dataset.durable || dataset.deleted) continue;
    if (changed) dataset.inspect_at = cluster_.now;
    if (dataset.mended &&
        (dataset.repairs.empty() || cluster_.now - dataset.changed_at > kRecordAfterSeconds)) {
      dataset.mended = false;
      cluster_.touch(id);
    }
    if (dataset.inspect_at <= cluster_.now || dataset.inspected > 0) due.push_back(&dataset);
  }
  if (!due.empty()) update_room();
  // In turn, so that one which cannot be mended does not take every tick.
  std::ranges::stable_sort(due, {}, &Dataset::inspected_at);
  for (Dataset* const dataset : due)
    if (work_left_ > 0) inspect(*dataset);
}

void Repairer::on_committed() {
  for (const DatasetId& id : std::exchange(cluster_.unmeasured, {}))
    if (Dataset* const dataset = find_committed(cluster_, id))
      dataset->protection = survey_of(cluster_, *dataset, away_).shown;
}

bool Repairer::update_nodes() {
  if (health_seen_ == cluster_.health_changes && storage_seen_ == cluster_.storage_changes &&
      cluster_.now < nodes_due_)
    return false;
  const bool is_first = std::exchange(health_seen_, cluster_.health_changes) < 0;
  storage_seen_ = cluster_.storage_changes;
  nodes_due_ = kNever;
  waiting_.clear();
  up_.clear();
  away_.clear();
  std::vector<StorageNode> staying;
  sites_.clear();
  targets_.clear();
  for (const auto& [name, worker] : cluster_.workers) {
    const StorageNode node = worker.node();
    const auto [rack, is_new] = racks_.try_emplace(name, node.rack);
    // A steady trickle of them leaves every other period for spreading data.
    if (is_new && !is_first && cluster_.now > settled_at_ + kSettleSeconds)
      settled_at_ = cluster_.now + kSettleSeconds;
    if (std::exchange(rack->second, node.rack) != node.rack)
      for (auto& [id, dataset] : cluster_.datasets) dataset.protection_if_whole.clear();
    if (worker.record.down || worker.record.drained) away_.push_back(name);
    // A loss that an earlier leader recorded may have ended while there was no leader.
    const double lost_at = std::max(worker.down_at, 0.0) + kRebuildAfterSeconds;
    if (!worker.record.down) up_.push_back(node);
    if (worker.record.down && lost_at <= cluster_.now) continue;
    if (worker.record.down) nodes_due_ = std::min(nodes_due_, lost_at);
    if (!worker.record.drained) staying.push_back(node);
    sites_[name] = {node.rack, worker.record.drained, worker.is_doomed()};
  }
  if (settled_at_ > cluster_.now) nodes_due_ = std::min(nodes_due_, settled_at_);
  for (const StorageNode& node : cluster_.storage)
    if (const Site* const site = find(sites_, node.name); site != nullptr && !site->is_leaving)
      targets_.push_back(node.name);
  even_ = best_protection(staying, size_of(cluster_));
  aims_.clear();
  return true;
}

// Repairs pass over a worker as soon as it is overdue, and use it as soon as it is heard again.
void Repairer::watch_heartbeats() {
  if (cluster_.now < overdue_due_) return;
  overdue_due_ = cluster_.now + kFollowUpSeconds;
  std::vector<NodeName> overdue;
  for (const auto& [name, worker] : cluster_.workers)
    if (is_overdue(cluster_, worker)) overdue.push_back(name);
  if (std::exchange(overdue_, overdue) == overdue) return;
  for (auto& [id, dataset] : cluster_.datasets)
    if (!dataset.care.empty()) dataset.inspect_at = cluster_.now;
}

void Repairer::update_room() {
  std::vector<NodeName> roomy = targets_;
  std::erase_if(roomy, [&](const NodeName& name) { return !has_spare_room(cluster_, name); });
  if (roomy != roomy_) aims_.clear();
  roomy_ = std::move(roomy);
}

Repairer::Aim Repairer::aim_for(Index had) {
  if (const Aim* const known = find(aims_, had)) return *known;
  Protection best = even_;
  // Data is not spread, or coded anew, for racks that hang on a worker which is down.
  if (best.racks > 0)
    best.racks = std::clamp<Index>(
        best_with_spare_room(cluster_, staying_nodes(cluster_), had, size_of(cluster_)).racks, 1,
        std::max(best.racks, had));
  return aims_[had] = {best, most_that_is_kept(asked_despite_drains(cluster_, had))};
}

void Repairer::inspect(Dataset& dataset) {
  const DatasetRecord& record = *dataset.durable;
  const std::vector<ShardRecord>& shards = record.manifest.shards;
  dataset.inspected_at = cluster_.now;
  Survey survey = survey_of(cluster_, dataset, away_);
  dataset.protection = survey.shown;
  const Index copies = shards.empty() ? 1 : 1 + std::ssize(shards.front().placement.holders);
  const Index work =
      kWorkOfASurvey * copies * (1 + std::ssize(survey.troubled)) + std::ssize(shards);
  work_left_ -= work;
  // A survey can take more than a tick has. Later ticks then pay for the use that is made of it.
  const Index least_left = std::min<Index>(work_left_ - kWorkForEachSurveyed * work, 0);
  if (dataset.mended || cluster_.is_touched.contains(record.manifest.id) ||
      dataset.next.copies.bad() != record.copies.bad())
    return;
  if (dataset.inspected == 0) dataset.inspect_at = kNever;
  if (is_set_aside(cluster_, dataset)) return;
  aim_ = aim_for(racks_had(cluster_, dataset.id().job));

  const auto is_leaving = [&](const NodeName& name) {
    const Site* const site = find(sites_, name);
    return site != nullptr && site->is_leaving;
  };
  // Shards that were saved while few machines were up can do better now.
  const bool could_be_stronger = !(survey.of_intact >= aim_.best);
  std::set<Rank>& ranks = survey.troubled;
  ranks.insert(dataset.to_scrub.begin(), dataset.to_scrub.end());
  for (const auto& [rank, care] : dataset.care) ranks.insert(rank);
  if (could_be_stronger)
    for (const ShardRecord& shard : shards) ranks.insert(shard.rank);

  for (auto next = ranks.lower_bound(Rank(std::exchange(dataset.inspected, 0)));
       next != ranks.end(); ++next) {
    const Rank rank = *next;
    if (dataset.moved.contains(rank)) continue;  // its new copies are being recorded
    const ShardRecord& shard = *find_shard(dataset.next.manifest, rank);
    if (dataset.repairs.contains(rank) && can_go_on(dataset, rank)) continue;
    const auto is_unchecked = [&](const NodeName& node) {
      return dataset.next.copies.is_unchecked(rank, node);
    };
    const bool is_due = dataset.to_scrub.contains(rank);
    if (!is_due && !could_be_stronger && is_intact(cluster_, record, shard) &&
        std::ranges::none_of(nodes_of(shard.placement), is_unchecked)) {
      dataset.care.erase(rank);
      continue;
    }
    if (const double retry_at = dataset.care[rank].retry_at; retry_at > cluster_.now) {
      look_again(dataset, retry_at);
      continue;
    }
    const Holdings holdings = holdings_of(cluster_, dataset, shard, sites_);
    std::vector<NodeName> wanted = nodes_of(shard.placement);
    std::erase_if(wanted, [&](const NodeName& node) {
      return !is_up_in(cluster_)(node) || !(is_due || is_unchecked(node));
    });
    const bool is_lost = !is_within_reach(cluster_, holdings.sound);
    const bool must_leave = std::ranges::any_of(nodes_of(shard.placement), is_leaving);
    const Protection present = protection_at(holdings.sound, sites_);
    const bool needs_a_plan = must_leave || !(present >= goal_for(shard.placement));
    const bool is_dealt_with = (is_lost && adopt_strays(dataset, shard, holdings)) ||
                               (needs_a_plan && rebuild(dataset, shard, holdings)) ||
                               check(dataset, shard, shard.placement, wanted) ||
                               (!is_lost && adopt_strays(dataset, shard, holdings));
    if (!is_dealt_with) {
      dataset.to_scrub.erase(rank);
      // What kept a worker from helping can lapse without any event.
      const bool has_places_to_fill = nodes_of(holdings.sound).size() <
                                      std::min(1 + shard.placement.holders.size(), targets_.size());
      if (has_places_to_fill || must_leave || !(present >= aim_.best))
        look_again(dataset, cluster_.now + kReconsiderSeconds);
      // Those who failed it are all that is left, so they have another turn.
      const bool has_avoided = !std::exchange(dataset.care[rank].avoided, {}).empty();
      if (has_avoided || is_lost || !wanted.empty())
        look_again(dataset, cluster_.now + kRepairRetrySeconds);
    }
    if ((work_left_ -= kWorkOfAShard) > least_left) continue;
    dataset.inspected = rank.value + 1;
    return;
  }
  if (!dataset.repairs.empty()) look_again(dataset, cluster_.now + kRepairRetrySeconds);
}

// Cancels the shard's repair if it would wait for a worker in vain, or write to a drained one. A
// large one outlasts those that fall silent after it has called them, or it might never end.
bool Repairer::can_go_on(Dataset& dataset, Rank rank) const {
  const auto& [name, id] = dataset.repairs.at(rank);
  const Worker& runner = cluster_.workers.at(name);
  const ProtectTask& task = runner.repairs.at(id).task;
  const Placement& present = find_shard(dataset.next.manifest, rank)->placement;
  const double called_by = task.record.bytes > kLargestLightShard
                               ? dataset.care[rank].began + heartbeat_seconds(cluster_)
                               : kNever;
  const auto is_of_use = [&](const NodeName& node) {
    const Worker* const worker = find(cluster_.workers, node);
    return worker != nullptr && may_call(cluster_, runner, *worker) &&
           (is_responsive(cluster_, *worker) || worker->heard_at > called_by) &&
           (!worker->record.drained || task.only_checks ||
            copy_on(present, node) == copy_on(task.record.placement, node));
  };
  if (runner.up() && std::ranges::all_of(nodes_of(task.record.placement), is_of_use)) return true;
  if (!runner.up()) dataset.care[rank].avoided.insert(name);
  cancel_repair(cluster_, dataset, rank);
  return false;
}

Protection Repairer::goal_for(const Placement& placement) const {
  if (settled_at_ > cluster_.now) return up_to_one_rack({depth_of(placement), aim_.best.racks});
  return strongest(aim_.best, {std::max(depth_of(placement), kFullProtection.workers)});
}

bool Repairer::rebuild(Dataset& dataset, const ShardRecord& shard, const Holdings& holdings) {
  const auto is_up = is_up_in(cluster_);
  if (!is_worth_reading(cluster_, dataset, shard)) return false;
  const std::set<NodeName>& avoided = dataset.care[shard.rank].avoided;
  const auto is_fit = [&](const NodeName& name) {
    const Worker& worker = cluster_.workers.at(name);
    return !avoided.contains(name) && !is_silent(cluster_, worker) &&
           !is_overdue(cluster_, worker) && (worker.up() || !is_repeat_offender(cluster_, worker));
  };
  const auto has_room = [&](const NodeName& name) { return !is_full(cluster_.workers.at(name)); };
  const auto can_own = [&](const NodeName& name) {
    return is_fit(name) && (has_room(name) || copy_on(holdings.sound, name) == CopyKind{});
  };
  const auto may_hear = [&](const NodeName& owner, const NodeName& holder) {
    const Worker& worker = cluster_.workers.at(holder);
    return !is_silent(cluster_, worker) && !is_overdue(cluster_, worker) &&
           may_call(cluster_, cluster_.workers.at(owner), worker);
  };
  const auto can_send = [&](const NodeName& owner, const NodeName& holder) {
    return is_fit(holder) && has_room(holder) && may_hear(owner, holder);
  };
  const Protection goal = goal_for(shard.placement);
  work_left_ -= kWorkOfAPlan + std::ssize(sites_);
  const std::optional<Placement> plan = plan_rebuilding(
      holdings, {sites_, targets_, can_own, can_send, goal, aim_.most_kept, roomy_, even_.racks},
      shard.rank.value);
  if (!plan) return false;

  // One that has only just gone, or that a new leader has yet to hear, is soon back or lost.
  const auto is_awaited = [&](const NodeName& node) {
    return !is_up(node) &&
           (node == plan->owner || copy_on(holdings.sound, node) != copy_on(*plan, node));
  };
  if (std::ranges::any_of(nodes_of(*plan), is_awaited)) return false;
  ProtectTask task{dataset.next.manifest.id, shard, shard.placement};
  task.record.placement = only_where(*plan, [&](const NodeName& node) {
    return node == plan->owner || (is_up(node) && may_hear(plan->owner, node));
  });
  begin(cluster_.workers.at(plan->owner), dataset, std::move(task), *plan);
  return true;
}

// A drained worker's strays are taken only as a last resort.
bool Repairer::adopt_strays(Dataset& dataset, const ShardRecord& shard, const Holdings& holdings) {
  const bool is_lost = !is_within_reach(cluster_, holdings.sound);
  const Protection present = protection_at(holdings.sound, sites_);
  if (!is_lost && present >= aim_.best) return false;
  look_for_strays(cluster_, dataset);
  if (!dataset.strays.copies.contains(shard.rank)) return false;
  const auto is_up = is_up_in(cluster_);
  const Placement found =
      with_strays(dataset, shard.rank,
                  {holdings.named, is_lost ? only_where(holdings.sound, is_up) : holdings.sound},
                  sites_, [&](const NodeName& node) {
                    return is_up(node) && (is_lost || !sites_.at(node).is_leaving);
                  });
  if (is_lost ? !is_readable(found, is_up) : !(protection_at(found, sites_) > present))
    return false;
  return check(dataset, shard, found, nodes_of(only_where(found, [&](const NodeName& node) {
                 return copy_on(found, node) != copy_on(holdings.named, node);
               })));
}

// Checks all the copies that its runner may call. That is a worker which may call one of `wanted`:
// the owner, or else a second opinion from that one's own rack, or from anywhere.
bool Repairer::check(Dataset& dataset, const ShardRecord& shard, const Placement& placement,
                     const std::vector<NodeName>& wanted) {
  const std::set<NodeName>& avoided = dataset.care[shard.rank].avoided;
  for (const NodeName& name : wanted) {
    const Worker& node = cluster_.workers.at(name);
    if (is_overdue(cluster_, node)) continue;
    const auto can_run = [&](const NodeName& candidate) {
      const Worker* const runner = find(cluster_.workers, candidate);
      return runner != nullptr && is_responsive(cluster_, *runner) &&
             !avoided.contains(candidate) && !is_silent(cluster_, *runner) &&
             may_call(cluster_, *runner, node) &&
             (!runner->record.drained || copy_on(placement, candidate));
    };
    NodeName chosen = can_run(placement.owner) ? placement.owner : NodeName();
    if (chosen.empty()) work_left_ -= std::ssize(up_);
    for (const bool only_near : {true, false})
      for (std::size_t turn = 0; chosen.empty() && turn < up_.size(); ++turn)
        if (const StorageNode& other = up_[(shard.rank.value + turn) % up_.size()];
            (!only_near || other.rack == node.rack()) && other.name != name && can_run(other.name))
          chosen = other.name;
    if (chosen.empty()) continue;

    Worker& runner = cluster_.workers.at(chosen);
    ProtectTask task{dataset.next.manifest.id, shard, placement, {}, true};
    task.record.placement = only_where(placement, [&](const NodeName& other) {
      const Worker* const worker = find(cluster_.workers, other);
      return worker != nullptr && is_responsive(cluster_, *worker) &&
             may_call(cluster_, runner, *worker);
    });
    begin(runner, dataset, std::move(task), placement);
    return true;
  }
  return false;
}

void Repairer::begin(Worker& runner, Dataset& dataset, ProtectTask task, const Placement& planned) {
  if (!has_room_for(runner, task.record)) {
    waiting_[runner.name()].insert(task.dataset);
    look_again(dataset, cluster_.now + kHeartbeatSeconds);
    return;
  }
  waiting_[runner.name()].erase(task.dataset);
  add_addresses(cluster_, task.source.value(), task.directory);
  add_addresses(cluster_, task.record.placement, task.directory);
  ShardCare& care = dataset.care[task.record.rank];
  care.planned = planned;
  care.began = cluster_.now;
  care.questioned.clear();
  const Index id = ++cluster_.serial;
  dataset.repairs[task.record.rank] = {runner.name(), id};
  runner.repairs[id] = {id, std::move(task)};
  cluster_.to_order.insert(runner.name());
}

void Repairer::take_report(Worker& worker, const RepairReport& report) {
  const Repair* const repair = find(worker.repairs, report.id);
  if (repair == nullptr) return;
  look_again(cluster_.datasets.at(repair->task.dataset), cluster_.now + kFollowUpSeconds);
  take_verdicts(cluster_, worker, report, sites_);
  // Its place is free for one of the datasets that wait for this worker.
  if (std::set<DatasetId>& waiting = waiting_[worker.name()]; !waiting.empty())
    if (Dataset* const next = find(cluster_.datasets, waiting.extract(waiting.begin()).value()))
      next->inspect_at = cluster_.now;
}

std::optional<std::string> why_unreadable(const Cluster& cluster, const Dataset& dataset) {
  const auto is_up = is_up_in(cluster);
  std::set<NodeName> missing;
  bool lacks_copies = false;
  for (const ShardRecord& shard : dataset.durable->manifest.shards) {
    if (is_worth_reading(cluster, dataset, shard)) continue;
    lacks_copies = true;
    for (const NodeName& node : nodes_of(shard.placement))
      if (!is_up(node)) missing.insert(node);
  }
  if (!lacks_copies) return std::nullopt;
  const std::set<NodeName> unchecked = unseen_holders(cluster, dataset).unchecked;
  if (!unchecked.empty()) return fmt::format("is being looked for on {}", list_of(unchecked));
  for (const auto& [name, worker] : cluster.workers)
    if (worker.record.down && may_have_files(cluster, dataset, worker)) missing.insert(name);
  if (missing.empty()) return "cannot be made whole: too few of its copies are left";
  return fmt::format("cannot be made whole until more of these machines return: {}",
                     list_of(missing));
}

}  // namespace millrace::leader
