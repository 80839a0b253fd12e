// Hands work from any thread to the one thread that owns some state.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

#include "base/clock.hpp"

namespace millrace::inline base {

class Inbox {
 public:
  void post(std::function<void()> work) {
    const std::lock_guard lock(mutex_);
    waiting_.push_back(std::move(work));
    posted_.notify_one();
  }

  // Runs all that was posted, in order, after waiting up to `patience` for the first.
  void run(Seconds patience) {
    std::vector<std::function<void()>> taken;
    {
      std::unique_lock lock(mutex_);
      posted_.wait_for(lock, patience, [&] { return !waiting_.empty(); });
      taken.swap(waiting_);
    }
    for (const auto& work : taken) work();
  }

 private:
  std::mutex mutex_;
  std::condition_variable posted_;
  std::vector<std::function<void()>> waiting_;
};

}  // namespace millrace::inline base
