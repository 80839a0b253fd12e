// One rank's steps on one mesh: from a beginning to the last save, or to a takeover.
#pragma once

#include "analysis/observers.hpp"
#include "messages/reduction.hpp"
#include "solver/handover.hpp"
#include "solver/save_schedule.hpp"
#include "solver/step_meter.hpp"
#include "solver/worker_line.hpp"

namespace millrace::inline solver {

// What a rank keeps while others are taken over. The worker hears of its shards only afterwards,
// since their fragments would compete with the handover for the network.
struct Interval {
  Takeover takeover;
  DatasetHeader header;
  std::vector<WrittenShard> shards;  // the save's first
  SaveSchedule schedule;
};

class Run {
 public:
  // `takeovers` is the number of the attempt's latest one. It waits for no other rank.
  Run(const SolverLaunch& launch, Index takeovers, Team& team, WorkerLine& worker);

  // A run starts in one of three ways. Each throws Unreadable and MeshBroken.
  void begin();  // as the assignment says
  void resume(Interval& interval);
  // A successor calls these two in turn.
  RankState restore_handed(const SaveNotice& notice, HandedState& handed);
  void succeed(const RankState& state);

  // Returns nothing once the last save is written. Throws BlowUp and MeshBroken.
  std::optional<Takeover> step_on();

  // After `step_on` has returned a takeover: the state to save. No rank needs the mesh afterwards.
  RankState pause();
  Interval set_aside(const Takeover& takeover, const RankState& state);

 private:
  // What rank 0 tells every rank by way of the steps' own messages.
  enum class Signal { none, save, stop, takeover };

  Signal step();
  void finish_first_step();
  Signal choose_signal();
  void report_progress();
  void collect_rows();

  void restore(const DatasetHeader& header, ArraySource& fields, ArraySource& arrays);
  void read_beginning(const Manifest& manifest, const std::function<void(ArraySource&)>& use);
  void start_stepping(std::vector<WrittenShard> shards);
  void make_schedule(bool rolled_back);

  bool at_end() const;
  bool pass_snapshot_times();  // whether the last step reached one
  bool is_on_trial() const;
  bool at_periodic_save() const;
  bool agree_to_save(bool required);
  Takeover agree_on_takeover();
  void save(SaveNotice notice);
  RankState announce_save(SaveNotice notice);
  std::vector<WrittenShard> write(const RankState& state);
  std::optional<WrittenShard> write(DatasetKind kind, std::span<const NamedArray> arrays,
                                    bool required);

  bool leads() const { return team_.rank() == Rank(0); }
  SolverStatus& status() { return worker_.pending().status; }

  const SolverLaunch& launch_;
  const Case& settings_;
  Index takeovers_;
  Team& team_;
  WorkerLine& worker_;
  Simulation simulation_;
  Observers observers_;
  Reduction verdict_;
  Step first_step_;
  double passed_time_ = -1;                // the snapshots up to here have been taken
  std::vector<WrittenShard> held_shards_;  // of a takeover, until a step has been shown
  Takeover signalled_;                     // by this rank, if it leads
  // Both start with the stepping.
  std::optional<SaveSchedule> schedule_;
  std::optional<StepMeter> meter_;
};

}  // namespace millrace::inline solver
