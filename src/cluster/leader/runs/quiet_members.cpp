#include "cluster/leader/runs/quiet_members.hpp"

#include "cluster/leader/crews/staffing.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/room.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/health.hpp"
#include "saving/copy.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

constexpr double kFetchOrderSeconds = 3;  // until the member would be given up

struct Absence {
  bool is_overdue = false;  // its heartbeat
  double quiet = 0;         // the seconds for which a peer has missed its pulses
};
using Absences = std::map<Rank, Absence>;

// Of machines that vanish together, most have lost the peer that would miss their pulses.
Absences absences_in(const Cluster& cluster, const LiveAttempt& run) {
  Absences absent;
  for (Rank rank; const Worker* member : run.members) {
    if (member->heard && !is_responsive(cluster, *member)) absent[rank].is_overdue = true;
    ++rank;
  }
  for (const auto& [witness, peers] : run.quiet_peers)
    for (const auto& [rank, seconds] : peers)
      if (rank.value < std::ssize(run.members))
        absent[rank].quiet = std::max(absent[rank].quiet, seconds);
  return absent;
}

// Up to `count`, in the order in which the next attempt would take them. A planned takeover would
// end with this one.
std::vector<Worker*> spares_for(Cluster& cluster, const Job& job, Index count) {
  std::vector<Worker*> idle = healthy_workers(cluster);
  std::erase_if(idle, [&](const Worker* worker) {
    const bool is_successor =
        !worker->claim && worker->takeover_in == job.id && is_in_takeover(cluster, *worker);
    return !(worker->idle || is_successor) || worker->leaving || !is_responsive(cluster, *worker) ||
           !worker->has(job.next.attempt->arithmetic);
  });
  sort_best_first(cluster, job, idle);
  Room room(cluster, job);
  return take_with_room(idle, count, job.run->estimate, room);
}

// No manifest names that copy, so nothing counts on it. It goes with its save, or as a leftover.
void order_fetch(Cluster& cluster, const Job& job, Dataset& save, const ShardRecord& shard,
                 Worker& spare, const std::set<const Worker*>& absent) {
  ProtectTask& task = spare.fetch_ahead.emplace(ProtectTask{save.id(), shard});
  task.record.placement = {.owner = spare.name(), .data_fragments = 1};
  task.source = only_where(shard.placement, [&](const NodeName& name) {
    const Worker* const holder = find(cluster.workers, name);
    return holder != nullptr && is_responsive(cluster, *holder) && !absent.contains(holder);
  });
  add_addresses(cluster, *task.source, task.directory);
  for (const Rank rank : job.next.attempt->layout.reachable(shard.rank))
    if (const Worker* const peer = job.run->members[rank.value]; !absent.contains(peer))
      task.directory[peer->name()] = peer->info().storage;
  spare.fetches_until = cluster.now + kFetchOrderSeconds;
  cluster.to_order.insert(spare.name());
  save.unknown_holders.insert(spare.name());
  save.clearing.reset();
}

// The next attempt would also leave members that are slow, and part ranks that share a machine.
// Their shards may be many, so those wait until a member has given both signs.
void fetch_ahead(Cluster& cluster, const Job& job, const Absences& absences) {
  const std::optional<DatasetId>& id = job.progress().save;
  Dataset* const save = id ? find_committed(cluster, *id) : nullptr;
  if (save == nullptr) return;
  std::set<Rank> ordered;
  for (const auto& [name, worker] : cluster.workers)
    if (worker.fetches_until > cluster.now && worker.fetch_ahead->dataset == *id)
      ordered.insert(worker.fetch_ahead->record.rank);
  const auto shard_to_fetch = [&](Rank rank) {
    const ShardRecord* const shard = find_shard(save->durable->manifest, rank);
    return shard && shard->bytes > kLargestLightShard && !ordered.contains(rank) ? shard : nullptr;
  };
  const bool is_likely = std::ranges::any_of(absences, [](const auto& entry) {
    return entry.second.is_overdue && entry.second.quiet > 0;
  });
  if (!is_likely && std::ranges::none_of(absences, shard_to_fetch, &Absences::value_type::first))
    return;

  const std::vector<Worker*>& members = job.run->members;
  std::set<const Worker*> absent;
  for (const auto& [rank, absence] : absences) absent.insert(members[rank.value]);
  std::vector<Worker*> crew = spares_for(cluster, job, std::ssize(members));
  for (std::set<const Worker*> met = absent; Worker* const member : members)
    if (met.insert(member).second) crew.push_back(member);
  sort_best_first(cluster, job, crew);
  crew.resize(std::min(crew.size(), members.size()));

  std::vector<Rank> vacant;
  std::set<const Worker*> unseated(crew.begin(), crew.end());
  for (Rank rank; rank.value < std::ssize(members); ++rank)
    if (unseated.erase(members[rank.value]) == 0 && shard_to_fetch(rank) &&
        (is_likely || absences.contains(rank)))
      vacant.push_back(rank);
  std::stable_partition(vacant.begin(), vacant.end(),
                        [&](Rank rank) { return absences.contains(rank); });
  std::erase_if(crew, [&](const Worker* worker) {
    return !unseated.contains(worker) || worker->fetches_until > cluster.now;
  });
  for (const auto& [rank, spare] : pair_with_newcomers(job, vacant, crew))
    order_fetch(cluster, job, *save, *shard_to_fetch(rank), *spare, absent);
}

}  // namespace

void take_quiet_peers(Job& job, const AttemptReport& report) {
  if (report.quiet_peers.empty())
    job.run->quiet_peers.erase(report.rank);
  else
    job.run->quiet_peers[report.rank] = report.quiet_peers;
}

// Without a spare for each nothing is gained by haste, and the members may yet return.
Worker* watch_quiet_members(Cluster& cluster, const Job& job) {
  if (job.run->quiet_peers.empty()) return nullptr;
  const Absences absences = absences_in(cluster, *job.run);
  const auto is_overdue = [](const auto& entry) { return entry.second.is_overdue; };
  const Index wanted = std::max<Index>(std::ranges::count_if(absences, is_overdue), 1);
  if (std::ssize(spares_for(cluster, job, wanted)) < wanted) return nullptr;
  for (const auto& [rank, absence] : absences)
    if (absence.is_overdue && absence.quiet >= kLostAfterQuietSeconds)
      return job.run->members[rank.value];
  fetch_ahead(cluster, job, absences);
  return nullptr;
}

}  // namespace millrace::leader
