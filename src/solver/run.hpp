// One rank's way from an attempt's beginning to its last save.
#pragma once

#include "analysis/observers.hpp"
#include "messages/reduction.hpp"
#include "solver/save_schedule.hpp"
#include "solver/step_meter.hpp"
#include "solver/worker_line.hpp"

namespace millrace::inline solver {

class Run {
 public:
  Run(const SolverLaunch& launch, Team& team, WorkerLine& worker);

  // Returns once the last save is written. Throws BlowUp, Unreadable and MeshBroken.
  void to_the_end();

 private:
  // What rank 0 tells every rank by way of the steps' own messages.
  enum class Signal { none, save, stop };

  void step_until_last_save();
  Signal step();
  Signal choose_signal();
  void report_progress();
  void collect_rows();

  void begin();
  void read_beginning(const Manifest& manifest, const std::function<void(ArraySource&)>& use);

  bool at_end() const;
  bool pass_snapshot_times();  // whether the last step reached one
  bool at_periodic_save() const;
  bool agree_to_save(bool required);
  void save(SaveNotice notice);
  void write(DatasetKind kind, std::span<const NamedArray> arrays, bool required);

  bool leads() const { return team_.rank() == Rank(0); }
  SolverStatus& status() { return worker_.pending().status; }

  const SolverLaunch& launch_;
  const Case& settings_;
  Team& team_;
  WorkerLine& worker_;
  Simulation simulation_;
  Observers observers_;
  Reduction verdict_;
  Step first_step_;
  double passed_time_ = -1;  // the snapshots up to here have been taken
  // Both start with the stepping.
  std::optional<SaveSchedule> schedule_;
  std::optional<StepMeter> meter_;
};

}  // namespace millrace::inline solver
