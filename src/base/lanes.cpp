#include "base/lanes.hpp"

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

namespace millrace::inline base {

void for_each_in_lanes(Index first_task, Index end_task, Index lanes,
                       const std::function<void(Index task)>& body) {
  std::atomic<Index> next = first_task;
  std::once_flag failed;
  std::exception_ptr error;
  const auto work = [&] {
    try {
      for (Index task = next++; task < end_task; task = next++) body(task);
    } catch (...) {
      next = end_task;
      std::call_once(failed, [&] { error = std::current_exception(); });
    }
  };
  std::vector<std::jthread> others;
  for (Index lane = 1; lane < std::min(lanes, end_task - first_task); ++lane)
    others.emplace_back(work);
  work();
  others.clear();
  if (error) std::rethrow_exception(error);
}

}  // namespace millrace::inline base
