// Times a fixed task on an idle machine, so that the leader knows its speed before a job needs it.
#pragma once

#include <future>
#include <optional>

namespace millrace::inline worker {

class SpeedProbe {
 public:
  // In rounds of the task a second.
  struct Paces {
    double sound = 0;  // by the processor's time, which other work on the machine hardly moves
    double actual = 0;
  };

  // Times the task in the background, every few seconds at most.
  void start_if_due();
  // The actual pace, once for each timing.
  std::optional<double> take_pace();
  // Of the last that was taken, or 0.
  double sound_pace() const { return last_.sound; }

 private:
  Paces last_;
  double due_ = 0;
  std::future<Paces> timing_;
};

}  // namespace millrace::inline worker
