#include "cluster/coordinator/background.hpp"

#include <spdlog/spdlog.h>

#include <utility>

namespace millrace::coordinator {

Background::Background(std::string purpose, std::function<Seconds()> task)
    : thread_(&Background::run, this, std::move(purpose), std::move(task)) {}

Background::~Background() { join(); }

void Background::join() {
  stop();
  if (thread_.joinable()) thread_.join();
}

void Background::wake() {
  const std::lock_guard lock(mutex_);
  woken_ = true;
  changed_.notify_one();
}

void Background::stop() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  changed_.notify_one();
}

void Background::run(const std::string& purpose, const std::function<Seconds()>& task) {
  std::string last_error;
  for (;;) {
    // Set in both branches: GCC 12 can drop a struct's first value when a call that throws assigns
    // it.
    Seconds rest;
    try {
      rest = task();
      last_error.clear();
    } catch (const std::exception& error) {
      rest = Seconds(0.25);
      if (std::exchange(last_error, error.what()) != error.what())
        spdlog::warn("{}: {}", purpose, error.what());
    }
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, rest, [&] { return woken_ || stopping_; });
    if (stopping_) return;
    woken_ = false;
  }
}

}  // namespace millrace::coordinator
