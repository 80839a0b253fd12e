// The threads of one solver process.
#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "base/numbers.hpp"

namespace millrace::inline base {

class ThreadPool {
 public:
  // `threads` counts the caller, so 1 starts none. It may take fewer under `ulimit -u`.
  explicit ThreadPool(int threads);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool();

  int size() const { return static_cast<int>(threads_.size()) + 1; }

  // Calls body(task, thread) for each task in [0, count) and returns when all are done. `thread`,
  // in [0, size()), selects scratch space; no result may depend on it. Allocates nothing. In `body`
  // subnormal numbers count as zero. Its first exception ends the loop, and reaches the caller.
  //
  // Each thread begins with its own even share of the tasks, and then helps with the others'. So in
  // loops over the same data it mostly keeps to the same memory. No task may wait for another.
  template <class Body>
  void for_each(Index count, const Body& body) {
    run({count, &body, [](const void* closure, Index task, int thread) {
           (*static_cast<const Body*>(closure))(task, thread);
         }});
  }

 private:
  struct Loop {
    Index count;
    const void* closure;
    void (*call)(const void* closure, Index task, int thread);
  };

  // The tasks of one thread's share that nobody has taken.
  struct alignas(64) Share {
    std::atomic<Index> next{0};
    Index end = 0;
  };

  static constexpr int kClosed = 1 << 30;

  void stop();
  void run(Loop loop);
  void take_tasks(int thread);
  void serve(int thread);

  Loop loop_{};
  std::atomic<bool> stopping_{false};
  std::vector<Share> shares_;  // for each thread
  alignas(64) std::atomic<int> round_{0};
  // The number of threads inside the loop, plus kClosed while none may enter.
  alignas(64) std::atomic<int> gate_{kClosed};
  std::vector<std::thread> threads_;
};

}  // namespace millrace::inline base
