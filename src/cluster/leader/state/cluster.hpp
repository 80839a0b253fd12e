// All that the leader knows. Decisions change the `next` copy of a record and call `touch`; orders
// and views read only the `durable` copy.
#pragma once

#include <deque>
#include <limits>
#include <unordered_map>
#include <unordered_set>
#include <variant>

#include "cluster/leader/state/log.hpp"
#include "cluster/leader/state/name_table.hpp"
#include "cluster/leader/state/pace.hpp"
#include "cluster/leader/state/records.hpp"
#include "cluster/leader/state/shard_index.hpp"
#include "planning/planner.hpp"
#include "saving/placement.hpp"

namespace millrace::leader {

inline constexpr double kLongAgo = -std::numeric_limits<double>::infinity();

// A worker's part in an attempt, from the decision until that attempt's end is durable.
struct Claim {
  AttemptId id;
  std::set<Rank> ranks;
};

struct Worker {
  WorkerRecord record;
  bool heard = false;    // by this leader; until then it is presumed to be as the record says
  double heard_at = 0;   // or when this leader began
  Index rights_era = 0;  // as it last reported
  double down_at = kLongAgo;
  std::string domain;                    // as rack() gives it, unless that is its own label
  std::optional<Index> free_disk_bytes;  // with the floors that are held on its disk
  std::optional<Index> stored_disk_bytes;
  Floor floor;            // as it last reported
  Index floor_bytes = 0;  // that it is to hold
  Floor floors_beside;    // of the other workers on its disk
  bool is_unwritable = false;
  bool is_hung = false;
  double disk_changed_at = kLongAgo;  // when it last became full, or ceased to be

  std::optional<Claim> claim;
  std::optional<AttemptId> running;           // as it last reported
  std::set<std::pair<Rank, Index>> reported;  // in that attempt, with Member::joined
  bool idle = false;                          // has reported no solver since it was last claimed
  double in_use_at = 0;                       // its last heartbeat with a rank to hold
  bool leaving = false;
  double leaving_since = 0;
  JobId takeover_in;  // the last job in which it was to give or take a rank
  JobId reserved_for;
  double reserved_until = kLongAgo;
  JobId standby_for;  // the job for which it keeps a solver ready
  double standby_until = kLongAgo;
  std::optional<ProtectTask> fetch_ahead;  // as in Errands
  double fetches_until = kLongAgo;

  double demerits = 0;  // failures laid at its door, fading with age
  double demerit_at = kLongAgo;
  double unfit_until = kLongAgo;  // to be given fragments, where others will do as well
  std::set<NodeName> unreached;   // holders on which it has failed to store a copy
  double unreached_until = kLongAgo;
  std::string note;  // the last thing that went wrong with it

  std::vector<float> times;       // as Load has them, since it joined its attempt
  std::optional<double> probed;   // its slowness at the fixed task, since it last worked
  double sound_pace = 0;          // as in its Heartbeat
  double timed_until = kLongAgo;  // a large job wants to know how quick it is

  std::vector<DatasetId> inventory;  // sorted
  std::vector<DatasetId> unlisted;   // the part of it that has no manifest
  double checked_at = kLongAgo;      // for copies missing from it
  std::map<Index, Repair> repairs;
  std::set<DatasetId> to_list;            // whose files the leader wants to know
  std::map<NodeName, double> unanswered;  // runners that heard nothing of its copies; until when
  double silent_until = kLongAgo;         // so many have not that the fault is its own
  std::vector<Index> settled_losses;      // of those in its last heartbeat
  std::vector<std::pair<ShardId, CopyKind>> leftovers;  // that could go, as of the last round
  std::optional<DatasetId> last_damaged;
  std::set<DatasetId> excused;  // it lacked them under the records whose loss has been accepted
  double swept_at = kLongAgo;   // when damage last put all its copies in doubt

  const WorkerInfo& info() const { return record.info; }
  const NodeName& name() const { return record.info.name; }
  Arithmetic arithmetic() const { return {record.info.build, record.info.fingerprint}; }
  bool has(const Arithmetic& kind) const {
    return record.info.build == kind.build && record.info.fingerprint == kind.fingerprint;
  }
  // Its failure domain, over which copies are spread; see machines/domains.hpp.
  const std::string& rack() const { return domain.empty() ? record.info.rack : domain; }
  StorageNode node() const { return {name(), rack()}; }
  // Workers with one disk() share its room, and each reports the whole.
  std::string disk() const {
    return std::string(host()) + ' ' + record.info.surroundings.file_system;
  }
  std::string_view host() const {
    const std::string& host = record.info.storage.host;
    return host.starts_with("127.") ? "localhost" : std::string_view(host);
  }
  // It could be given an attempt, once it is free.
  bool is_healthy() const { return !record.down && !record.drained; }
  // For its processor or its link.
  bool is_named() const { return !record.slow.empty() && record.slow != "disk"; }
  // Its disk is about to go, so its copies can be read but give no protection.
  bool is_doomed() const { return record.drain_causes.contains(DrainCause::notice); }
  bool up() const { return heard && !record.down; }
};

struct PendingSave {
  double since = 0;
  double placed_at = 0;    // when a shard last had to start again with other holders
  double begun_after = 0;  // a steady date
  std::optional<SaveNotice> notice;
  std::map<Rank, ShardRecord> shards;  // those whose every copy is durable
  std::map<Rank, ShardRecord> records;
  double first_safe_at = std::numeric_limits<double>::infinity();
  double last_safe_at = 0;
  Rank last_safe;
  std::map<Rank, std::map<DatasetKind, std::string>> errors;  // none is empty
  std::set<Rank> own_faults;                                  // whose last error no holder caused
  std::optional<Rank> unwritten;                  // its solver could not write the shard
  std::optional<Rank> miscoded;                   // its shard does not decode, and never will
  std::map<NodeName, std::vector<double>> waits;  // shards' seconds, by the node slowest for each
  std::set<NodeName> dropped;                     // holders that became unusable meanwhile
  std::optional<double> refused_since;            // its shards fit, but no disk takes a copy
  bool shuns_full_disks = false;                  // no disk takes a copy, so it commits without
  std::set<NodeName> superseded;                  // they may have fragments of its earlier tries

  bool is_safe(Rank rank) const {
    return shards.contains(rank) &&
           (!notice || !notice->has_records_of(rank) || records.contains(rank));
  }
};

// What has been heard of a live attempt.
struct LiveAttempt {
  Estimate estimate;
  std::vector<Worker*> members;  // by rank
  double began = 0;
  double advanced_at = 0;
  double told_at = std::numeric_limits<double>::infinity();  // when its sheet first left
  double heeded_at = 0;  // when rank 0 last showed that it hears the leader
  bool all_started = false;
  std::vector<SolverStatus> statuses;  // by rank
  std::optional<double> trouble_since;
  std::map<Rank, QuietPeers> quiet_peers;  // of the ranks that have any

  std::map<Rank, SolverStatus> successors;  // of the planned takeover
  double successor_changed_at = 0;
  Index takeovers_done = 0;                                       // the number of the latest
  std::string called_off = "a takeover was called off too late";  // why the last one was
  bool has_told_pause = false;  // of that takeover, or else of its start
  double launched_at = 0;       // its last rank
  std::optional<double> first_row_at;
  double last_row_at = 0;
  Index uncounted_steps = 0;  // new ones, that Job::last_hour lacks

  Index placed_as_of = -1;  // Cluster::storage_changes and health_changes
  bool patched = false;     // the placements are not those that a fresh choice would give
  std::optional<double> awaits_room_since;  // its placements were first kept for full holders
  std::optional<double> awaits_room_until;  // while they still are: when to look again
  std::map<Step, PendingSave> saves;
  bool hurries_saves = false;  // as in Directive
  // The dates of its last two commits. A save that is first heard of began after the older.
  std::array<double, 2> committed{};
  std::string save_trouble;        // since the last commit
  std::optional<Rank> unwritable;  // has failed a required save, or more than one, since then
  double unwritable_since = 0;
  double unwritable_at = 0;  // when that was last seen

  Index seconds_measured = 0;
  Index seconds_judged = 0;
  std::vector<double> costs;   // by rank, in busy seconds; valid once a second has been measured
  double overhead = 0;         // as Past has it
  double saving_in_sight = 0;  // the share of the step that the best move would save
  std::map<Rank, double> jammed_since;    // links that hold their messages up
  std::map<NodeName, double> slow_disks;  // by how many times

  double seconds_without_a_row(double now) const { return first_row_at ? now - last_row_at : 0; }
};

// A crew that is yet to be claimed.
struct CrewPlan {
  Layout layout;
  std::vector<NodeName> members;  // by rank
  bool is_for_speed = true;
};

using BytesByDisk = std::unordered_map<std::string, double>;

// What a job takes on the workers' disks, as last counted.
struct KeptBytes {
  std::vector<DatasetId> counted;  // its snapshots and records, sorted
  BytesByDisk by_disk;             // of those
  double save_bytes = 0;           // of one copy of a save
  // For each byte of a new dataset. It is counted when first needed after the placements change.
  mutable std::optional<BytesByDisk> spread;
  double recounted_at = kLongAgo;  // when `by_disk` was last counted from nothing
  bool has_moved = false;          // a counted dataset has been repaired since then
  double looked_at = kLongAgo;
  std::optional<std::string> complaint;
};

// Until when a SharedTransfer's datasets are kept, and each client is taken to be at work on it.
struct TransferLease {
  double until = 0;
  std::map<std::string, double> clients;  // by hold
  std::map<Index, Index> tries;           // by part, since it was last done
  std::map<std::string, double> at_work;  // by hold, also for earlier transfers of this name
};

// What was last found of a job's datasets that are lost, and have a fallback or a kept copy. All
// empty if none is.
struct Loss {
  std::optional<double> since;
  std::optional<double> of_last_save_since;  // only while no attempt is stepping on from that
  bool can_be_rebuilt = false;               // some of it, by the workers that are healthy
  bool is_worth_waiting_for = false;         // its rebuild is under way, or is about to be
  std::string warning;
};

struct Job {
  JobId id;
  JobRecord next;
  std::optional<JobRecord> durable;
  std::vector<DatasetId> new_datasets;  // to commit together with `next`
  bool deleted = false;
  bool has_lost_attempt = false;  // the record of it, when this leader began
  Log log;
  std::optional<LiveAttempt> run;     // while next.progress.life.is_live()
  std::vector<Placement> placements;  // of each rank's new shards
  Index placement_changes = 0;

  std::vector<Event> events;
  double events_due = std::numeric_limits<double>::infinity();  // to be stored

  double stopped_at = kLongAgo;
  double last_row_at = kLongAgo;  // of the last row before `stopped_at`
  double retry_at = kLongAgo;
  Index regrouping = 0;  // members that must still fall idle before it is worth trying to restart
  Index setbacks = 0;    // failed attempts since the last save
  Index fruitless = 0;   // and since the last new row, lost machines aside
  Index crashes = 0;     // how many of those were crashes of a solver
  // In how many of its setbacks each machine may have been the one at fault.
  std::map<NodeName, Index> suspicions;
  double seconds_per_step = 0;
  Pace pace;
  LastHour last_hour;
  std::optional<double> held_up_since;  // its saves have failed, or been too weak to commit
  std::optional<double> cramped_since;  // it has had a fallback, and no room for a further save
  Loss loss;
  Keeping keeping;
  std::set<NodeName> damaged_on;
  KeptBytes kept;
  Step joins_as_of;                   // the save after which it last looked for records to join
  double splitting_until = kLongAgo;  // its records are being looked for in joined ones
  std::map<std::string, TransferLease> leases;  // of next.progress.transfers, by name

  std::map<Index, std::optional<Layout>> layouts;  // the planner's, by worker count
  std::optional<CrewPlan> move;                    // for the next attempt
  std::optional<double> unpaid_since;              // the pause for such a move, once it is made
  std::pair<NodeName, double> left_for_its_link;   // the last such machine, and when
  double trusts_links_at = kLongAgo;               // long after that proved to be no cure
  Index place = 0;                                 // in the queue, from 1
  Index capacity = 0;         // the workers that it would get on an otherwise empty cluster
  Index capacity_as_of = -1;  // Cluster::health_changes
  double capacity_at = 0;
  double fitted_at = kLongAgo;   // when the queue last looked for its workers, in its present phase
  std::vector<NodeName> spares;  // the idle workers that the queue last held for it

  const JobSpec& spec() const { return *next.spec; }
  bool is_rebuild() const { return spec().rebuild.has_value(); }
  // The only layout and build that will do, or null if it may have others.
  const Author* fixed_author() const { return is_rebuild() ? &spec().rebuild->author : nullptr; }
  // By which users know it. For a rebuild, that of the job that it serves.
  const JobId& shown_id() const { return is_rebuild() ? spec().rebuild->job : id; }
  Progress& progress() { return next.progress; }
  const Progress& progress() const { return next.progress; }
  const Life& life() const { return next.progress.life; }
  const std::vector<Member>& members() const { return next.attempt->members; }
  // No attempt runs, and none has a claim on any worker.
  bool has_let_go() const {
    return !next.progress.life.is_live() && durable && !durable->progress.life.is_live() &&
           durable->progress.attempt == next.progress.attempt;
  }
  bool waiting() const { return next.progress.life.is_active() && has_let_go(); }
};

// What the leader remembers of one shard's repairs.
struct ShardCare {
  Placement planned;              // by the one in flight, with the copies that it does not call on
  std::set<NodeName> questioned;  // restarted or found damaged since that began
  std::set<NodeName> avoided;     // have spoilt one, so others are tried first
  Index setbacks = 0;
  double retry_at = 0;
  double began = 0;  // the one in flight
};

// The files that workers have listed of a dataset.
struct Strays {
  std::set<NodeName> listed_by;
  std::map<Rank, std::set<std::pair<NodeName, CopyKind>>> copies;
  double asked_at = kLongAgo;
  double stale_at = std::numeric_limits<double>::infinity();
};

// How far a dataset's leftovers have been dealt with. Any change begins that anew.
struct Clearing {
  Index as_of = 0;                       // Cluster::health_changes
  std::optional<Protection> protection;  // then
  std::map<Rank, bool> is_sound;         // of shards with leftovers: each named copy, by a check
  double check_at = 0;
  bool is_done = false;  // there are none, or they must stay
};

struct Dataset {
  DatasetRecord next;
  std::shared_ptr<const DatasetRecord> durable;
  bool deleted = false;
  std::map<std::string, double> holds;  // until when
  double changed_at = kLongAgo;

  ShardIndex nodes;      // of the durable manifest
  std::set<Rank> moved;  // the shards that `next` may place otherwise than the durable manifest
  // What each shard of the durable manifest survives while all its copies count. Nothing for one
  // that lacks a listed worker in some place. It is empty until the repairer needs it.
  std::vector<std::optional<Protection>> protection_if_whole;
  std::optional<Protection> protection;
  std::map<Rank, std::pair<NodeName, Index>> repairs;  // the worker and the repair's id
  bool mended = false;  // `next` has repairs that are waiting to be written together
  double inspect_at = 0;
  double inspected_at = kLongAgo;
  Index inspected = 0;  // the rank to go on from, if the last inspection was cut short
  std::map<Rank, ShardCare> care;
  Strays strays;
  std::set<NodeName> unknown_holders;  // they came with files of it that it does not name
  std::optional<Clearing> clearing;
  double written_at = kLongAgo;  // if in this leader's time
  std::set<Rank> to_scrub;
  std::set<NodeName> lacks_room_on;  // so it cannot be given the code that its goal takes
  // The workers that are to delete it for room. That lapses, and its repairs go on, once
  // Cluster::health_changes is no longer `set_aside_as_of`.
  std::set<NodeName> set_aside_on;
  Index set_aside_as_of = -1;

  const DatasetId& id() const { return next.manifest.id; }
};

// A start field, or a dataset of a pack, whose slabs are arriving. Each joins its Dataset at once.
// This lasts only as long as this leader.
struct Upload {
  std::string user;
  Manifest plan;  // without checksums or placements
  double touched_at = 0;
  bool has_unrecorded = false;              // slabs that are only in its dataset's `next`
  double record_due = 0;                    // until then they wait for others
  std::map<Rank, std::uint64_t> checksums;  // of slabs that may have reached a disk
  bool is_leaders_own = false;  // it fetches what a job has lost, and no client has a part in it
};

// Records whose shards workers are writing from other datasets. This lasts only as long as this
// leader.
struct Rewrite {
  DatasetRecord record;  // with the shards that have been made, until it is a Dataset
  double began = 0;      // a steady date
  // These three go by the numbers of the shards.
  std::deque<Index> to_begin;
  std::map<Index, std::pair<NodeName, Index>> tasks;  // the worker, and the id among its repairs
  std::map<Index, Index> tries;

  const DatasetId& id() const { return record.manifest.id; }
};

// Some of a job's records that are being joined.
struct Join : Rewrite {
  JoinPlan plan;
};

// A part that is being written again from a joined dataset.
struct Split {
  double since = 0;                // when this leader first missed the part
  std::optional<Rewrite> rewrite;  // nothing between tries
  DatasetId joined;                // that the present try reads
  Index tries = 0;                 // that have ended
  double retry_at = 0;
};

// An order to one worker to store or to read the manifest of a joined dataset.
struct ManifestCall {
  std::optional<Index> task;  // its id among the worker's repairs, until it has answered
  double made = 0;            // a steady date
  bool is_stored = false;
  bool has_failed = false;
};

enum class Singleton { ledger, roster };
using RecordId = std::variant<Singleton, JobId, DatasetId>;

// Job ids are decimal numbers.
struct NumericOrder {
  bool operator()(const JobId& a, const JobId& b) const {
    return a.size() != b.size() ? a.size() < b.size() : a < b;
  }
};

// All that Cluster::storage was last chosen from.
struct StorageBasis {
  enum class Standing : char { away, fit, unfit, stopping, full };

  std::vector<Standing> standings;  // of the workers, in the order of their names
  Index health_changes = -1;
  bool disks_are_changing = false;
  bool operator==(const StorageBasis&) const = default;
};

// What the workers' failure domains stand for.
struct Domains {
  bool are_racks = true;         // or else some are machines within one rack
  bool share_a_machine = false;  // all workers do
  Index most_on_a_machine = 1;   // of workers
};

struct Cluster {
  Index term = 0;
  Index author = 0;  // as in Mark; unlike `term`, it is not used again after a restore
  Index era = 0;     // as in Mark
  MachineFigures machine;
  double now = 0;        // seconds for which this leader has been awake; fewer if it is overrun
  double date = 0;       // seconds since 1970, by this leader's clock
  double clock_lag = 0;  // behind the latest steady date that an earlier leader stored

  NameTable<Worker> workers;
  Domains domains;
  std::map<JobId, Job, NumericOrder> jobs;
  std::map<std::pair<std::string, std::string>, JobId> submissions;  // by user and request id
  std::map<DatasetId, Dataset> datasets;
  // Those whose manifests are lost, and whether a user has given them up. Their data is kept.
  std::map<DatasetId, bool> lost_datasets;
  std::set<DatasetId> loose;          // datasets that may no longer be needed
  std::vector<DatasetId> unmeasured;  // just written, so that their protection is not yet known
  std::map<JobId, Upload> uploads;
  std::map<JobId, Join> joins;
  std::map<DatasetId, Split> splits;  // by the part
  std::map<std::pair<DatasetId, NodeName>, ManifestCall> manifest_calls;
  std::map<DatasetId, Step> first_parts;  // of joined datasets whose manifests workers have read
  std::map<JobId, RunningCopy> copying;
  std::map<DatasetId, RunningFetch> fetching;  // by the id that a job of this cluster knows
  Ledger ledger;
  bool usage_unwritten = false;
  std::map<std::string, Usage> durable_usage;
  Index durable_next_job = 1;
  Index requests = 0;  // taken in this term
  Index serial = 0;    // for the ids of uploads, holds and repairs

  std::vector<StorageNode> storage;  // where new copies may go
  StorageBasis storage_basis;
  Index storage_changes = 0;
  bool has_new_failed_links = false;  // that `storage_changes` has yet to count
  Index health_changes = 0;
  double arrived_at = kLongAgo;  // when a worker last joined or returned, unless it keeps failing
  double floors_counted_at = kLongAgo;
  double room_wanted_until = kLongAgo;  // a job waits for disk that spare copies take
  double usual_pace = 0;                // the median of the workers' sound paces
  Index probes_until_recount = 0;
  bool reschedule = true;
  std::optional<std::string> lack_of_room_for_records;  // why no job may step, if none may
  double winds_down_until = kLongAgo;                   // jobs stop at a save, and none starts
  double roster_due = std::numeric_limits<double>::infinity();
  std::vector<std::string> notes;              // for the log
  std::vector<std::string> broken_invariants;  // since the last output

  // Records that differ from their durable copies, in the order of their first change.
  std::deque<std::pair<RecordId, Index>> touched;
  std::set<RecordId> is_touched;
  Index touches = 0;
  std::unordered_set<NodeName> to_order;

  Turn turn() const { return {term, requests}; }
  // No leader of any cluster gives it out again.
  std::string unique_name() { return fmt::format("{:x}-{}", author, ++serial); }
  // Unlike `date` it never falls, whatever is done to the coordinators' clocks.
  double steady_date() const { return date + clock_lag; }

  // For changes that are frequent on a large cluster, and of little harm if they are lost.
  void touch_roster_within(double seconds) { roster_due = std::min(roster_due, now + seconds); }
  void touch(const RecordId& id) {
    if (is_touched.insert(id).second) touched.emplace_back(id, ++touches);
  }
};

// Null if there is none.
template <class Map, class Key>
auto* find(Map& map, const Key& key) {
  const auto found = map.find(key);
  if constexpr (std::is_pointer_v<decltype(found)>)
    return found;
  else
    return found == map.end() ? nullptr : &found->second;
}

// A job that users can see, or null. A rebuild is none.
template <class SomeCluster>
auto* find_shown(SomeCluster& cluster, const JobId& id) {
  auto* const job = find(cluster.jobs, id);
  return job != nullptr && job->durable && !job->is_rebuild() ? job : nullptr;
}

// All but the rebuilds, by id.
template <class SomeCluster>
auto users_jobs(SomeCluster& cluster) {
  std::vector<decltype(find(cluster.jobs, JobId()))> jobs;
  for (auto& [id, job] : cluster.jobs)
    if (!job.is_rebuild()) jobs.push_back(&job);
  return jobs;
}

}  // namespace millrace::leader
