// What a worker tells the leader, and what it is to do. Both say how things stand rather than what
// has changed. tree.hpp has the messages that carry them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/machine.hpp"
#include "cluster/protocol/attempt.hpp"
#include "cluster/protocol/receipts.hpp"
#include "cluster/protocol/testimony.hpp"
#include "saving/keeper.hpp"

namespace millrace::inline protocol {

// Between a worker's heartbeats, unless the leader asks for longer.
inline constexpr double kHeartbeatSeconds = 1;

// Noted in the records of workers and datasets, so that a later release knows what wrote them.
inline constexpr Index kAssignmentVersion = 4;

struct WorkerInfo {
  NodeName name;
  std::string rack;
  std::string boot_id;  // new for each start of the worker process
  std::string disk_id;
  Address storage;
  Address mesh;
  Index pid = 0;
  std::string data_dir;
  std::string build;
  std::string fingerprint;  // of its arithmetic
  Index threads = 1;
  Index memory_bytes = 0;
  std::optional<Index>
      solver_memory_bytes;  // the most for one solver, under a limit on each process
  Index disk_bytes = 0;
  Index assignment_version = 1;
  bool is_ephemeral = false;  // it loses its disk when it stops
  Surroundings surroundings;
  bool operator==(const WorkerInfo&) const = default;
};

struct AttemptReport {
  AttemptId id;
  Rank rank;
  double seconds = 0;  // since the worker took up the attempt
  SolverStatus status;
  // Consecutive. On a new link they start again after the last Directive::logged.
  std::vector<Row> rows;
  // These stand until Directive::saved or Directive::abandoned passes their step. A failed
  // shard is reported with its error while the worker tries again.
  std::vector<SaveNotice> notices;
  std::vector<ProtectResult> shards;
  Index joined = 0;  // as in its Assignment
  QuietPeers quiet_peers;
};

struct Repair {
  Index id = 0;  // unique within a term
  ProtectTask task;
};

struct RepairReport {
  Index id = 0;
  ProtectResult result;
};

// A worker that the leader has not heard for this long may have missed the end of an era, and
// honours no client's right.
inline constexpr double kRightsLeaseSeconds = 12;

// Every Common::heartbeat_seconds, and sooner when there is news.
struct Heartbeat {
  WorkerInfo info;
  Index term = 0;                    // of the newest leader that the worker has obeyed
  Index free_disk_bytes = 0;         // with those of its floor
  bool leaving = false;              // has been told to end, and stays only for jobs to save
  std::vector<AttemptReport> ranks;  // all of one attempt
  double sound_pace = 0;  // at a fixed task, when it was last timed, by the processor's time
  std::optional<double>
      pace;  // at the same by the clock, if it has just been asked to measure that
  std::vector<RepairReport> repairs;  // finished, and still in the last Orders
  // In a search, when it has changed, and now and then; see LeaderLine.
  std::optional<std::vector<DatasetId>> inventory;
  std::optional<Testimony> testimony;      // with the ages only while it has no leader
  std::optional<Index> stored_disk_bytes;  // in its datasets
  bool is_unwritable = false;              // its disk has refused a copy, and every trial since
  bool is_hung = false;           // a trial of its disk has long been waiting for an answer
  std::vector<Listing> listings;  // of those in the last Orders, once they are ready
  std::vector<LostCopy> losses;   // until Orders::settled_losses names them
  Index era = 0;                  // of clients' rights; the latest that it has been told
  Receipts receipts;              // only in a search
  Floor floor;
};

struct Duty {
  AttemptId id;
  std::optional<Assignment> assignment;  // in the first Orders that can have it
  Directive directive;
  Placement placement;  // for this rank's new shards; a change applies to those in flight too
  Directory directory;  // of its holders
  Index joined = 0;     // as in its Assignment
  Rank rank;
};

// What a worker is to do besides its duties.
struct Errands {
  std::vector<Repair> repairs;
  std::vector<DatasetId> dead;        // from its inventory; durably marked as never to commit again
  bool keeps_solver = false;          // with no duty: its job is about to start again
  bool measures_speed = false;        // it is idle, and its speed is wanted
  std::vector<DatasetId> to_list;     // the leader is looking for copies that no manifest names
  std::vector<Index> settled_losses;  // of its last heartbeat; no record counts on those copies
  bool tries_disk = false;            // a copy has failed on it, or is late
  bool is_released = false;  // it is ephemeral and has been told to end, and nothing needs it now
  bool hurries = false;      // its repairs rescue copies, so they make no way for the steps
  Receipts receipts;         // for those of the dead that were archived
  std::vector<Listing> leftovers;  // copies to delete, and to report as losses
  Index floor_bytes = 0;           // that the next saves of running jobs will put on its disk
  std::optional<ProtectTask> fetch_ahead;  // a shard from which it may soon have to begin
};

// As a worker derives them, when a heartbeat is answered and when they change. It ignores an era,
// or a term within it, lower than one that it has obeyed.
struct Orders : Errands {
  Index term = 0;
  Mark mark;                           // of the records that these rest on
  std::vector<Duty> duties;            // all in one attempt; it ends any other solver
  std::optional<Rehearsal> rehearsal;  // with no duty: it is a spare of this job
  Index era = 0;                       // of clients' rights
  double rights_until = 0;             // by the worker's clock
  bool stays_for_saves = false;        // if it is told to end, since a job's last save may need it
};

MILLRACE_HAS_JSON(WorkerInfo);

}  // namespace millrace::inline protocol
