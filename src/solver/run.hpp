// One process's steps in an attempt: from a beginning or a takeover, to the last save or another.
#pragma once

#include "analysis/observers.hpp"
#include "messages/broadcast.hpp"
#include "messages/tcp_mesh.hpp"
#include "solver/answer_check.hpp"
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
  void succeed(PeerLinks& links);  // from its predecessor, once it has caught up with that

  // Returns once the last save is written. Throws BlowUp, WrongBits and MeshBroken.
  void step_on(PeerLinks& links);

 private:
  // What rank 0 tells every rank by way of the steps' own messages.
  enum class Signal { none, save, stop, takeover };
  // Its word on what may happen after a step.
  enum class Verdict { nothing, save, takeover };

  using Poll = std::array<double, 3>;
  struct Shadowing;

  Signal step(Signal sent);
  void finish_first_step();
  Signal choose_signal(bool may_save);
  std::optional<SaveNotice> save_due(Signal signal);  // after a step
  void report_progress();
  void collect_rows();

  void verify_constants() const;
  void verify_everything();
  void verify_on_every_rank();

  void read_beginning(const Manifest& manifest, const std::function<void(ArraySource&)>& use);
  void start_stepping(double unsaved_since);

  bool has_converged() const;
  bool at_end() const;
  bool pass_snapshot_times();  // whether the last step reached one
  bool is_on_trial() const;
  bool at_periodic_save() const;
  bool is_takeover_due(const Directive& directive) const;
  Verdict agree(bool required, bool last);
  double largest(double value);
  void save(SaveNotice notice);
  std::optional<WrittenShard> write(DatasetKind kind, std::span<const NamedArray> arrays,
                                    bool required);

  // In run_takeover.cpp. These may take steps, and `save` is the one that is due after the last.
  void make_takeover(PeerLinks& links, std::optional<SaveNotice>& save);
  void add_shadows(Shadowing& shadowing);
  // Each returns false if the takeover has been called off.
  bool step_in_shadow(Shadowing& shadowing, std::optional<SaveNotice>& save);
  bool change_places(Shadowing& shadowing);
  void go_on_after(const Takeover& takeover, std::optional<SaveNotice>& save);
  double obstacle_to(Shadowing& shadowing);
  bool is_called_off(Shadowing& shadowing, double obstacle);

  bool leads() const { return team_.rank() == Rank(0); }
  SolverStatus& status() { return worker_.pending().status; }

  const SolverLaunch& launch_;
  const Case& settings_;
  Team& team_;
  WorkerLine& worker_;
  AnswerCheck answer_check_{launch_, team_};
  HandoverTags handover_tags_{team_.mesh};
  Simulation simulation_;
  Observers observers_;
  Reduction verdict_;
  Reduction poll_{team_, Reduction::Over::job, Reduction::To::all, 0, std::tuple_size_v<Poll>};
  Broadcast broadcast_{team_};
  std::optional<Step> begun_from_;  // unless it is a successor
  // The last step after which every rank has verified everything. After a save that is not the
  // last, this is known only once the next step is over.
  Step verified_;
  double passed_time_ = -1;   // the output up to here has been made
  double paused_at_ = 0;      // the start of the time that `status().pause` accounts for
  Index takeover_begun_ = 0;  // the latest
  Takeover ordered_;          // as rank 0 last agreed to it
  // Both start with the stepping.
  std::optional<SaveSchedule> schedule_;
  std::optional<StepMeter> meter_;
};

}  // namespace millrace::inline solver
