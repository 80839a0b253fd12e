#include "planning/save_spread.hpp"

#include <algorithm>

namespace millrace::inline planning {
namespace {

// Where the network takes the solver's core, a save costs about ten steps of it.
constexpr double kStepsToSpreadOver = 32;
// However slow the steps, a save of 4 million points a machine is planned to commit within 10 s.
// Beyond twice that size, the time grows with the shard.
constexpr double kUsualSeconds = 7.5;
constexpr double kUsualShardBytes = 330e6;
constexpr double kFurtherBytesPerSecond = 20e6;
// Any step can spare this much, so the small shards of an upload need not take that long each.
constexpr double kLeastBytesPerSecond = 20e6;

}  // namespace

double save_spread_seconds(double shard_bytes, double moved_bytes, double step_seconds) {
  const double longest =
      kUsualSeconds + std::max(shard_bytes - kUsualShardBytes, 0.0) / kFurtherBytesPerSecond;
  return std::min({kStepsToSpreadOver * step_seconds, longest, moved_bytes / kLeastBytesPerSecond});
}

}  // namespace millrace::inline planning
