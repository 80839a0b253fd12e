// Working space for the tasks of a thread pool.
#pragma once

#include <vector>

#include "base/buffer.hpp"
#include "base/thread_pool.hpp"

namespace millrace::inline pressure {

// Runs loops whose tasks each need up to `size` values of their own.
template <class Real>
class ScratchLoopsOf {
 public:
  ScratchLoopsOf(ThreadPool& threads, Index size) : threads_(threads) {
    for (int thread = 0; thread < threads.size(); ++thread) scratch_.emplace_back(size);
  }

  // Calls body(task, scratch) for each task in [0, count).
  template <class Body>
  void for_each(Index count, const Body& body) {
    threads_.for_each(count, [&](Index task, int thread) { body(task, scratch_[thread].data()); });
  }

 private:
  ThreadPool& threads_;
  std::vector<BufferOf<Real>> scratch_;
};
using ScratchLoops = ScratchLoopsOf<double>;

}  // namespace millrace::inline pressure
