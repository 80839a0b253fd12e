#include "base/thread_pool.hpp"

#include <immintrin.h>
#include <sched.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <limits>
#include <string>

namespace millrace {
namespace {

// Loops follow each other within microseconds, so a short spin saves most wake-ups.
void await_change(const std::atomic<int>& value, int old) {
  constexpr int kSpins = 2000;
  for (int spin = 0; spin < kSpins && value.load() == old; ++spin) _mm_pause();
  value.wait(old);
}

// The least processor quota of this process's control group and those above it, as a container or
// a systemd unit sets it. Threads beyond it would only be stopped in the middle of their tasks.
double quota_in_cores() {
  double least = std::numeric_limits<double>::infinity();
  const auto apply = [&](std::istream& quota, std::istream& period) {
    double allowed = 0;
    double length = 0;
    if (quota >> allowed && period >> length && allowed > 0)
      least = std::min(least, allowed / length);
  };
  const std::filesystem::path root = "/sys/fs/cgroup";
  std::ifstream version_1_quota(root / "cpu/cpu.cfs_quota_us");
  std::ifstream version_1_period(root / "cpu/cpu.cfs_period_us");
  apply(version_1_quota, version_1_period);
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::")) continue;
    std::filesystem::path group = root;
    for (const auto& part : std::filesystem::path(line.substr(3))) {
      group /= part.relative_path();
      std::ifstream limit(group / "cpu.max");
      apply(limit, limit);
    }
  }
  return least;
}

}  // namespace

ThreadPool::ThreadPool(int threads) {
  for (int thread = 1; thread < threads; ++thread)
    threads_.emplace_back([this, thread] { serve(thread); });
}

ThreadPool::~ThreadPool() {
  stopping_ = true;
  ++round_;
  round_.notify_all();
  for (auto& thread : threads_) thread.join();
}

void ThreadPool::run(Loop loop) {
  if (threads_.empty() || loop.count <= 1) {
    for (Index task = 0; task < loop.count; ++task) loop.call(loop.closure, task, 0);
    return;
  }
  loop_ = loop;
  next_task_ = 0;
  gate_ &= ~kClosed;
  ++round_;
  round_.notify_all();
  take_tasks(0);
  // Every task is taken, so only the threads that are inside matter. On a busy machine the others
  // may not get a core for milliseconds.
  for (int gate = gate_ |= kClosed; gate != kClosed; gate = gate_.load()) await_change(gate_, gate);
}

void ThreadPool::take_tasks(int thread) {
  for (Index task = next_task_++; task < loop_.count; task = next_task_++)
    loop_.call(loop_.closure, task, thread);
}

void ThreadPool::serve(int thread) {
  for (int seen = 0;;) {
    await_change(round_, seen);
    seen = round_.load();
    if (stopping_) return;
    if ((gate_.load() & kClosed) != 0) continue;
    if ((gate_++ & kClosed) == 0) take_tasks(thread);
    if (--gate_ == kClosed) gate_.notify_one();
  }
}

int available_cores() {
  cpu_set_t allowed;
  const int cores = ::sched_getaffinity(0, sizeof allowed, &allowed) == 0
                        ? CPU_COUNT(&allowed)
                        : static_cast<int>(std::thread::hardware_concurrency());
  return static_cast<int>(std::max(std::min<double>(cores, std::ceil(quota_in_cores())), 1.0));
}

}  // namespace millrace
