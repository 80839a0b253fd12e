// Slows the sending of a save while that holds up the steps too much. A step is as slow as the
// job's slowest machine, so every worker sees the same steps, and all of them brake together.
#pragma once

namespace millrace::inline worker {

// It has no clock of its own.
class SaveBrake {
 public:
  // The mean time of the latest few steps, and whether a save was being sent meanwhile.
  void on_steps(double seconds, bool is_saving);

  // How many times longer than planned the fragments are to take. The next save starts with
  // this one's mean.
  double stretch() const { return stretch_; }

 private:
  double quiet_seconds_ = 0;
  double stretch_ = 1;
  double stretch_sum_ = 0;  // over this save's reports
  int reports_ = 0;
  bool was_saving_ = false;
};

}  // namespace millrace::inline worker
