#include "cluster/worker/disk_probe.hpp"

#include <thread>

#include "base/clock.hpp"
#include "saving/copy_file.hpp"

namespace millrace::inline worker {
namespace {

constexpr double kEverySeconds = 3;
// A sync may have to wait for what else the disk has been given.
constexpr double kHungSeconds = 30;

}  // namespace

void DiskProbe::start_if_due() {
  if (trial_.valid() || monotonic_seconds() < began_ + kEverySeconds) return;
  began_ = monotonic_seconds();
  std::packaged_task<bool()> trial([folder = folder_] { return can_write(folder, 1, "probe"); });
  trial_ = trial.get_future();
  std::thread(std::move(trial)).detach();  // it may never end
}

bool DiskProbe::is_waiting() const {
  return trial_.valid() && trial_.wait_for(Seconds(0)) != std::future_status::ready;
}

bool DiskProbe::is_hung() const {
  return is_waiting() && monotonic_seconds() - began_ > kHungSeconds;
}

bool DiskProbe::take_failure() { return trial_.valid() && !is_waiting() && !trial_.get(); }

}  // namespace millrace::inline worker
