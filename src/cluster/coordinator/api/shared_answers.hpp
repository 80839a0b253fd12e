// Bounds the cost of polling. The status of a job on 4,000 workers takes milliseconds to make, and
// the list of those workers tens of them, on the core that also hears their heartbeats.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>

#include "cluster/coordinator/http/message.hpp"
#include "cluster/coordinator/shared_result.hpp"

namespace millrace::coordinator {

// Thread-safe.
class SharedAnswers {
 public:
  // Callers with the same `key` share one run of `make`, which began after they asked.
  HttpResponse get(const std::string& key, const std::function<HttpResponse()>& make);

 private:
  struct Entry {
    SharedResult<HttpResponse> result;
    std::atomic<double> rest_until = 0;
  };

  std::shared_ptr<Entry> entry_for(const std::string& key);

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Entry>> entries_;
};

}  // namespace millrace::coordinator
