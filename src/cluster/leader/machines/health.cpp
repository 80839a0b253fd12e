#include "cluster/leader/machines/health.hpp"

#include <algorithm>
#include <cmath>

#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/domains.hpp"
#include "cluster/leader/machines/drain_causes.hpp"

namespace millrace::leader {
namespace {

// A longer period delays the notice of a loss, so a large cluster has more heartbeats, up to what a
// small core can hear (journal/overloaded-leader.md).
constexpr double kHeartbeatsEachSecond = 400;
constexpr double kLongHeartbeatSeconds = 2.5;
constexpr double kMostHeartbeatsEachSecond = 1000;
constexpr double kLongestHeartbeatSeconds = 4;
constexpr double kOverdueSeconds = 2;
// If it is the leader that is cut off, another must take its place before it gives a worker up.
// That worker was last heard a period earlier, and looks for another leader two periods later.
constexpr double kPeriodsToFindALeader = 3;
constexpr double kDemeritHalfLifeSeconds = 600;
constexpr double kLossDemerits = 1;
constexpr double kBlameDemerits = 1.5;
constexpr double kRepeatDemerits = 2.5;  // three losses, or two blames
constexpr double kDoubtSeconds = 4;      // doubled by each demerit
constexpr double kLongestDoubtSeconds = 600;
constexpr double kUnfitSeconds = 60;
constexpr double kPresumedStorageSeconds = 5;
constexpr std::size_t kMostStoppingForEachThatStays = 3;
constexpr std::size_t kNodesForFullProtection = 4;
constexpr std::size_t kAnswersKept = 4;

void add_demerits(const Cluster& cluster, Worker& worker, double demerits) {
  worker.demerits = demerits_of(cluster, worker) + demerits;
  worker.demerit_at = cluster.now;
}

void note_change(Cluster& cluster) {
  ++cluster.health_changes;
  cluster.reschedule = true;
}

// A save that went back to holders which had failed it might never end.
bool is_saving(const Cluster& cluster, const Worker& worker) {
  const Job* const job = worker.claim ? find(cluster.jobs, worker.claim->id.job) : nullptr;
  return job != nullptr && job->run && !job->run->saves.empty();
}

using Standing = StorageBasis::Standing;

Standing standing_of(const Cluster& cluster, const Worker& worker) {
  // No save commits without the members of its attempt, so waiting for them costs nothing.
  if (worker.record.down || worker.record.drained || (is_missing(cluster, worker) && !worker.claim))
    return Standing::away;
  if (is_full(worker)) return Standing::full;
  if (worker.leaving) return Standing::stopping;
  // Its floor cannot grow, so it is a poor holder for any job but those that it was asked for.
  const bool is_cramped = has_only_its_floor(worker) && !has_disk_just_changed(cluster, worker);
  return is_cramped || worker.unfit_until > cluster.now ? Standing::unfit : Standing::fit;
}

std::vector<StorageNode> choose_storage(const Cluster& cluster, const StorageBasis& basis) {
  std::map<Standing, std::vector<StorageNode>> groups;
  for (auto standing = basis.standings.begin(); const auto& [name, worker] : cluster.workers)
    groups[*standing++].push_back(worker.node());
  std::vector<StorageNode> nodes = std::move(groups[Standing::fit]);
  const std::vector<StorageNode>& unfit = groups[Standing::unfit];
  const std::vector<StorageNode>& stopping = groups[Standing::stopping];
  const std::vector<StorageNode>& full = groups[Standing::full];
  const auto with = [&](const std::vector<StorageNode>& more) {
    std::vector<StorageNode> all;
    std::ranges::merge(nodes, more, std::back_inserter(all), {}, &StorageNode::name,
                       &StorageNode::name);
    return all;
  };
  const auto is_weak_without = [&](const std::vector<StorageNode>& more) {
    return !(best_protection(nodes) >= up_to_full(best_protection(with(more))));
  };
  // A machine that is cut off accuses sound ones, and must not weaken the saves of all the others.
  if (!unfit.empty() && (unfit.size() >= nodes.size() || is_weak_without(unfit)))
    nodes = with(unfit);
  // Those that have been told to end would leave a new save hard to read, unless most are going,
  // and no job could go on anyway.
  if (!stopping.empty() &&
      (stopping.size() > kMostStoppingForEachThatStays * nodes.size() || is_weak_without(stopping)))
    nodes = with(stopping);
  // A full disk is its own witness, so it counts as lost however many do. But a save that would be
  // the weaker for that waits until the disks have had their say.
  if (nodes.empty() || (nodes.size() < kNodesForFullProtection && basis.disks_are_changing))
    nodes = with(full);
  return nodes;
}

// A shard in the largest rack has the fewest holders to choose from.
Protection find_best_protection(std::span<const StorageNode> nodes, Index cluster_size) {
  std::map<std::string_view, Index> sizes;
  for (const StorageNode& node : nodes) ++sizes[node.rack];
  sizes[""] = 1;
  const auto owner = std::ranges::max_element(
      nodes, {}, [&](const StorageNode& node) { return sizes[node.rack]; });
  if (owner == nodes.end()) return {};
  Protection best = protection_of(place_shards({&owner->name, 1}, nodes, {}, cluster_size), nodes);
  if (best.racks > 1 && sizes[owner->rack] > 1)
    best.racks = racks_for_any_owner(nodes, cluster_size);
  return best;
}

}  // namespace

double heartbeat_seconds(const Cluster& cluster) {
  const auto workers = static_cast<double>(cluster.workers.size());
  return std::max(
      std::clamp(workers / kHeartbeatsEachSecond, kHeartbeatSeconds, kLongHeartbeatSeconds),
      std::min(workers / kMostHeartbeatsEachSecond, kLongestHeartbeatSeconds));
}

const Worker* namesake_of(const Cluster& cluster, const WorkerInfo& info) {
  const Worker* const holder = find(cluster.workers, info.name);
  if (holder == nullptr || holder->record.down || holder->info().boot_id == info.boot_id)
    return nullptr;
  // Two processes can have neither one port nor one folder, so with either this is a restart.
  const WorkerInfo& known = holder->info();
  const bool has_its_folder =
      known.disk_id == info.disk_id && known.storage.host == info.storage.host;
  const bool is_known_by_name_alone = known.boot_id.empty();
  return known.storage == info.storage || has_its_folder || is_known_by_name_alone ? nullptr
                                                                                   : holder;
}

Worker& greet(Cluster& cluster, const WorkerInfo& info) {
  Worker& worker = cluster.workers[info.name];
  if (!worker.heard) note_change(cluster);
  if (worker.record.down || worker.info() != info) {
    // The doubt runs from its return, or a machine that flaps slowly would never be doubted.
    if (worker.heard) add_demerits(cluster, worker, kLossDemerits);
    if (worker.heard) forget_failed_copies_on(cluster, worker);
    retry_holders(cluster, worker);
    if (worker.info().boot_id != info.boot_id) end_drain(cluster, worker, DrainCause::notice);
    worker.record.info = info;
    worker.record.down = false;
    if (!is_repeat_offender(cluster, worker)) cluster.arrived_at = cluster.now;
    cluster.touch(Singleton::roster);
    note_change(cluster);
  }
  worker.heard = true;
  worker.heard_at = cluster.now;
  return worker;
}

void expect_back(Cluster& cluster, const WorkerInfo& info) {
  Worker* const worker = find(cluster.workers, info.name);
  if (worker == nullptr || worker->info().disk_id != info.disk_id) return;
  const bool was_down_before_this_term = worker->record.down && worker->down_at == kLongAgo;
  if (!was_down_before_this_term) return;
  worker->record.down = false;
  worker->heard_at = cluster.now;
  cluster.touch(Singleton::roster);
  note_change(cluster);
}

void mark_down(Cluster& cluster, Worker& worker, const std::string& why) {
  if (worker.record.down) return;
  worker.record.down = true;
  worker.record.down_since = cluster.steady_date();
  worker.down_at = cluster.now;
  worker.idle = false;
  worker.note = worker.record.down_cause = why;
  cluster.touch(Singleton::roster);
  note_change(cluster);
}

std::vector<Worker*> find_silent_workers(Cluster& cluster) {
  std::vector<Worker*> silent;
  const double extra = kPeriodsToFindALeader * (heartbeat_seconds(cluster) - kHeartbeatSeconds);
  for (auto& [name, worker] : cluster.workers) {
    const double allowed = extra + (worker.heard ? kSilenceSeconds : kSearchSeconds);
    if (worker.record.down || cluster.now - worker.heard_at <= allowed) continue;
    mark_down(cluster, worker, "it fell silent");
    silent.push_back(&worker);
  }
  return silent;
}

bool is_missing(const Cluster& cluster, const Worker& worker) {
  return !worker.heard && cluster.now > kPresumedStorageSeconds;
}

bool is_responsive(const Cluster& cluster, const Worker& worker) {
  return worker.up() &&
         cluster.now - worker.heard_at < heartbeat_seconds(cluster) + kOverdueSeconds;
}

void blame(Cluster& cluster, Worker& worker, const std::string& why) {
  add_demerits(cluster, worker, kBlameDemerits);
  worker.note = why;
}

double demerits_of(const Cluster& cluster, const Worker& worker) {
  return worker.demerits * std::exp2((worker.demerit_at - cluster.now) / kDemeritHalfLifeSeconds);
}

bool is_doubted(const Cluster& cluster, const Worker& worker) {
  return worker.demerits > 0 &&
         cluster.now - worker.demerit_at <
             std::min(kDoubtSeconds * std::exp2(worker.demerits), kLongestDoubtSeconds);
}

bool is_repeat_offender(const Cluster& cluster, const Worker& worker) {
  return worker.demerits >= kRepeatDemerits && is_doubted(cluster, worker);
}

std::vector<std::pair<Arithmetic, Index>> count_arithmetics(const Cluster& cluster) {
  std::vector<std::pair<Arithmetic, Index>> kinds;
  for (const auto& entry : cluster.workers) {
    const Worker& worker = entry.second;
    if (!worker.is_healthy()) continue;
    const auto known = std::find_if(kinds.begin(), kinds.end(),
                                    [&](const auto& kind) { return worker.has(kind.first); });
    if (known == kinds.end())
      kinds.emplace_back(worker.arithmetic(), 1);
    else
      ++known->second;
  }
  std::stable_sort(kinds.begin(), kinds.end(),
                   [](auto& a, auto& b) { return a.second > b.second; });
  return kinds;
}

void mark_unfit(Cluster& cluster, const NodeName& node, const std::string& why) {
  Worker* const worker = find(cluster.workers, node);
  if (worker == nullptr || worker->unfit_until > cluster.now) return;
  worker->unfit_until = cluster.now + kUnfitSeconds;
  worker->note = why;
}

void note_failed_copy(Cluster& cluster, Worker& sender, const NodeName& holder,
                      const std::string& why) {
  // A full disk speaks for itself, and says when it has room again. What it refused until then is
  // still being reported.
  const Worker* const accused = find(cluster.workers, holder);
  if (accused == nullptr || accused == &sender || is_full(*accused) ||
      has_disk_just_changed(cluster, *accused) || !sender.unreached.insert(holder).second)
    return;
  // They return together, or the first could be back before the last had been named.
  sender.unreached_until = cluster.now + kUnfitSeconds;
  cluster.has_new_failed_links = true;
  mark_unfit(cluster, holder, why);
}

void note_failed_copies(Cluster& cluster, Worker& sender, const ProtectResult& result) {
  // It may well have the room for a save.
  const auto keeps_its_floor = [&](const NodeName& name) {
    const Worker* const holder = find(cluster.workers, name);
    return holder != nullptr && holder->floor.held > 0 && std::ranges::count(result.full, name) > 0;
  };
  if (!keeps_its_floor(result.culprit))
    note_failed_copy(cluster, sender, result.culprit, result.error);
  for (const NodeName& holder : result.failed)
    if (!keeps_its_floor(holder))
      note_failed_copy(cluster, sender, holder,
                       fmt::format("{} cannot store a copy on it", sender.name()));
}

void retry_holders(Cluster& cluster, Worker& sender) {
  if (!std::exchange(sender.unreached, {}).empty()) ++cluster.storage_changes;
}

void forget_failed_copies_on(Cluster& cluster, Worker& holder) {
  holder.unfit_until = kLongAgo;
  for (auto& [name, sender] : cluster.workers) sender.unreached.erase(holder.name());
  cluster.has_new_failed_links = true;
}

void update_storage(Cluster& cluster) {
  if (cluster.storage_basis.health_changes != cluster.health_changes && update_domains(cluster))
    note_change(cluster);
  StorageBasis basis{.health_changes = cluster.health_changes};
  basis.standings.reserve(cluster.workers.size());
  for (auto& [name, worker] : cluster.workers) {
    if (!worker.unreached.empty() && worker.unreached_until <= cluster.now &&
        !is_saving(cluster, worker))
      retry_holders(cluster, worker);
    if (basis.standings.emplace_back(standing_of(cluster, worker)) != Standing::away &&
        has_disk_just_changed(cluster, worker))
      basis.disks_are_changing = true;
  }
  bool has_changed = std::exchange(cluster.has_new_failed_links, false);
  if (basis != cluster.storage_basis) {
    const auto is_same = [](const StorageNode& a, const StorageNode& b) {
      return a.name == b.name && a.rack == b.rack;
    };
    const auto before = std::exchange(cluster.storage, choose_storage(cluster, basis));
    has_changed = has_changed || !std::ranges::equal(before, cluster.storage, is_same);
    cluster.storage_basis = std::move(basis);
  }
  if (has_changed) ++cluster.storage_changes;
}

bool is_cut_off(const Cluster& cluster, const Worker& sender) {
  return 2 * sender.unreached.size() > cluster.storage.size();
}

std::vector<StorageNode> within_reach(const Worker& sender, std::vector<StorageNode> nodes) {
  std::erase_if(nodes, [&](auto& node) { return sender.unreached.contains(node.name); });
  return nodes;
}

std::vector<StorageNode> nodes_where(const Cluster& cluster,
                                     const std::function<bool(const Worker&)>& holds) {
  std::vector<StorageNode> nodes;
  for (const auto& [name, worker] : cluster.workers)
    if (holds(worker)) nodes.push_back(worker.node());
  return nodes;
}

std::vector<StorageNode> up_nodes(const Cluster& cluster) {
  return nodes_where(cluster, [](const Worker& worker) { return !worker.record.down; });
}

std::vector<StorageNode> staying_nodes(const Cluster& cluster) {
  return nodes_where(
      cluster, [](const Worker& worker) { return !worker.record.down && !worker.record.drained; });
}

std::vector<StorageNode> listed_nodes(const Cluster& cluster) {
  return nodes_where(cluster, [](const Worker&) { return true; });
}

Index size_of(const Cluster& cluster) {
  return std::ranges::count_if(cluster.workers,
                               [](const auto& entry) { return !entry.second.record.drained; });
}

// One decision asks this many times of the same few lists, and thousands of nodes take long.
Protection best_protection(std::span<const StorageNode> nodes, Index cluster_size) {
  struct Answer {
    std::vector<StorageNode> nodes;
    Index cluster_size;
    Protection best;
  };
  thread_local std::deque<Answer> latest;
  for (const Answer& answer : latest)
    if (answer.cluster_size == cluster_size && std::ranges::equal(answer.nodes, nodes))
      return answer.best;
  if (latest.size() == kAnswersKept) latest.pop_back();
  latest.push_front(
      {{nodes.begin(), nodes.end()}, cluster_size, find_best_protection(nodes, cluster_size)});
  return latest.front().best;
}

void add_addresses(const Cluster& cluster, const Placement& placement, Directory& directory) {
  const auto add = [&](const NodeName& name) {
    const Worker* worker = find(cluster.workers, name);
    if (worker != nullptr && !worker->record.down) directory.emplace(name, worker->info().storage);
  };
  add(placement.owner);
  for (const NodeName& holder : placement.holders) add(holder);
}

Directory addresses_of(const Cluster& cluster, const Manifest& manifest) {
  Directory directory;
  for (const ShardRecord& shard : manifest.shards)
    add_addresses(cluster, shard.placement, directory);
  return directory;
}

std::string list_of(const std::set<NodeName>& names) {
  constexpr std::size_t kMostNamed = 4;
  std::string text;
  std::size_t count = 0;
  for (const NodeName& name : names) {
    if (count == kMostNamed) return fmt::format("{} and {} more", text, names.size() - count);
    if (++count > 1) text += count == names.size() ? " and " : ", ";
    text += name;
  }
  return text;
}

std::vector<Worker*> healthy_workers(Cluster& cluster) {
  std::vector<Worker*> healthy;
  for (auto& [name, worker] : cluster.workers)
    if (worker.is_healthy()) healthy.push_back(&worker);
  return healthy;
}

}  // namespace millrace::leader
