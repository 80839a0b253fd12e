#include "cluster/leader/data/repair.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/needs.hpp"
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
// Drains come in groups too, and each could call for another code.
constexpr double kHoldMovesSeconds = 5;
// A shard that survives no more than this may take the room that is held for saves.
constexpr Index kWorkersOfARescue = 1;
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
constexpr Index kWorkForEachSurveyed = 3;
constexpr Index kWorkOfAPlan = 200;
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

}  // namespace

bool is_worth_reading(const Cluster& cluster, const Dataset& dataset, const ShardRecord& shard) {
  return is_readable(shard.placement, [&](const NodeName& node) {
    return is_up_in(cluster)(node) &&
           (!dataset.next.copies.is_bad(shard.rank, node) ||
            std::ranges::binary_search(cluster.workers.at(node).inventory, dataset.id()));
  });
}

bool can_take_task(const Worker& worker, const ShardRecord& shard) {
  Index bytes = shard.bytes;
  for (const auto& [id, repair] : worker.repairs) bytes += repair.task.record.bytes;
  return worker.repairs.size() <
         (bytes <= kRepairBytesAtOnce ? kMostRepairsAtOnce : kFewestRepairsAtOnce);
}

bool is_being_stored(const Cluster& cluster, const Dataset& dataset) {
  return dataset.mended || cluster.is_touched.contains(dataset.id()) ||
         dataset.next.copies.bad() != dataset.durable->copies.bad();
}

void look_again(Dataset& dataset, double at) {
  dataset.inspect_at = std::min(dataset.inspect_at, at);
}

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
  if (!due.empty() || !to_move_.empty()) update_room();
  tend_moves();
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
  staying_.clear();
  sites_.clear();
  move_.clear();
  with_room_.clear();
  roomy_ = Targets();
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
    if (!worker.record.drained) staying_.push_back(node);
    sites_[name] = {node.rack, worker.record.drained, worker.is_doomed()};
  }
  if (settled_at_ > cluster_.now) nodes_due_ = std::min(nodes_due_, settled_at_);
  std::vector<StorageNode> targets = cluster_.storage;
  std::erase_if(targets, [&](const StorageNode& node) {
    const Site* const site = find(sites_, node.name);
    return site == nullptr || site->is_leaving;
  });
  targets_ = Targets(std::move(targets));
  if (!std::exchange(are_moves_held_, true)) moves_from_ = cluster_.now + kHoldMovesSeconds;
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
  std::vector<const Worker*> with_room;
  for (const auto& [name, worker] : cluster_.workers)
    if (room_on(worker, WriteClass::other) > 0) with_room.push_back(&worker);
  if (std::exchange(with_room_, with_room) == with_room) return;
  std::vector<StorageNode> nodes;
  for (const StorageNode& node : targets_.nodes())
    if (room_on(cluster_.workers.at(node.name), WriteClass::other) > 0) nodes.push_back(node);
  roomy_ = Targets(std::move(nodes));
}

Repairer::Aim Repairer::aim_for(const Dataset& dataset) {
  const Index had = racks_had(cluster_, dataset);
  if (const Aim* const known = find(aims_, had)) return *known;
  const Protection goal = goal_of(cluster_, had);
  const Protection best = aim_on(cluster_, staying_, goal);
  return aims_[had] = {best, most_that_is_kept(goal),
                       best.racks > best_protection(staying_, size_of(cluster_)).racks};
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
  if (is_being_stored(cluster_, dataset)) return;
  if (dataset.inspected == 0) dataset.inspect_at = kNever;
  if (is_set_aside(cluster_, dataset)) return;
  aim_ = aim_for(dataset);

  // Shards that were saved while few machines were up can do better now.
  const bool could_be_stronger = !(survey.of_intact >= aim_.best);
  std::set<Rank>& ranks = survey.troubled;
  if (ranks.empty() && !could_be_stronger) dataset.lacks_room_on.clear();
  ranks.insert(dataset.to_scrub.begin(), dataset.to_scrub.end());
  for (const auto& [rank, care] : dataset.care) ranks.insert(rank);
  if (could_be_stronger)
    for (const ShardRecord& shard : shards) ranks.insert(shard.rank);

  for (auto next = ranks.lower_bound(Rank(std::exchange(dataset.inspected, 0)));
       next != ranks.end(); ++next) {
    const Rank rank = *next;
    if (dataset.moved.contains(rank)) continue;  // its new copies are being recorded
    if (dataset.id() == moving_ && move_.contains(rank)) continue;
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
    const bool is_short = needs_a_plan(holdings);
    const bool is_dealt_with = (is_lost && adopt_strays(dataset, shard, holdings)) ||
                               (is_short && rebuild(dataset, shard, holdings)) ||
                               check(dataset, shard, shard.placement, wanted) ||
                               (!is_lost && adopt_strays(dataset, shard, holdings));
    if (!is_dealt_with) {
      dataset.to_scrub.erase(rank);
      // What kept a worker from helping can lapse without any event.
      if (is_short) look_again(dataset, cluster_.now + kReconsiderSeconds);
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
  if (settled_at_ > cluster_.now) return {depth_of(placement), aim_.best.racks};
  return strongest(aim_.best, {depth_of(placement)});
}

bool Repairer::must_leave(const Holdings& holdings) const {
  return std::ranges::any_of(nodes_of(holdings.named), [&](const NodeName& name) {
    const Site* const site = find(sites_, name);
    return site != nullptr && site->is_leaving;
  });
}

bool Repairer::needs_a_plan(const Holdings& holdings) const {
  const Protection goal = goal_for(holdings.named);
  return must_leave(holdings) || !(protection_at(holdings.sound, sites_) >=
                                   (settled_at_ > cluster_.now ? up_to_one_rack(goal) : goal));
}

bool Repairer::is_fit(const Worker& worker) const {
  return !is_silent(cluster_, worker) && !is_overdue(cluster_, worker) &&
         (worker.up() || !is_repeat_offender(cluster_, worker));
}

bool Repairer::may_hear(const Worker& owner, const Worker& worker) const {
  return is_fit(worker) && may_call(cluster_, owner, worker);
}

// A shard that lacks nothing but a rack which even shares do not give takes only spare room.
RoomOf Repairer::room_for(const Holdings& holdings, WriteClass purpose) const {
  if (purpose == WriteClass::other && aim_.is_stretched && !must_leave(holdings) &&
      protection_at(holdings.sound, sites_) >= up_to_one_rack(aim_.best))
    return spare_bytes;
  return [purpose](const Worker& worker) { return room_on(worker, purpose); };
}

Means Repairer::means_for(Dataset& dataset, const ShardRecord& shard, const Holdings& holdings,
                          WriteClass purpose, const std::set<NodeName>& cramped) {
  const std::set<NodeName>& avoided = dataset.care[shard.rank].avoided;
  const auto has_room = [&shard, &cramped, room = room_for(holdings, purpose)](
                            const Worker& worker, Index data_fragments) {
    return !is_full(worker) && !cramped.contains(worker.name()) &&
           room(worker) >= shard.bytes / data_fragments;
  };
  const auto can_own = [&, has_room](const NodeName& name) {
    const Worker& worker = cluster_.workers.at(name);
    --work_left_;
    return !avoided.contains(name) && is_fit(worker) &&
           (has_room(worker, 1) || copy_on(holdings.sound, name) == CopyKind{});
  };
  const auto can_send = [&, has_room](const NodeName& owner, const NodeName& name, Index data) {
    const Worker& worker = cluster_.workers.at(name);
    --work_left_;
    return !avoided.contains(name) && has_room(worker, data) &&
           may_hear(cluster_.workers.at(owner), worker);
  };
  work_left_ -= kWorkOfAPlan;
  Protection goal = goal_for(shard.placement);
  // Workers that are leaving may let it have more than those that stay would, such as a rack that
  // an outage has cost it. But not while new ones arrive to replace them, or they could never go.
  if (settled_at_ <= cluster_.now) {
    const Index racks = must_leave(holdings) ? racks_had(cluster_, dataset) : 0;
    goal = strongest(goal, up_to_full({kFullProtection.workers, racks}));
  }
  if (purpose == WriteClass::rescue)
    return {sites_, targets_, can_own, can_send, up_to_full(goal), aim_.most_kept};
  return {sites_, roomy_, can_own, can_send, goal, aim_.most_kept};
}

bool Repairer::rebuild(Dataset& dataset, const ShardRecord& shard, const Holdings& holdings) {
  if (!is_worth_reading(cluster_, dataset, shard)) return false;
  // Workers that share a disk may each have room for a copy, and not for all of theirs together.
  std::set<NodeName> cramped;
  const auto plan_for = [&](WriteClass purpose) {
    return plan_rebuilding(holdings, means_for(dataset, shard, holdings, purpose, cramped),
                           shard.rank.value);
  };
  while (true) {
    const std::optional<Placement> plan = plan_for(WriteClass::other);
    if (!plan) {
      to_move_[dataset.id()].merge(cramped);
      break;
    }
    const Loads loads = loads_of(*plan, holdings.sound, shard.bytes);
    const RoomOf room = room_for(holdings, WriteClass::other);
    if (in_flight_.overfilled_by(loads, room).empty())
      return carry_out(dataset, shard, holdings, *plan, WriteClass::other);
    const std::size_t before = cramped.size();
    cramped.merge(InFlight(cluster_).overfilled_by(loads, room));
    if (cramped.size() > before) continue;
    look_again(dataset, cluster_.now + kDiskReportSeconds);
    break;
  }
  cramped.clear();
  if (protection_at(holdings.sound, sites_).workers > kWorkersOfARescue) return false;
  const std::optional<Placement> plan = plan_for(WriteClass::rescue);
  return plan && carry_out(dataset, shard, holdings, *plan, WriteClass::rescue);
}

bool Repairer::carry_out(Dataset& dataset, const ShardRecord& shard, const Holdings& holdings,
                         const Placement& plan, WriteClass purpose) {
  const auto is_up = is_up_in(cluster_);
  const Loads loads = loads_of(plan, holdings.sound, shard.bytes);
  // One that has only just gone, or that a new leader has yet to hear, is soon back or lost.
  if (!is_up(plan.owner) || !std::ranges::all_of(loads, is_up, &Loads::value_type::first))
    return false;
  Worker& owner = cluster_.workers.at(plan.owner);
  ProtectTask task{dataset.id(), shard, shard.placement};
  task.purpose = purpose;
  task.record.placement = only_where(plan, [&](const NodeName& node) {
    const Worker* const worker = find(cluster_.workers, node);
    return worker == &owner || (worker != nullptr && worker->up() && may_hear(owner, *worker));
  });
  if (begin(owner, dataset, std::move(task), plan)) in_flight_.add(loads);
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

bool Repairer::begin(Worker& runner, Dataset& dataset, ProtectTask task, const Placement& planned) {
  if (!can_take_task(runner, task.record)) {
    waiting_[runner.name()].insert(task.dataset);
    look_again(dataset, cluster_.now + kHeartbeatSeconds);
    return false;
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
  return true;
}

void Repairer::take_report(Worker& worker, const RepairReport& report) {
  const Repair* const repair = find(worker.repairs, report.id);
  if (repair == nullptr) return;
  look_again(cluster_.datasets.at(repair->task.dataset), cluster_.now + kFollowUpSeconds);
  for (const NodeName& full : report.result.full) to_move_[repair->task.dataset].insert(full);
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
