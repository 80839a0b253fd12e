// A job's goal and phase. A Life is a value, and these methods are the only ways to another.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/json_fwd.hpp"

namespace millrace::leader {

// In bytes.
inline constexpr std::size_t kLongestReason = 1000;

// What its user last asked for. Only a user's request changes it.
enum class Goal { run, pause, cancel };

enum class Phase {
  queued,      // it waits for its turn
  live,        // its latest attempt may log rows and commit saves
  restarting,  // it is between attempts, and keeps its workers
  displaced,   // it has lost its workers, but not its turn
  halted,      // it does nothing until its user acts
  finished,
  failed,
  blown_up,  // it has failed for good
};

// Why a live attempt has been asked to save and stop.
enum class Stop { none, restart, yield };

// How a job that has not halted is faring. It is only for showing.
enum class Trouble { none, interrupted, blocked };

// What users see. No decision reads it.
enum class JobState { queued, running, recovering, paused, finished, failed, cancelled };

class Life {
 public:
  bool is(Phase phase) const { return phase_ == phase; }
  bool is_live() const { return is(Phase::live); }
  // It has its workers, or is about to have them again.
  bool has_workers() const { return is_live() || is(Phase::restarting); }
  // It is to run whenever it can.
  bool is_active() const { return goal_ == Goal::run && phase_ < Phase::halted; }
  // Its user has paused it, but it has yet to save the steps that were shown.
  bool is_pausing() const { return goal_ == Goal::pause && has_workers(); }
  bool is_cancelled() const { return goal_ == Goal::cancel; }
  // It never changes again.
  bool is_final() const { return (is_cancelled() && ended_) || is(Phase::blown_up); }
  // Stop::none unless it is live.
  Stop stop() const { return stop_; }
  // The date, while it is finished, failed or cancelled.
  const std::optional<double>& ended() const { return ended_; }

  JobState shown_state() const;
  const std::string& reason() const { return reason_; }

  [[nodiscard]] Life with_goal(Goal goal) const;
  [[nodiscard]] Life queued(std::string_view reason) const;
  [[nodiscard]] Life started() const;
  [[nodiscard]] Life stopping(Stop stop) const;
  [[nodiscard]] Life stopped() const;
  // For one with no attempt that waits for more than its turn. It gives up any workers.
  [[nodiscard]] Life blocked(std::string_view reason) const;
  // `how` is Phase::halted or a later one.
  [[nodiscard]] Life halted(Phase how, std::string_view reason, double date) const;
  // These three change only what is shown.
  [[nodiscard]] Life stepping() const;
  [[nodiscard]] Life explained(std::string_view reason) const;
  [[nodiscard]] Life explained(Trouble trouble, std::string_view reason) const;

  bool operator==(const Life&) const = default;

  // From a job's record of 0.3.0 or earlier, which has the shown state and four flags.
  static Life of_earlier_release(const Json& progress);
  friend void to_json(Json& json, const Life& life);
  friend void from_json(const Json& json, Life& life);

 private:
  Life in(Phase phase) const;

  Goal goal_ = Goal::run;
  Phase phase_ = Phase::queued;
  Stop stop_ = Stop::none;
  std::optional<double> ended_;
  Trouble trouble_ = Trouble::none;
  std::string reason_ = "waiting to be placed";
};

MILLRACE_HAS_JSON(JobState);

}  // namespace millrace::leader
