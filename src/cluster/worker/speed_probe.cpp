#include "cluster/worker/speed_probe.hpp"

#include <cmath>
#include <ctime>
#include <functional>
#include <thread>

#include "base/bytes.hpp"
#include "base/clock.hpp"

namespace millrace::inline worker {
namespace {

constexpr std::size_t kTaskBytes = 8 << 20;  // beyond a core's own cache, as a pencil is
// Long enough to span the bursts in which a machine is throttled or frozen.
constexpr double kTimingSeconds = 0.5;
constexpr Seconds kNap{0.001};
constexpr double kEverySeconds = 3;

double processor_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

// For kTimingSeconds.
double rounds_a_second(const std::function<void()>& task) {
  const double began = monotonic_seconds();
  double rounds = 0;
  for (; monotonic_seconds() - began < kTimingSeconds; ++rounds) task();
  return rounds / (monotonic_seconds() - began);
}

// A busy host is slow to wake a virtual machine, which a solver suffers at each message and a task
// that never sleeps does not. See journal/shadowing.md.
SpeedProbe::Paces time_the_task() {
  const Bytes data(kTaskBytes, 1);
  volatile std::uint64_t sum = 0;
  double rounds = 0;
  const double used = processor_seconds();
  const double working = rounds_a_second([&] {
    sum = checksum(data, sum);
    ++rounds;
  });
  const double sound = rounds / (processor_seconds() - used);
  const double waking = rounds_a_second([] { std::this_thread::sleep_for(kNap); }) * kNap.count();
  return {sound, working * std::sqrt(waking)};
}

}  // namespace

void SpeedProbe::start_if_due() {
  if (timing_.valid() || monotonic_seconds() < due_) return;
  due_ = monotonic_seconds() + kEverySeconds;
  timing_ = std::async(std::launch::async, time_the_task);
}

std::optional<double> SpeedProbe::take_pace() {
  if (!timing_.valid() || timing_.wait_for(Seconds(0)) != std::future_status::ready)
    return std::nullopt;
  last_ = timing_.get();
  return last_.actual;
}

}  // namespace millrace::inline worker
