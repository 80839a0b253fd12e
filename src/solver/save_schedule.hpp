// When a save by the clock is due, and what each save took. Rank 0 keeps it. It does no I/O, and is
// told the time.
#pragma once

#include <optional>

#include "cluster/protocol/attempt.hpp"

namespace millrace::inline solver {

class SaveSchedule {
 public:
  // Without `every_seconds`, it follows the leader's interval. It counts from `began`.
  SaveSchedule(std::optional<double> every_seconds, double began, double now)
      : every_seconds_(every_seconds), began_(began), quiet_since_(now) {}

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
  // Of the latest save that has committed, and had steps before it to compare with.
  const std::optional<SaveTiming>& timing() const { return timing_; }

 private:
  std::optional<double> every_seconds_;
  double began_;
  std::optional<Step> unsettled_;  // the latest save, until it is seen to be settled
  double quiet_since_;
  Index steps_ = 0;        // since the latest save began or settled
  double quiet_step_ = 0;  // the mean before that save
  std::optional<SaveTiming> timing_;
  bool requested_ = false;
};

}  // namespace millrace::inline solver
