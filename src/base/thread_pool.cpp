#include "base/thread_pool.hpp"

#include <immintrin.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <chrono>
#include <exception>
#include <utility>

#include "base/error.hpp"

namespace millrace::inline base {
namespace {

// To wake sleeping threads can take longer than a small grid's loop. So a thread stays awake until
// the others have probably finished, though it gives its core to anything else that wants it.
void await_change(const std::atomic<int>& value, int old) {
  constexpr std::chrono::microseconds kAwakeFor{2000};
  constexpr int kSpinsBetweenYields = 200;
  const auto until = std::chrono::steady_clock::now() + kAwakeFor;
  do {
    for (int spin = 0; spin < kSpinsBetweenYields; ++spin) {
      if (value.load() != old) return;
      _mm_pause();
    }
    std::this_thread::yield();
  } while (std::chrono::steady_clock::now() < until);
  value.wait(old);
}

// A decaying flow would fill with subnormal numbers, on which arithmetic is many times slower.
class FlushingToZero {
 public:
  FlushingToZero() { _mm_setcsr(before_ | _MM_FLUSH_ZERO_ON | _MM_DENORMALS_ZERO_ON); }
  FlushingToZero(const FlushingToZero&) = delete;
  FlushingToZero& operator=(const FlushingToZero&) = delete;
  ~FlushingToZero() { _mm_setcsr(before_); }

 private:
  unsigned before_ = _mm_getcsr();
};

// The user's other processes, such as the worker and a coordinator, count against the same limit.
int allowed(int threads) {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NPROC, &limit) != 0 || std::cmp_less_equal(threads, limit.rlim_cur / 4))
    return threads;
  spdlog::warn("a quarter of `ulimit -u` is {} threads, so it uses no more", limit.rlim_cur / 4);
  return static_cast<int>(limit.rlim_cur / 4);
}

}  // namespace

ThreadPool::ThreadPool(int threads) : shares_(std::max(allowed(threads), 1)) {
  try {
    while (size() < std::ssize(shares_))
      threads_.emplace_back([this, thread = size()] { serve(thread); });
  } catch (const std::system_error&) {
    stop();
    fail("the system refused thread {}; raise `ulimit -u` or pids.max, or give fewer --threads",
         size() + 1);
  }
}

ThreadPool::~ThreadPool() { stop(); }

void ThreadPool::stop() {
  stopping_ = true;
  ++round_;
  round_.notify_all();
  for (auto& thread : threads_) thread.join();
}

void ThreadPool::run(Loop loop) {
  const FlushingToZero flushing;
  if (threads_.empty() || loop.count <= 1) {
    for (Index task = 0; task < loop.count; ++task) loop.call(loop.closure, task, 0);
    return;
  }
  // Tasks use the caller's stack, so an exception must wait until all have ended.
  std::atomic<bool> has_failed{false};
  std::exception_ptr failure;
  const auto guarded = [&](Index task, int thread) {
    try {
      if (!has_failed.load(std::memory_order_relaxed)) loop.call(loop.closure, task, thread);
    } catch (...) {
      if (!has_failed.exchange(true)) failure = std::current_exception();
    }
  };
  loop_ = {loop.count, &guarded, [](const void* closure, Index task, int thread) {
             (*static_cast<decltype(guarded)*>(closure))(task, thread);
           }};
  const auto first_of = [&](Index thread) { return ceil_div(thread * loop.count, size()); };
  for (Index thread = 0; Share & share : shares_) {
    share.next.store(first_of(thread), std::memory_order_relaxed);
    share.end = first_of(++thread);
  }
  gate_ &= ~kClosed;
  ++round_;
  round_.notify_all();
  take_tasks(0);
  // Every task is taken, so only the threads that are inside matter. On a busy machine the others
  // may not get a core for milliseconds.
  for (int gate = gate_ |= kClosed; gate != kClosed; gate = gate_.load()) await_change(gate_, gate);
  if (failure) std::rethrow_exception(failure);
}

void ThreadPool::take_tasks(int thread) {
  for (std::size_t turn = 0; turn < shares_.size(); ++turn) {
    Share& share = shares_[(thread + turn) % shares_.size()];
    while (share.next.load(std::memory_order_relaxed) < share.end)
      if (const Index task = share.next++; task < share.end)
        loop_.call(loop_.closure, task, thread);
  }
}

void ThreadPool::serve(int thread) {
  const FlushingToZero flushing;
  for (int seen = 0;;) {
    await_change(round_, seen);
    seen = round_.load();
    if (stopping_) return;
    if ((gate_.load() & kClosed) != 0) continue;
    if ((gate_++ & kClosed) == 0) take_tasks(thread);
    if (--gate_ == kClosed) gate_.notify_one();
  }
}

}  // namespace millrace::inline base
