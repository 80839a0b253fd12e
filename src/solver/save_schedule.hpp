// When to ask for a save by the clock. Rank 0 keeps it. It does no I/O, and is told the time.
#pragma once

#include <optional>
#include <vector>

#include "cluster/protocol/attempt.hpp"

namespace millrace::inline solver {

class SaveSchedule {
 public:
  // `points` is the size of a rank's block, from which the first save's cost is guessed. After a
  // rollback the first comes early, so that a job advances even while machines keep failing.
  SaveSchedule(const CheckpointSettings& settings, Index points, bool rolled_back, double now);

  // Call it before each step. True once for each save that falls due, and never while an earlier
  // save is unsettled.
  bool take_request(const Directive& directive, double now);
  // Whether the latest save has been committed or abandoned.
  bool settled(const Directive& directive) const;
  void on_save(Step step, double now);
  // The request came back while a required save was unsettled, so it must be made again.
  void on_put_off() { requested_ = false; }

  // When the latest save began, or else stepping. A successor goes on from its predecessor's.
  double began() const { return began_; }
  void count_from(double began) { began_ = began; }

  // Of the last few saves. The leader passes them on to the job's next attempt.
  const std::vector<SaveTiming>& timings() const { return timings_; }

  // Nothing if saves go by steps alone.
  std::optional<double> interval(const Directive& directive) const;

 private:
  double cost() const;

  CheckpointSettings settings_;
  double guessed_interval_;
  double first_interval_;
  double began_;                   // the latest save, or else stepping
  std::optional<Step> unsettled_;  // the latest save, until it is seen to be settled
  double quiet_since_;
  Index steps_ = 0;        // since the latest save began or settled
  double quiet_step_ = 0;  // the mean before that save
  std::vector<SaveTiming> timings_;
  bool has_timed_a_save_ = false;  // of this attempt
  bool requested_ = false;
};

}  // namespace millrace::inline solver
