// What passes between the leader and one solver process, by way of its worker.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "case/case.hpp"
#include "case/conversion.hpp"
#include "case/row.hpp"
#include "case/shown_sizes.hpp"
#include "cluster/protocol/phase_times.hpp"
#include "saving/dataset.hpp"

namespace millrace::inline protocol {

struct AttemptId {
  JobId job;
  Attempt attempt;
  auto operator<=>(const AttemptId&) const = default;
};

// Where a job went on as another realisation of its flow. The rows after `saved_step`, up to
// `step`, are of a flow that was lost. Later ones follow from the save, by other steps.
struct Break {
  Step saved_step;
  double saved_time = 0;
  Step step;
  double time = 0;
  bool operator==(const Break&) const = default;
};

// A committed shard that a rebuild computes again.
struct LostShard {
  DatasetId dataset;
  std::uint64_t checksum = 0;
};

// One rank's part in one attempt. It never changes.
struct Assignment {
  AttemptId id;
  Rank rank;
  Case settings;
  Layout layout;
  std::map<Rank, Address> peers;  // the present mesh addresses of Layout::reachable
  // Where to begin; with neither, at the case's built-in start.
  std::optional<Manifest> save;   // resume from this
  std::optional<Manifest> start;  // else take the velocity from this, on any grid
  Directory directory;            // of the nodes that those name
  std::optional<Break> gap;       // between that beginning and its first row
  Step shown;                     // the rows up to here are in the log already
  bool on_trial = false;          // no save can commit before all of those have been computed again
  ShownSizes shown_sizes;         // of those that are from an earlier lineage
  // A successor joins a running attempt, at this takeover, and begins from its predecessor's state.
  Index joined = 0;
  std::optional<Address> predecessor;
  std::optional<Conversion> conversion;  // of `start`, if that is another job's save
  // Written under these ids in place of the attempt's own, and only with these checksums.
  std::vector<LostShard> lost_shards;
  Step excused_until{-1};          // the solver ignores an inexact Alarm of a step up to this one
  bool needs_new_solver = false;   // a process that served an earlier attempt may be damaged
  bool records_lagging_p = false;  // as 0.5.0 did, whose planes and probes it is to make again
};

// Solvers that are ready to take over ranks of a running attempt.
struct Takeover {
  Index number = 0;                    // from 1 in each attempt
  std::map<Rank, Address> successors;  // their mesh addresses
  bool then_saves = false;             // since copies of the last save are about to go
};

// What a spare needs to get ready for any rank of a job.
struct Rehearsal {
  JobId job;
  Case settings;
  Layout layout;
};

// What one save took, in seconds.
struct SaveTiming {
  double to_commit = 0;  // from the save's start
  double lost = 0;       // of that time, what its steps would not have taken anyway
  Step step;
  bool operator==(const SaveTiming&) const = default;
};
MILLRACE_HAS_JSON(SaveTiming);

// The leader's present wishes for an attempt. Only rank 0 acts on them.
struct Directive {
  Step logged;     // this attempt's rows up to here are durable, or verified, and need no resending
  Step saved;      // the latest committed save
  Step abandoned;  // the latest save of this attempt that will never commit
  bool save_and_stop = false;
  std::optional<Takeover> takeover;
  bool is_over = false;                 // the worker's own word, which every rank acts on
  std::optional<double> save_interval;  // in seconds, unless the case sets the schedule
  bool hurries_saves = false;           // every worker sends their fragments at full speed
};

// A shard that the solver has written.
struct WrittenShard {
  DatasetId dataset;
  ShardRecord record;
};

// Rank 0's account of a save.
struct SaveNotice {
  Step step;
  DatasetHeader header;
  std::optional<DatasetHeader> records;      // then ranks write shards of records too
  bool snapshot = false;                     // keep it for good
  bool last = false;                         // the attempt ends with this save
  bool finished = false;                     // the job has reached its end
  bool converged = false;                    // it has met `until_converged`; 0.2.0 does not say
  std::vector<Range> ranks_without_records;  // runs of them, in order

  bool has_records_of(Rank rank) const {
    const auto run = std::ranges::upper_bound(ranks_without_records, rank.value, {}, &Range::end);
    return records && (run == ranks_without_records.end() || !run->contains(rank.value));
  }
  Index count_shards_of_records(Index ranks) const {
    for (const Range& run : ranks_without_records) ranks -= run.size();
    return records ? ranks : 0;
  }

  // If it cannot commit, the attempt must end; any other save can be abandoned for a later one.
  bool required() const { return snapshot || last || records.has_value(); }
};

enum class SolverPhase {
  starting,
  stepping,
  done,        // has written its last save
  blown_up,    // or gave a lost shard other bits: the job's own fault, if it repeats from the save
  wrong_bits,  // a check of its state has failed, as SolverStatus::alarm tells
  unreadable,  // its beginning cannot be made whole
  broken,      // lost a peer
  crashed,     // anything else
};

// Where one rank's seconds went, between its launch and its first step. A successor gives those of
// its predecessor, during the takeover.
struct PauseTimes {
  double settling = 0;  // until every rank had finished what was in flight
  double set_up = 0;
  double reading = 0;  // its state
  double peers = 0;    // the rest until all could step, which is mostly waiting for them
  double first_step = 0;
  Index bytes_read = 0;  // for the solver's own log
  double copying = 0;    // the state, for the successor
  double shadowed = 0;   // for which the job stepped on, while the successor caught up
  double slowed = 0;     // of those, what its steps would not have taken anyway

  double standstill() const { return settling + set_up + reading + copying + peers; }
};

inline constexpr std::array<std::pair<std::string_view, double PauseTimes::*>, 4> kPauseParts{
    {{"set-up", &PauseTimes::set_up},
     {"reading", &PauseTimes::reading},
     {"waiting for peers", &PauseTimes::peers},
     {"the first step", &PauseTimes::first_step}}};

// A failed check of a solver's state. Nothing that the state has touched has left the solver.
struct Alarm {
  Step step;  // whose check failed
  // A checksum differs, which only a machine can cause. The flow itself may raise an inexact alarm,
  // and then does so again from any save, with the same step and measure.
  bool is_exact = false;
  double measure = 0;  // of an inexact alarm: the value that passed its limit
};

// A takeover that the ranks began, and went on without.
struct CalledOff {
  Index number = 0;
  std::optional<Rank> lost;  // whose successor failed, if that was why
};

struct SolverStatus {
  SolverPhase phase = SolverPhase::starting;
  std::string reason;
  // When broken, the peer that it lost. After wrong bits or a blow-up, the rank in whose pencil
  // they were found, if that is known.
  std::optional<Rank> suspect;
  bool by_damage = false;      // in the phase `broken`: a message from the suspect arrived damaged
  std::optional<Alarm> alarm;  // in the phase `wrong_bits`
  Step step;
  bool is_ready = false;           // a successor has set itself up, and has its connections
  std::optional<Step> first_step;  // the step that it began from or took over at, once it steps
  Index takeover = 0;              // the latest that was made; only rank 0 and those that moved say
  CalledOff called_off;            // the latest; rank 0 only
  PauseTimes pause;                // before `first_step`
  // Over the last few seconds, or 0 before the first steps.
  double seconds_per_step = 0;       // the median
  double busy_seconds_per_step = 0;  // without waiting for other ranks
  double send_seconds_per_step = 0;  // for which its messages were held up leaving the machine
  PhaseTimes phases;
  bool awaits_save = false;  // it can take no step until any save in flight has committed
  std::string save_error;    // why it could not write its latest shard
  Step save_error_step;
  std::vector<Damage> damage;            // met while restoring
  std::optional<SaveTiming> timed_save;  // the latest; rank 0 only
};

// The peers whose pulses a rank has missed for a few seconds, and for how many.
using QuietPeers = std::map<Rank, double>;

// From a solver to its worker: a few times a second, and at once when there is news.
struct SolverUpdate {
  SolverStatus status;
  std::vector<Row> rows;  // new since the last update, recomputed ones included; rank 0 only
  std::vector<WrittenShard> shards;
  std::optional<SaveNotice> notice;  // rank 0 only
  Attempt attempt;
  // Sent while the solver waits, and by itself: all the above but `attempt` then says nothing.
  std::optional<QuietPeers> quiet_peers;
};

// A worker runs `millrace solver` with its end of a socket pair as descriptor 3, and a passage from
// the worker's SharedPort as 4. It sends this as the first frame, then Directives, and gets
// SolverUpdates. The solver stays until it is killed, so that its links outlive its peers' need of
// them. It may be sent another launch, for the same rank of a later attempt, and its `key` alone
// whenever that advances.
struct SolverLaunch {
  Assignment assignment;
  NodeName node;
  std::string storage_folder;
  ClusterKey key;
  int threads = 1;
  Address mesh;               // its own
  bool is_rehearsal = false;  // it only gets ready, for a launch as any rank
  // Its worker is still fetching a shard of its save. It reads nothing until a frame `fetched`.
  bool awaits_fetch = false;
  // As its worker found it, beside the fingerprint that the leader compares with other workers'.
  std::optional<std::uint64_t> known_answer;
};

MILLRACE_HAS_JSON(AttemptId);
MILLRACE_HAS_JSON(Break);
MILLRACE_HAS_JSON(Assignment);
MILLRACE_HAS_JSON(Takeover);
MILLRACE_HAS_JSON(Rehearsal);
MILLRACE_HAS_JSON(Directive);
MILLRACE_HAS_JSON(SaveNotice);
MILLRACE_HAS_JSON(SolverPhase);
MILLRACE_HAS_JSON(Alarm);
MILLRACE_HAS_JSON(SolverStatus);
MILLRACE_HAS_JSON(SolverUpdate);
MILLRACE_HAS_JSON(SolverLaunch);

}  // namespace millrace::inline protocol
