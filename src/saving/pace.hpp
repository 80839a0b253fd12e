// Spreading a shard's fragments over several steps. Sent at full speed they would fill the link's
// queues, where every exchange of a step would wait behind them, and take the solver's core.
#pragma once

#include "base/numbers.hpp"

namespace millrace::inline saving::storage {

// One task's timetable. It has no clock of its own.
class Pace {
 public:
  // `moved_bytes` would cross the link if no copy were there yet. The timetable starts `now`.
  Pace(Index shard_bytes, Index moved_bytes, double now);

  // The seconds to wait after moving `bytes`.
  double pause_after(Index bytes, double step_seconds, double now, double stretch = 1);

 private:
  double shard_bytes_;
  double moved_bytes_;
  double due_;       // by the timetable
  double earliest_;  // while catching up with it
};

}  // namespace millrace::inline saving::storage
