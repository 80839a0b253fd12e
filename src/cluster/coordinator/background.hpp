// A thread that repeats a task until its owner goes.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "base/clock.hpp"

namespace millrace::coordinator {

// Declare it after every member that the task uses.
class Background {
 public:
  // `task` returns how long to rest before its next run. If it throws, the error is logged under
  // `purpose`, unless it repeats the last one, and the task runs again shortly.
  Background(std::string purpose, std::function<Seconds()> task);
  ~Background();

  // Ends the present rest, or the next one.
  void wake();
  // Lets the present run be the last, without waiting for it.
  void stop();
  // Stops, and waits for it.
  void join();

 private:
  void run(const std::string& purpose, const std::function<Seconds()>& task);

  std::mutex mutex_;
  std::condition_variable changed_;
  bool woken_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace millrace::coordinator
