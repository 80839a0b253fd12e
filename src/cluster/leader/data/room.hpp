// Which workers have the memory and the disk for a rank.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Takes in what a heartbeat says of its sender's disk.
void take_disk_report(Cluster& cluster, Worker& worker, const Heartbeat& heartbeat);

// The memory that running ranks hold, by host, apart from those of `except`.
using MemoryHeld = std::unordered_map<std::string_view, Index>;
MemoryHeld memory_held(const Cluster& cluster, const Job* except = nullptr);
// Adds that of a running job's ranks, times `sign`.
void add_memory(MemoryHeld& held, const Job& job, Index sign);
Index memory_on(const MemoryHeld& held, const Worker& worker);

// The room that the workers have for one crew of a job. Workers on one host share theirs. A copy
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
  struct Host {
    Index memory = 0;  // taken
    Index disk = 0;
    Index stored = 0;  // by its workers
  };

  bool is_member(const Worker& worker) const;
  Index disk_offered(const Worker& worker) const;
  Index disk_needed(const Worker& worker, const Estimate& need) const;
  Index bytes_of_last_save_on(const Worker& worker) const;

  using Names = std::unordered_set<std::string_view>;

  const Cluster& cluster_;
  const Job& job_;
  bool as_if_alone_ = false;
  std::shared_ptr<const MemoryHeld> held_;
  std::unordered_map<std::string_view, Host> hosts_;
  std::unordered_set<const Worker*> newcomers_;  // those that have taken a rank, and are no members
  // Of the job's latest attempt. They are listed when they are first needed, for all copies.
  std::shared_ptr<Names> members_ = std::make_shared<Names>();
};

}  // namespace millrace::leader
