// One process's steps in an attempt: from a beginning or a takeover, to the last save or another.
#pragma once

#include "analysis/observers.hpp"
#include "messages/reduction.hpp"
#include "messages/tcp_mesh.hpp"
#include "solver/handover.hpp"
#include "solver/save_schedule.hpp"
#include "solver/step_meter.hpp"
#include "solver/worker_line.hpp"

namespace millrace::inline solver {

class Run {
 public:
  // It waits for no other rank.
  Run(const SolverLaunch& launch, Team& team, WorkerLine& worker);

  // A run starts in one of two ways. Each throws Unreadable and MeshBroken.
  void begin(double launched_at);  // as the assignment says
  void succeed(PeerLinks& links);  // from its predecessor, once the job stops for that

  // Returns once the last save is written. Throws BlowUp, WrongBits and MeshBroken.
  void step_on(PeerLinks& links);

 private:
  // What rank 0 tells every rank by way of the steps' own messages.
  enum class Signal { none, save, stop, takeover };
  // Its word on what may happen after a step.
  enum class Verdict { nothing, save, takeover };

  Signal step();
  void finish_first_step();
  Signal choose_signal();
  void report_progress();
  void collect_rows();

  void verify_constants() const;
  void verify_everything();
  void verify_on_every_rank();

  void read_beginning(const Manifest& manifest, const std::function<void(ArraySource&)>& use);
  void start_stepping();
  void make_schedule(double counted_from);

  bool has_converged() const;
  bool at_end() const;
  bool pass_snapshot_times();  // whether the last step reached one
  bool is_on_trial() const;
  bool at_periodic_save() const;
  bool is_takeover_due(const Directive& directive) const;
  Verdict agree(bool required, bool last);
  double largest(double value);
  void make_takeover(PeerLinks& links, std::optional<SaveNotice>& save);
  void save(SaveNotice notice);
  std::optional<WrittenShard> write(DatasetKind kind, std::span<const NamedArray> arrays,
                                    bool required);

  bool leads() const { return team_.rank() == Rank(0); }
  SolverStatus& status() { return worker_.pending().status; }

  const SolverLaunch& launch_;
  const Case& settings_;
  Team& team_;
  WorkerLine& worker_;
  HandoverTags handover_tags_;
  Simulation simulation_;
  Observers observers_;
  Reduction verdict_;
  Step first_step_;
  // The last step after which every rank has verified everything. After a save that is not the
  // last, this is known only once the next step is over.
  Step verified_;
  double passed_time_ = -1;    // the output up to here has been made
  double paused_at_ = 0;       // the start of the time that `status().pause` accounts for
  double takeover_after_ = 0;  // one that a successor was missing from is tried again then
  Takeover ordered_;           // as rank 0 last agreed to it
  // Both start with the stepping.
  std::optional<SaveSchedule> schedule_;
  std::optional<StepMeter> meter_;
};

}  // namespace millrace::inline solver
