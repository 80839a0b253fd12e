#include "cluster/leader/data/room.hpp"

#include <algorithm>

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "planning/kept_data.hpp"

namespace millrace::leader {
namespace {

constexpr double kGibibyte = 1 << 30;

bool saves_in_memory(const Worker& worker) {
  return worker.info().surroundings.is_folder_in_memory;
}

// A folder that is in memory may be larger than what the worker's solvers leave of that.
Index most_free_bytes(const Cluster& cluster, const Worker& worker) {
  if (!saves_in_memory(worker)) return std::numeric_limits<Index>::max();
  const Job* const job = worker.claim ? find(cluster.jobs, worker.claim->id.job) : nullptr;
  const Index solvers = job != nullptr && job->run
                            ? job->run->estimate.memory_bytes * std::ssize(worker.claim->ranks)
                            : 0;
  return std::max<Index>(
      worker.info().memory_bytes - solvers - worker.stored_disk_bytes.value_or(0), 0);
}

// A plan counts on a large cluster's code. A small one's takes more, and a disk gets as much of
// that as it has of the workers, or as the job's ranks have.
double excess_over_plan(const Cluster& cluster, const Job& job, const Worker& worker,
                        const Estimate& need) {
  if (std::ssize(cluster.workers) > kNarrowCode.fragments() || need.state_bytes == 0) return 1;
  const Index workers = std::max<Index>(size_of(cluster), 1);
  const Index sharing = std::ranges::count_if(
      cluster.workers, [&](const auto& entry) { return entry.second.disk() == worker.disk(); });
  const double part = static_cast<double>(std::min(std::max(sharing, job.spec().wanted), workers)) /
                      static_cast<double>(workers);
  const double copies = 1 + part * (copies_among(workers) - 1);
  return std::max(
      copies * static_cast<double>(need.state_bytes) / static_cast<double>(need.save_disk_bytes),
      1.0);
}

}  // namespace

void take_disk_report(Cluster& cluster, Worker& worker, const Heartbeat& heartbeat) {
  const bool was_full = is_full(worker), had_only_its_floor = has_only_its_floor(worker);
  worker.stored_disk_bytes = heartbeat.stored_disk_bytes;
  worker.free_disk_bytes = std::min(heartbeat.free_disk_bytes + worker.floors_beside.held,
                                    most_free_bytes(cluster, worker));
  worker.floor = heartbeat.floor;
  worker.is_unwritable = heartbeat.is_unwritable;
  if (heartbeat.is_hung && !worker.is_hung) doubt_all_copies(cluster, worker.name());
  worker.is_hung = heartbeat.is_hung;
  if (has_only_its_floor(worker) != had_only_its_floor) worker.disk_changed_at = cluster.now;
  if (is_full(worker) == was_full) return;
  worker.disk_changed_at = cluster.now;
  forget_failed_copies_on(cluster, worker);
}

std::size_t MemoryHeld::Hash::operator()(const Limit& limit) const {
  const std::hash<std::string_view> hash;
  return hash(limit.first) + (limit.second.empty() ? 0 : hash(limit.second));
}

void MemoryHeld::add(const Worker& worker, Index bytes) {
  bytes_[{worker.host(), ""}] += bytes;
  for (const MemoryLimit& limit : worker.info().surroundings.memory_limits)
    if (!limit.group.empty()) bytes_[{worker.host(), limit.group}] += bytes;
}

void MemoryHeld::add_rank(const Worker& worker, const Estimate& need, Index sign) {
  add(worker, sign * memory_of_rank(worker, need));
}

void MemoryHeld::add_ranks(const Job& running, Index sign) {
  for (const Worker* member : running.run->members) add_rank(*member, running.run->estimate, sign);
}

Index MemoryHeld::under(const Worker& worker, const MemoryLimit& limit) const {
  const Index* const bytes = find(bytes_, Limit(worker.host(), limit.group));
  return bytes != nullptr ? *bytes : 0;
}

MemoryHeld memory_held(const Cluster& cluster, const Job* except) {
  MemoryHeld held;
  for (const auto& [id, job] : cluster.jobs)
    if (job.run && &job != except) held.add_ranks(job);
  for (const auto& [name, worker] : cluster.workers)
    if (saves_in_memory(worker)) held.add(worker, worker.stored_disk_bytes.value_or(0));
  return held;
}

// Its floor is filled again while a save is still in flight.
Index memory_of_rank(const Worker& worker, const Estimate& need, std::optional<Index> stored) {
  if (!saves_in_memory(worker)) return need.memory_bytes;
  const Index there = stored.value_or(worker.stored_disk_bytes.value_or(0));
  const Index files =
      std::max(need.disk_bytes - there, need.save_disk_bytes) + need.save_disk_bytes;
  return need.memory_bytes + std::clamp<Index>(worker.info().disk_bytes - there, 0, files);
}

Index least_memory(const Worker& worker, const std::function<Index(const MemoryLimit&)>& left) {
  const std::vector<MemoryLimit>& limits = worker.info().surroundings.memory_limits;
  if (limits.empty()) return left({"", worker.info().memory_bytes});  // as stored before 0.6.0
  Index least = std::numeric_limits<Index>::max();
  for (const MemoryLimit& limit : limits) least = std::min(least, left(limit));
  return least;
}

Room::Room(const Cluster& cluster, const Job& job, std::shared_ptr<const MemoryHeld> held)
    : cluster_(cluster), job_(job), held_(std::move(held)) {}

Room::Room(const Cluster& cluster, const Job& job, bool as_if_alone)
    : Room(cluster, job,
           std::make_shared<MemoryHeld>(as_if_alone ? MemoryHeld() : memory_held(cluster, &job))) {
  as_if_alone_ = as_if_alone;
  if (!as_if_alone) return;
  for (const auto& [name, worker] : cluster.workers)
    disks_[worker.disk()].stored += worker.stored_disk_bytes.value_or(worker.info().disk_bytes);
}

Index Room::memory_needed(const Worker& worker, const Estimate& need) const {
  return memory_of_rank(worker, need, as_if_alone_ ? std::optional<Index>(0) : std::nullopt);
}

bool Room::take(const Worker& worker, const Estimate& need) {
  const Index bytes = memory_needed(worker, need);
  const auto left = [&](const MemoryLimit& limit) {
    return limit.bytes - held_->under(worker, limit) - taken_.under(worker, limit);
  };
  if (bytes > least_memory(worker, left) ||
      need.memory_bytes > worker.info().solver_memory_bytes.value_or(need.memory_bytes) ||
      !take_disk(worker, need))
    return false;
  taken_.add(worker, bytes);
  return true;
}

bool Room::take_disk(const Worker& worker, const Estimate& need) {
  Index& taken = disks_[worker.disk()].taken;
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
  const Disk* const disk = find(disks_, worker.disk());
  // A job that has no workers has no part in any floor.
  const bool may_use_floors = as_if_alone_ || job_.life().has_workers();
  return room_on(worker, may_use_floors ? WriteClass::save : WriteClass::other,
                 disk != nullptr ? disk->stored : 0);
}

// What a job has saved is on the disks already, and what it keeps from then on is held to its
// share. One with no durable record is being admitted, or tried with new settings.
Index Room::disk_needed(const Worker& worker, const Estimate& need) const {
  if (job_.run && is_member(worker)) return 0;  // a save in flight may have taken it
  const Progress& progress = job_.progress();
  if (!progress.save && !job_.is_rebuild())
    return static_cast<Index>(static_cast<double>(need.disk_bytes) *
                              excess_over_plan(cluster_, job_, worker, need));
  if (!job_.durable) return need.disk_bytes;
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
    const std::optional<ProtectTask>& fetch = worker.fetch_ahead;
    Index bytes = fetch && fetch->dataset == *id ? fetch->record.bytes : 0;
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
  MemoryHeld under_limits;  // counts workers, and not bytes
  std::map<std::string, Index> on_disks;
  for (const Worker* worker : workers) {
    under_limits.add(*worker, 1);
    ++on_disks[worker->disk()];
  }
  std::vector<Index> memory, disk;
  bool is_limited = false;
  for (const Worker* worker : workers) {
    memory.push_back(least_memory(*worker, [&](const MemoryLimit& limit) {
      return limit.bytes / std::min(under_limits.under(*worker, limit), count);
    }));
    if (const auto& most = worker->info().solver_memory_bytes; most && *most < memory.back()) {
      memory.back() = *most;
      is_limited = true;
    }
    disk.push_back(disk_offered(*worker) / std::min(on_disks[worker->disk()], count));
  }
  const auto gibibytes = [](Index bytes) { return static_cast<double>(bytes) / kGibibyte; };
  const auto offered = [&](std::vector<Index>& sizes) {
    std::sort(sizes.rbegin(), sizes.rend());
    return gibibytes(sizes[count - 1]);
  };
  return fmt::format(
      "on each of {} worker{} it needs {:.2f} GiB of memory and {:.2f} GiB of disk, and the "
      "healthy ones have {:.2f} GiB and {:.2f} GiB each, beside other programs' files{}{}",
      count, count == 1 ? "" : "s", gibibytes(memory_needed(*workers.front(), need)),
      gibibytes(disk_needed(*workers.front(), need)), offered(memory), offered(disk),
      is_limited ? "; their address space is limited, as by `ulimit -v` or `-d`" : "",
      saves_in_memory(*workers.front())
          ? "; their folders are in memory (tmpfs), so saves count as memory too"
          : "");
}

}  // namespace millrace::leader
