// Bounds what the requests in progress hold of something, such as memory, and each user's part.
#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/clock.hpp"
#include "base/numbers.hpp"

namespace millrace::coordinator {

// Beyond a first share, no user holds more than three times what is left for others. Thread-safe.
class Budget {
 public:
  // `what` is in the plural, for a refusal.
  Budget(Index total, std::string what) : total_(total), free_(total), what_(std::move(what)) {}

  // The share is given back when its last copy goes. Throws a 503 that asks the client to try
  // again, unless it can be had within `patience` and before `stop`.
  std::shared_ptr<void> take(const std::string& user, Index amount, const std::stop_token& stop,
                             Seconds patience = Seconds(30));

 private:
  Index total_;
  Index free_;
  std::string what_;
  std::map<std::string, Index> held_;
  std::mutex mutex_;
  std::condition_variable_any freed_;
};

}  // namespace millrace::coordinator
