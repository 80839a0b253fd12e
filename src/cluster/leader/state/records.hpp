// What the leader stores, and under which keys. Everything else it can learn again from heartbeats.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "case/start_report.hpp"
#include "cluster/leader/state/copies.hpp"
#include "cluster/leader/state/findings.hpp"
#include "cluster/leader/state/kept.hpp"
#include "cluster/leader/state/life.hpp"
#include "cluster/leader/state/time_spent.hpp"
#include "cluster/protocol/heartbeat.hpp"
#include "saving/placement.hpp"

namespace millrace::leader {

// In bytes, of a file's name, or of an id that a client chooses.
inline constexpr std::size_t kLongestLabel = 256;

// A term, and a count of the requests that it has taken.
using Turn = std::array<Index, 2>;

// The latest orders that concerned one record, by their marks.
struct TakenOrders {
  std::vector<std::uint64_t> done;
  std::vector<std::uint64_t> refused;
  int last_status = 0;  // of the last of those
  std::string last_refusal;
  Turn turn{};  // of the last that was done
  bool operator==(const TakenOrders&) const = default;
};

// What else a job was submitted with. A repeat must agree in each term that both have.
using RequestTerms = std::map<std::string, std::string>;

// Machines with the same arithmetic give the same bits.
struct Arithmetic {
  std::string build;
  std::string fingerprint;
  auto operator<=>(const Arithmetic&) const = default;
};

// All that the bits of a job's steps depend on, besides its case.
struct Author {
  Layout layout;
  Arithmetic arithmetic;
  bool operator==(const Author&) const = default;
};

// What the next attempt of a rebuild is to do. It ends with a save at `time.steps` of its settings.
struct RebuildTask {
  JobId job;  // whose data is lost
  Author author;
  ShownSizes sizes;
  std::vector<DatasetId> datasets;  // lost, and all of that last step; there may be none
};

// What the user asked for, or the leader if this is a rebuild.
struct JobSpec {
  std::string user;
  std::string request_id;
  std::optional<std::uint64_t> request_sum;  // of what was first submitted under that id
  RequestTerms request_terms;
  std::optional<std::uint64_t> request_mark;
  std::string file_name;
  std::string case_text;
  Case settings;
  Index wanted = 0;  // workers
  Index fewest = 0;
  Index left_over = 0;             // of those wanted, because the job is faster without them
  std::optional<DatasetId> start;  // an upload, or a parent's save
  double submitted = 0;
  double clock_lag = 0;  // then, as in Cluster; the sum of the two is a steady date
  Index revision = 0;    // rises with each change that a running solver would have to know
  JobId after;           // the job that must finish first; cleared once it has
  std::optional<Conversion> conversion;  // of a parent's save, kept since the parent may be deleted
  // Set with `start`. Releases up to 0.3.0 kept none, and a client may send none with an upload.
  std::optional<StartReport> start_report;
  // Once its planes have been changed: all that it has had, in the order that numbers their files.
  std::vector<PlaneSettings> all_planes;
  // Likewise, checksums of the sets of probes that had been recorded when `archive` last took any.
  std::vector<std::uint64_t> archived_probes;
  std::optional<RebuildTask> rebuild;  // only in a rebuild, which users do not see as a job

  // It only holds the job's place: the case is lost, or its unpacking has not finished.
  bool is_placeholder() const { return wanted == 0; }
};

struct Member {
  NodeName name;
  std::string boot_id;
  Address mesh;
  Index joined = 0;  // the takeover that brought it in, if one did
};

struct PlannedTakeover {
  std::map<Rank, Member> successors;
  std::string cause;
  bool ordered = false;
  bool is_for_speed = false;  // so its pause counts against the budget
  bool then_saves = false;
};

struct TakeoverSummary {
  Attempt attempt;
  double date = 0;
  Step step;
  std::set<NodeName> came;
  std::set<NodeName> went;
  std::string cause;
  double seconds = 0;  // for which the ranks stood still
};

// A stretch of the log that one layout and one build computed.
struct Lineage {
  Index lineage = 0;
  Step first_step;
  std::string layout_id;
  std::string build;
};

struct AttemptSummary {
  Attempt attempt;
  double date = 0;
  Step from_step;
  Index workers = 0;
  std::string layout_id;
  Index lineage = 0;
  std::string cause;
};

// Where a job is to end, as TimeSettings has it.
struct End {
  std::optional<double> end_time;
  std::optional<Step> steps;
  std::optional<double> until_converged;
};

// A job's place in the queue. It is used up when the job gets the workers that it waits for.
struct Ticket {
  // The attempt that used up the job's last ticket. Any since then have only caught up.
  Attempt number;
  // The steady date of the last resume, extension or resize beyond what it had, if there has been
  // one.
  std::optional<double> asked;
  // The steady date when it was first overtaken as the head of the queue, if it has been.
  std::optional<double> overtaken;
  bool operator==(const Ticket&) const = default;
};

// The numbers of the tickets that a job went past, by the job that held each.
using Passed = std::map<JobId, Attempt>;

// How a job computed its steps, from one of its saves up to the next recipe.
struct Recipe {
  Step after;  // the step of that save, or 0 for the job's start
  Author author;
  Case settings;
  ShownSizes sizes;  // of steps that another author had shown first
};

// A job's latest attempt, running or not, with a bounded account of those before it.
struct AttemptRecord {
  Layout layout;
  std::vector<Member> members;  // by rank; a machine may have several
  Arithmetic arithmetic;
  Index revision = 0;      // of the spec that it was started with
  std::optional<End> end;  // of that spec, unless an earlier release started it
  double began = 0;        // a steady date
  Step from;               // the save that it began at
  Step replay_to;          // the end of the log when it began
  Passed passed;
  std::set<JobId> lenders;  // the jobs whose spares its workers would otherwise be
  std::set<JobId>
      losers;  // the jobs that had lost data, and not yet rebuilt it, when it had its turn
  Index own_workers = 0;        // the most that it has had since its turn while no other job waited
  bool is_for_a_pause = false;  // so it did not go through the queue
  std::vector<Lineage> lineages;
  std::vector<AttemptSummary> history;
  std::vector<std::pair<double, Step>> before_history;  // the date and first save of each
  std::optional<Author> shown_by;  // of the rows up to `replay_to`, if that is another
  Step agreed;                     // earlier attempts like it gave those up to here, from its save
  // With which an earlier attempt had the layout of those rows, and did not give them.
  std::optional<Arithmetic> refuted;
  // The settings before [output] was amended, until every step that they showed has been saved.
  std::optional<Case> shown_with;
  std::vector<Recipe> recipes;  // by step, since its earliest fallback when the attempt began
  std::optional<Step> until;    // where a trial saves and stops, if its solvers might stop earlier
  Index takeovers = 0;          // planned so far; the number of the latest
  std::optional<PlannedTakeover> takeover;
  std::vector<TakeoverSummary> past_takeovers;  // of every attempt

  // A takeover can change it.
  Index machines() const { return history.back().workers; }
};

struct JobEvent {
  Index number = 0;
  JobState state = JobState::finished;
  std::string reason;
  bool operator==(const JobEvent&) const = default;
};

// A folder that has some of a transfer's parts, but not all.
struct PartlyFilled {
  std::uint64_t folder = 0;  // a checksum of its path
  std::optional<DatasetId> save;
  std::set<Index> parts;
  bool operator==(const PartlyFilled&) const = default;
};

// A part whose client has a hold, and may be writing it.
struct PartAtWork {
  std::string hold;
  Index place = 0;
  std::optional<std::uint64_t> folder;
  std::optional<DatasetId> save;
  bool operator==(const PartAtWork&) const = default;
};

// An export or a pack whose parts separate clients fetch.
struct SharedTransfer {
  std::string name;               // tells its user, its purpose and its count of parts
  std::optional<DatasetId> save;  // nothing for a pack of a job that had not saved
  std::uint64_t contents = 0;     // a checksum of the ids of all its datasets
  std::vector<bool> done;         // by part
  bool lapsed = false;            // its datasets are no longer kept for it
  std::string user;
  // Parts that were done, and were fetched again while the job was at rest. Each may have mended
  // this transfer, or begun another.
  std::set<Index> repeated;
  std::vector<PartlyFilled> folders;  // also of earlier transfers of this name, the oldest first
  std::vector<PartAtWork> at_work;    // likewise
  std::vector<std::uint64_t> ended;   // likewise: marks of the holds that have been released
  bool operator==(const SharedTransfer&) const = default;
};

// A point from which a job can go on, or be rebuilt.
struct SavePoint {
  std::optional<DatasetId> save;  // nothing for the job's start
  Row row;
  std::optional<Protection> protection;  // the most that it has had, if that is known
  bool operator==(const SavePoint&) const = default;
};

// What is left of a fallback that went for lack of room, until a save survives as many racks.
struct OwedRacks {
  Index racks = 0;
  std::set<NodeName> draining;  // those of its holders that were being drained
  bool operator==(const OwedRacks&) const = default;
};

// The part of a job that changes with every save.
struct Progress {
  Life life;
  Ticket ticket;
  std::string cause;  // why the last attempt ended, or is to
  Attempt attempt;    // only this one can log rows or commit saves, and only while the job is live
  Step verified;      // how far it has recomputed the log, up to AttemptRecord::replay_to
  Step abandoned;     // its saves up to here have committed or never will

  std::optional<Step> departed;  // the shown step that the last attempt could not compute again
  bool may_break = false;        // its user would give up the unsaved steps
  std::vector<Break> breaks;
  Inquiry inquiry;

  // A rebuild's save is wherever its next attempt begins, which may be a save of the other job.
  std::optional<DatasetId> save;
  Row saved_row;
  std::optional<double> met_error;  // the `until_converged` that ended the job at that save
  std::optional<Protection> saved_protection;  // as in SavePoint
  std::vector<SavePoint> fallbacks;            // the earlier saves that it keeps, by step
  OwedRacks owed;
  // One entry for each rebuild that has given other bits, or failed, since data was last lost.
  std::vector<Arithmetic> failed_rebuilds;
  KeptRecord kept;
  Receipts receipts;
  double saved_date = 0;
  double save_seconds = 0;
  std::vector<SaveTiming> save_timings;  // of its last few saves with its present layout
  double seconds_per_step = 0;           // at that save
  double pauses_repaid = 0;  // the steady date when its budget will have paid for its moves
  std::array<double, 2> shrank_at{};  // to leave slow machines, the last two times
  std::optional<double> calm_since;   // the steady date when it went on from its last failure
  std::vector<double> calm_spells;    // seconds of stepping between its last few failures
  LastHour last_hour;                 // as of its last save, or the end of an attempt

  std::optional<double> started;
  std::optional<double> ended;
  std::vector<JobEvent> unannounced;
  std::vector<SharedTransfer> transfers;  // the oldest first
  TakenOrders orders;

  Step saved() const { return saved_row.step; }
  SavePoint last_save() const { return {save, saved_row, saved_protection}; }
  std::vector<SavePoint> save_points() const;
  // The step of its earliest fallback, or else of its last save.
  Step earliest() const { return fallbacks.empty() ? saved() : fallbacks.front().row.step; }

  // The break that follows a save of that step, if one does.
  std::optional<Break> break_after(Step step) const;
  std::optional<Break> gap() const { return break_after(saved()); }
  // The first row of an attempt from a save of that step follows this one.
  Step goes_on_after(Step step) const;
  Step resumes_after() const { return goes_on_after(saved()); }
  bool operator==(const Progress&) const = default;
};

struct Event {
  double date = 0;
  Step step;  // the job's last row then
  std::string kind;
  std::string text;
};

// The large parts are shared between copies, and stored again only when they are replaced.
struct JobRecord {
  std::shared_ptr<const JobSpec> spec;
  std::shared_ptr<const AttemptRecord> attempt;  // null before the first
  Progress progress;

  // The row that its log in memory begins with. A rebuild logs none.
  Row first_row() const { return spec && spec->rebuild ? Row{} : progress.saved_row; }
  // The steady date from which its wait in the queue counts.
  double asked() const { return progress.ticket.asked.value_or(spec->submitted + spec->clock_lag); }
};

struct DatasetRecord {
  Manifest manifest;  // in the order of rank, with gaps while it is being uploaded
  bool kept = false;  // for as long as its job exists: a snapshot, or records
  std::string user;   // of an upload
  // Of records: the step of the save before them. Those of a pack or of 0.3.0 may lack it.
  std::optional<Step> follows;
  // Of joined records: their parts, which count for nothing once this one is kept.
  std::vector<DatasetId> replaces;
  std::optional<Step> first_part;  // of joined records: the step of the earliest save among them
  // The era, as in Mark, in which it was written. For records, the latest in which they were found.
  Index era = 0;
  Copies copies;
  bool lists_former_holders = false;  // as releases up to 0.3.0 did not
  // A steady date. Every copy that a worker lost in a restart before then is marked as bad.
  double checked = 0;
  Index release = 0;  // that wrote it, as kAssignmentVersion counts them, if that is known
};

// One time that a machine gave wrong bits.
struct Strike {
  AttemptId attempt;
  Step step;
};

enum class DrainCause {
  administrator,
  wrong_bits,
  notice,  // it has been told to end, and will lose its disk
};

struct WorkerRecord {
  WorkerInfo info;
  bool down = false;
  double down_since = 0;  // a steady date
  std::string down_cause;
  bool drained = false;
  std::set<DrainCause> drain_causes;  // while it is drained; none stands for the administrator
  std::vector<Strike> strikes;        // since the administrator last cleared it
  double restarted = 0;   // the steady date when it was last found with a new process or disk
  std::string slow;       // the resource by which it last held a job back
  double slow_since = 0;  // a steady date
  double speed = 0;       // relative to a typical machine; 0 until it has been measured
  double measured = 0;    // the steady date of that
  Index damaged = 0;      // copies found missing or wrong on it
  TakenOrders orders;
  // Messages that were damaged on their way from it or to it, by the other end, until either is
  // cleared.
  std::map<NodeName, Index> garbled;
};

struct Usage {
  double seconds = 0;         // of one worker
  double recent_seconds = 0;  // the same, fading with age
};

// How much of a live attempt's time its user has been charged for.
struct Charge {
  Attempt attempt;
  double seconds = 0;
};

// Both fade with age.
struct FailureCount {
  double failures = 0;  // that rolled a job back
  double machine_seconds = 0;
};

// An event whose job was deleted before the hook had been told of it.
struct OrphanedEvent {
  JobId job;
  std::string user;
  std::string name;
  JobEvent event;
};

// The last shard that the background check has reached, and the steady date of its turn.
struct ScrubPlace {
  std::optional<ShardId> shard;
  double date = 0;
};

struct Ledger {
  Index next_job = 1;
  std::map<std::string, Usage> usage;
  std::map<JobId, Charge> charges;
  std::vector<std::uint64_t> deletions;     // marks of the latest requests that deleted a job,
  std::vector<std::uint64_t> submissions;   // of those that had made such jobs,
  std::vector<std::uint64_t> user_changes;  // and of those that added or removed a user
  Turn user_change_turn{};
  Index revocations = 0;                // of tokens
  std::vector<std::uint64_t> removals;  // marks of requests to remove a worker, refused or not
  TakenOrders refused_submissions;
  TakenOrders acceptances;  // of a loss; refused if there was none
  FailureCount failures;
  std::vector<OrphanedEvent> unannounced;
  ScrubPlace scrubbed;
  // Joined datasets that leaders made whose records are lost. Their terms may lie ahead of today's.
  std::set<DatasetId> lost_joins;
  std::optional<KeepTarget> keep;
  TakenOrders keep_orders;
  bool has_holds = true;  // a client may be reading a save
};

inline constexpr std::string_view kLedgerKey = "ledger";
inline constexpr std::string_view kRosterKey = "roster";
inline constexpr std::string_view kProgressPrefix = "job/";
inline constexpr std::string_view kSpecPrefix = "spec/";
inline constexpr std::string_view kAttemptPrefix = "attempt/";
inline constexpr std::string_view kEventsPrefix = "events/";
inline constexpr std::string_view kDatasetPrefix = "dataset/";

std::string dataset_key(const DatasetId& id);
std::optional<DatasetId> dataset_with_key(const std::string& key);

// For Progress, JobSpec, AttemptRecord, DatasetRecord, Ledger and vectors of WorkerRecords and
// Events.
template <class T>
Bytes pack(const T& record);
// Throws if it is damaged, or a newer millrace wrote it.
template <class T>
T unpack(ByteView bytes);
// Whether a packed record passes its checksum.
bool is_sound(ByteView bytes);

MILLRACE_HAS_JSON(Author);
MILLRACE_HAS_JSON(SavePoint);
MILLRACE_HAS_JSON(Event);
MILLRACE_HAS_JSON(TakeoverSummary);
MILLRACE_HAS_JSON(Lineage);
MILLRACE_HAS_JSON(AttemptSummary);

}  // namespace millrace::leader
