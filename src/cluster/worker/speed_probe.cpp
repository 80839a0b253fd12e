#include "cluster/worker/speed_probe.hpp"

#include <ctime>

#include "base/bytes.hpp"
#include "base/clock.hpp"

namespace millrace::inline worker {
namespace {

constexpr std::size_t kTaskBytes = 256 << 10;
constexpr double kFirstSeconds = 0.005;
// Long enough to span the bursts in which a machine is throttled or frozen.
constexpr double kTimingSeconds = 1.5;
constexpr double kEverySeconds = 3;

double processor_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

double pace_by(double (*clock)(), double seconds) {
  const Bytes data(kTaskBytes, 1);
  const double began = clock();
  double rounds = 0;
  for (volatile std::uint64_t sum = 0; clock() - began < seconds; ++rounds)
    sum = checksum(data, sum);
  return rounds / (clock() - began);
}

}  // namespace

SpeedProbe::SpeedProbe() : sound_pace_(pace_by(processor_seconds, kFirstSeconds)) {}

void SpeedProbe::start_if_due() {
  if (timing_.valid() || monotonic_seconds() < due_) return;
  due_ = monotonic_seconds() + kEverySeconds;
  timing_ = std::async(std::launch::async, pace_by, monotonic_seconds, kTimingSeconds);
}

std::optional<double> SpeedProbe::take_pace() {
  if (!timing_.valid() || timing_.wait_for(Seconds(0)) != std::future_status::ready)
    return std::nullopt;
  return timing_.get();
}

}  // namespace millrace::inline worker
