// Workers with their disks, and solvers whose field is a hash of all that went into it.
#pragma once

#include <deque>
#include <list>
#include <memory>
#include <random>

#include "leader/store_model.hpp"

namespace millrace::model {

struct Field {
  Step step;
  double time = 0;
  std::uint64_t bits = 1;

  // Other bits change the next row by up to `spread` of itself.
  Row advance(std::uint64_t layout, double spread);
};

// What records hold: the step that they follow, and where the first probe was.
using Recorded = std::pair<Step, double>;
Recorded recorded_in(const Manifest& records);

// What the ranks of one attempt share.
struct Team {
  std::vector<struct Solver*> ranks;  // null until started, and once ended
  std::vector<bool> started;
  std::optional<Assignment> assignment;
  std::uint64_t layout = 0;
  Field field;
  double owed_seconds = 0;
  double blocked_seconds = 0;
  Step last_save;
  double saved_at = 0;  // when that began, or else the attempt
  bool done = false;
  std::vector<struct Solver*> successors;
  Index takeovers = 0;
  std::optional<Takeover> handover;  // that the ranks have stopped for
  double handover_ends = 0;
};

struct Solver {
  struct Machine* machine;
  std::shared_ptr<Team> team;
  AttemptReport report;
  Duty duty;
  double began = 0;
  std::map<DatasetId, double> unprotected;   // when to try each shard
  std::map<DatasetId, ShardRecord> written;  // without their placements
  std::optional<SaveNotice> unwritten;       // a required save, for which every rank waits
  std::set<Step> failed_saves;
  std::map<DatasetId, double> gives_up_at;  // on holders that are silent

  std::vector<LostShard> lost_shards;

  bool serves(const Duty& given) const {
    return given.id == report.id && given.rank == report.rank && given.joined == report.joined;
  }
};

void set_phase(Solver& solver, SolverPhase phase, const std::string& reason = "",
               std::optional<Rank> suspect = {});
void show_first_failure(Solver& solver);

// How a wrong bit comes to light.
enum class Symptom { exact_alarm, inexact_alarm, blow_up, row_is_not_finite };

struct Machine {
  WorkerInfo info;
  std::set<CopyId> disk;
  bool up = true;
  bool has_vanished = false;  // so a call to it is not even refused
  double speed = 1;
  bool has_slow_memory = false;  // so an idle machine's probe does not show its speed
  double sending_seconds = 0;
  bool shares_its_cores = false;  // with other programs, so it seems busy while it waits
  double protect_seconds = 0.3;
  double disk_seconds = 0;  // as reported for each copy that it stores
  // Each fault lasts until its time.
  double frozen_until = 0;
  double mute_until = 0;                 // the leader does not hear it
  double deaf_until = 0;                 // it does not hear the leader
  double isolated_until = 0;             // from other workers
  std::map<NodeName, double> cut_until;  // from each of these
  double full_until = 0;
  double hung_until = 0;                // its disk answers no call on a copy
  std::optional<double> disk_tried_at;  // since it hung
  bool hides_fullness = false;          // it still reports free space, as under a quota
  bool takes_only_records = false;      // since they are small
  bool has_refused = false;             // a copy, since it filled
  Index refused_bytes = 0;              // of a save that did not fit, until it would
  Index foreign_bytes = 0;              // of other programs' files
  Index stored_bytes = 0;               // the part of those that it reports as copies
  Floor floor;
  bool withholds_joins = false;  // it writes their shards, but does not yet report them
  bool crashes_solvers = false;
  bool miscodes = false;  // its next save
  std::set<DatasetId> miscoded;
  bool flips_a_bit = false;      // in its next step, and no check sees that
  std::optional<Symptom> errs;   // likewise, but it shows at once
  bool always_errs = false;      // so `errs` holds for every step
  bool miscomputes = false;      // every step, unseen, and the same way for the same pencil
  std::set<AttemptId> erred_in;  // by `errs`
  double absent_at = -1e9;       // when the leader last could not have counted on its disk

  Mark mark;          // on its disk
  Receipts receipts;  // on its disk
  Index term = 0;
  Index rights_era = 0;
  double rights_until = 0;
  bool leaving = false;
  bool stays_for_saves = false;
  bool is_released = false;
  bool hurries = false;
  std::list<Solver> solvers;
  std::map<Index, std::pair<ProtectTask, std::optional<ProtectResult>>> repairs;
  std::map<Index, double> repairs_give_up_at;  // on holders that have vanished
  std::vector<DatasetId> to_list;
  Index last_deletion = 0;  // these losses count down, so that tests can number their own
  std::vector<LostCopy> losses;
  bool searches = false;  // no leader answers it
  bool has_news = true;
  bool inventory_changed = true;
  double beat_at = 0;
  double inventory_at = 0;
  bool measures_speed = false;
  bool keeps_solver = false;
  bool rehearses = false;
  std::optional<ProtectTask> fetch_ahead;
};

class Machines {
 public:
  explicit Machines(Store& store) : store_(store) {}

  std::map<NodeName, Machine> all;
  double seconds_per_cell = 0.25 / 4096;
  double handover_seconds = 1;
  Index handovers = 0;
  // If set, saves follow the leader's interval, and each stops the steps for this long.
  std::optional<double> routine_save_seconds;
  std::optional<Step> blow_up_at;
  std::optional<Step> solvers_blow_up_at;  // and say so, instead of giving a row that is not finite
  std::function<std::optional<Alarm>(Step)> flows_alarm;  // which any machine would raise
  std::optional<Step> converges_at;                       // for a case that asks for that
  bool saves_each_snapshot = false;  // and not only those that fall on some other save
  // Shards have their true sizes, and disks count and refuse them. Otherwise they take no room.
  bool counts_bytes = false;
  Index refused_saves = 0;    // copies, for lack of such room
  bool joins_records = true;  // or else they are as 0.3.0 wrote them, with a shard on every rank
  bool rounds_times = true;   // as 0.2.0 did not
  double spread = 1e-12;  // of rows between layouts: round-off, or more once the flow has drifted

  Machine& add(const std::string& rack = "");
  void stop(Machine& machine);
  void vanish(Machine& machine);  // for good
  void start(Machine& machine);
  void wipe(Machine& machine);
  // Its worker goes on, but can neither read nor write.
  static void kill_disk(Machine& machine);
  static void cut(Machine& one, Machine& other, double until);

  void advance(double now, double seconds);
  std::optional<Heartbeat> heartbeat(Machine& machine);
  void obey(Machine& machine, const Orders& orders);

  // By the disks' true contents, whether or not their machines are up, unless `within_reach`.
  bool exists(const Manifest& manifest, bool within_reach = false) const;
  bool exists_on(const Manifest& manifest, const std::function<bool(const Machine&)>& counts) const;
  bool is_whole(const Manifest& manifest) const;
  ProtectResult protect(Machine& owner, const ProtectTask& task);
  Index used_on(const Machine& machine) const;  // by its copies
  bool is_cut(const Machine& from, const Machine& to) const;

 private:
  bool reaches(const Machine& from, const Machine& to) const;
  bool read(const Machine& reader, const DatasetId& id, const ShardRecord& shard,
            const Directory& directory, std::vector<Damage>& damage) const;
  void launch(Machine& machine, const Duty& duty);
  void end_solvers(Machine& machine, std::span<const Duty> kept = {});
  void direct(Solver& solver, const Duty& duty) const;
  void tend(Machine& machine);
  void tend(Solver& solver);
  bool waits_for_silence(Solver& solver, const DatasetId& id) const;
  bool is_ready(Team& team, double seconds);
  void step(Team& team);
  bool is_routine_save_due(Team& team) const;
  bool stops_for_wrong_numbers(Team& team, Row& row);
  bool has_converged(const Team& team) const;
  bool is_at_end(const Team& team) const;
  void save(Team& team, bool last);
  void join(Machine& machine, const Duty& duty);
  Solver* successor_for(const Team& team, const Takeover& takeover, Rank rank) const;
  void begin_handover(Team& team, const Takeover& takeover) const;
  bool hand_over(Team& team, double seconds);
  Index unheld_on(const Machine& machine) const;
  Index room_for_saves(const Machine& machine) const;
  void refuse_save(Machine& machine, Index bytes);
  void fill_floor(Machine& machine, Index freed = 0) const;
  bool take_room(Machine& machine, const CopyId& copy, Index shard_bytes, WriteClass purpose);
  bool can_write(Solver& solver, const SaveNotice& notice);
  void write_shard(Solver& solver, SaveNotice notice);

  Store& store_;
  double now_ = 0;
  Index boots_ = 0;
  std::map<DatasetId, Bytes> manifests_;  // a disk has one as a copy of rank -1
  std::map<CopyId, Index> file_bytes_;
  std::set<Step> blown_up_by_errors_;
  std::map<AttemptId, std::shared_ptr<Team>> teams_;
};

// Builds whose names differ only after a comma give the same bits.
std::uint64_t hash_of(const Layout& layout, const std::string& build);

}  // namespace millrace::model
