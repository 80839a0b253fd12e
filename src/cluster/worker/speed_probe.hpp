// Times a fixed task on an idle machine, so that the leader can tell when a slow one has recovered.
#pragma once

#include <future>
#include <optional>

namespace millrace::inline worker {

class SpeedProbe {
 public:
  // Takes a few milliseconds.
  SpeedProbe();

  // Rounds of the task in a second of processor time, which other work on the machine hardly moves.
  double sound_pace() const { return sound_pace_; }

  // Times the task in the background, every few seconds at most.
  void start_if_due();
  // Rounds in a second of the clock, once for each timing.
  std::optional<double> take_pace();

 private:
  double sound_pace_;
  double due_ = 0;
  std::future<double> timing_;
};

}  // namespace millrace::inline worker
