// Which workers have the memory and the disk for a rank.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Takes in what a heartbeat says of its sender's disk.
void take_disk_report(Cluster& cluster, Worker& worker, const Heartbeat& heartbeat);

// Memory that is in use, under each of the limits that workers share.
class MemoryHeld {
 public:
  // Each adds its bytes times `sign`.
  void add_rank(const Worker& worker, const Estimate& need, Index sign = 1);
  void add_ranks(const Job& running, Index sign = 1);
  void add(const Worker& worker, Index bytes);

  Index under(const Worker& worker, const MemoryLimit& limit) const;

 private:
  using Limit = std::pair<std::string_view, std::string_view>;  // the host and the group
  struct Hash {
    std::size_t operator()(const Limit& limit) const;
  };

  std::unordered_map<Limit, Index, Hash> bytes_;
};

// By running ranks apart from those of `except`, and by files in folders that are in memory.
MemoryHeld memory_held(const Cluster& cluster, const Job* except = nullptr);
// What a rank adds on that worker, if so many bytes are `stored` there already.
Index memory_of_rank(const Worker& worker, const Estimate& need, std::optional<Index> stored = {});
// The least of `left` over the limits on the worker's memory.
Index least_memory(const Worker& worker, const std::function<Index(const MemoryLimit&)>& left);

// The room that the workers have for one crew of a job. Some workers share theirs. A copy
// starts from what the original has given out.
class Room {
 public:
  // With `as_if_alone`, other jobs' memory and stored data do not count. Other programs' files do.
  Room(const Cluster& cluster, const Job& job, bool as_if_alone = false);
  // Beside what is `held`. It costs nothing for each worker, so every job can have one each second.
  Room(const Cluster& cluster, const Job& job, std::shared_ptr<const MemoryHeld> held);

  // Whether `worker` has room for a further rank that has this `need`. If so, the rank takes it.
  bool take(const Worker& worker, const Estimate& need);
  bool take_disk(const Worker& worker, const Estimate& need);  // likewise, whatever its memory

  // What a crew of `count` needs, and what the best of `workers` offer.
  std::string describe(std::span<Worker* const> workers, Index count, const Estimate& need) const;

 private:
  struct Disk {
    Index taken = 0;
    Index stored = 0;  // by its workers
  };

  Index memory_needed(const Worker& worker, const Estimate& need) const;
  bool is_member(const Worker& worker) const;
  Index disk_offered(const Worker& worker) const;
  Index disk_needed(const Worker& worker, const Estimate& need) const;
  Index bytes_of_last_save_on(const Worker& worker) const;

  using Names = std::unordered_set<std::string_view>;

  const Cluster& cluster_;
  const Job& job_;
  bool as_if_alone_ = false;
  std::shared_ptr<const MemoryHeld> held_;
  MemoryHeld taken_;
  std::unordered_map<std::string, Disk> disks_;
  std::unordered_set<const Worker*> newcomers_;  // those that have taken a rank, and are no members
  // Of the job's latest attempt. They are listed when they are first needed, for all copies.
  std::shared_ptr<Names> members_ = std::make_shared<Names>();
};

}  // namespace millrace::leader
