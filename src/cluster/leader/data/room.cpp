#include "cluster/leader/data/room.hpp"

#include <algorithm>

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "saving/copy_file.hpp"

namespace millrace::leader {
namespace {

constexpr double kGibibyte = 1 << 30;

}  // namespace

void take_disk_report(Cluster& cluster, Worker& worker, const Heartbeat& heartbeat) {
  const bool was_full = is_full(worker);
  worker.free_disk_bytes = heartbeat.free_disk_bytes;
  worker.stored_disk_bytes = heartbeat.stored_disk_bytes;
  worker.is_unwritable = heartbeat.is_unwritable;
  if (heartbeat.is_hung && !worker.is_hung) doubt_all_copies(cluster, worker.name());
  worker.is_hung = heartbeat.is_hung;
  if (is_full(worker) == was_full) return;
  worker.disk_changed_at = cluster.now;
  forget_failed_copies_on(cluster, worker);
}

MemoryHeld memory_held(const Cluster& cluster, const Job* except) {
  MemoryHeld held(cluster.workers.size());
  for (const auto& [id, job] : cluster.jobs)
    if (job.run && &job != except) add_memory(held, job, 1);
  return held;
}

void add_memory(MemoryHeld& held, const Job& job, Index sign) {
  for (const Worker* member : job.run->members)
    held[member->host()] += sign * job.run->estimate.memory_bytes;
}

Index memory_on(const MemoryHeld& held, const Worker& worker) {
  const Index* const bytes = find(held, worker.host());
  return bytes != nullptr ? *bytes : 0;
}

Room::Room(const Cluster& cluster, const Job& job, std::shared_ptr<const MemoryHeld> held)
    : cluster_(cluster), job_(job), held_(std::move(held)) {}

Room::Room(const Cluster& cluster, const Job& job, bool as_if_alone)
    : Room(cluster, job,
           std::make_shared<MemoryHeld>(as_if_alone ? MemoryHeld() : memory_held(cluster, &job))) {
  as_if_alone_ = as_if_alone;
  if (!as_if_alone) return;
  for (const auto& [name, worker] : cluster.workers)
    hosts_[worker.host()].stored += worker.stored_disk_bytes.value_or(worker.info().disk_bytes);
}

bool Room::take(const Worker& worker, const Estimate& need) {
  Index& taken = hosts_[worker.host()].memory;
  if (memory_on(*held_, worker) + taken + need.memory_bytes > worker.info().memory_bytes ||
      need.memory_bytes > worker.info().solver_memory_bytes.value_or(need.memory_bytes) ||
      !take_disk(worker, need))
    return false;
  taken += need.memory_bytes;
  return true;
}

bool Room::take_disk(const Worker& worker, const Estimate& need) {
  Index& taken = hosts_[worker.host()].disk;
  const Index bytes = disk_needed(worker, need);
  if (taken + bytes > disk_offered(worker) || (!as_if_alone_ && is_full(worker))) return false;
  taken += bytes;
  if (!as_if_alone_ && !is_member(worker)) newcomers_.insert(&worker);
  return true;
}

bool Room::is_member(const Worker& worker) const {
  if (as_if_alone_ || !job_.next.attempt || (job_.run && !worker.claim)) return false;
  if (members_->empty()) {
    members_->reserve(job_.members().size());
    for (const Member& member : job_.members()) members_->insert(member.name);
  }
  return members_->contains(worker.name());
}

Index Room::disk_offered(const Worker& worker) const {
  const Host* const host = find(hosts_, worker.host());
  return usable_bytes(worker, host != nullptr ? host->stored : 0);
}

// What a job has saved is on the disks already, and what it keeps from then on is held to its
// share. One with no durable record is being admitted, or tried with new settings.
Index Room::disk_needed(const Worker& worker, const Estimate& need) const {
  if (job_.run && is_member(worker)) return 0;  // a save in flight may have taken it
  const Progress& progress = job_.progress();
  if ((!progress.save && !job_.is_rebuild()) || !job_.durable) return need.disk_bytes;
  if (is_member(worker)) return need.save_disk_bytes;
  const bool lacks_credit = as_if_alone_ || !progress.save || newcomers_.contains(&worker);
  const Index held = lacks_credit ? 0 : bytes_of_last_save_on(worker);
  return 2 * need.save_disk_bytes - std::min(held, need.save_disk_bytes);
}

// Until a save is durable, the one before it is still on the disks.
Index Room::bytes_of_last_save_on(const Worker& worker) const {
  for (const auto& id : {job_.progress().save, job_.durable->progress.save}) {
    const Dataset* const save = id ? find(cluster_.datasets, *id) : nullptr;
    if (save == nullptr || !save->durable) continue;
    Index bytes = 0;
    for (const Rank rank : shards_on(*save, worker.name())) {
      if (save->next.copies.is_bad(rank, worker.name())) continue;
      const ShardRecord& shard = *find_shard(save->next.manifest, rank);
      const bool is_whole = shard.placement.owner == worker.name();
      bytes += shard.bytes / (is_whole ? 1 : std::max<Index>(shard.placement.data_fragments, 1));
    }
    return bytes;
  }
  return 0;
}

std::string Room::describe(std::span<Worker* const> workers, Index count,
                           const Estimate& need) const {
  std::map<std::string_view, Index> sharing;
  for (const Worker* worker : workers) ++sharing[worker->host()];
  std::vector<Index> memory, disk;
  bool is_limited = false;
  for (const Worker* worker : workers) {
    const Index share = std::min(sharing[worker->host()], count);
    memory.push_back(worker->info().memory_bytes / share);
    if (const auto& most = worker->info().solver_memory_bytes; most && *most < memory.back()) {
      memory.back() = *most;
      is_limited = true;
    }
    disk.push_back(disk_offered(*worker) / share);
  }
  const auto gibibytes = [](Index bytes) { return static_cast<double>(bytes) / kGibibyte; };
  const auto offered = [&](std::vector<Index>& sizes) {
    std::sort(sizes.rbegin(), sizes.rend());
    return gibibytes(sizes[count - 1]);
  };
  return fmt::format(
      "on each of {} worker{} it needs {:.2f} GiB of memory and {:.2f} GiB of disk, and the "
      "healthy ones have {:.2f} GiB and {:.2f} GiB each, beside other programs' files{}",
      count, count == 1 ? "" : "s", gibibytes(need.memory_bytes),
      gibibytes(disk_needed(*workers.front(), need)), offered(memory), offered(disk),
      is_limited ? "; their address space is limited, as by `ulimit -v` or `-d`" : "");
}

}  // namespace millrace::leader
