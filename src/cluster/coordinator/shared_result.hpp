// A result that threads asking together compute once, and that is never stale.
#pragma once

#include <functional>
#include <future>
#include <mutex>
#include <optional>

namespace millrace::coordinator {

template <class T>
class SharedResult {
 public:
  // Returns, or throws, what a run of `compute` gave that began after this call did. One runs at a
  // time, so however many threads ask, none waits for more than two. Others can still join a run
  // while its `prelude` lasts. Give ordinary failures as values: the thread sanitizer cannot see
  // who else holds a shared exception, and reports a race when it is freed.
  T get(
      const std::function<T()>& compute, const std::function<void()>& prelude = [] {}) {
    std::unique_lock lock(mutex_);
    if (next_) {
      const std::shared_future<T> joined = *next_;
      lock.unlock();
      return joined.get();
    }
    std::packaged_task<T()> task(std::cref(compute));
    const std::shared_future<T> result = next_.emplace(task.get_future());
    lock.unlock();

    const std::lock_guard turn(running_);
    prelude();
    lock.lock();
    next_.reset();
    lock.unlock();
    task();
    return result.get();
  }

 private:
  std::mutex running_;
  std::mutex mutex_;
  std::optional<std::shared_future<T>> next_;  // of the run that has not begun
};

}  // namespace millrace::coordinator
