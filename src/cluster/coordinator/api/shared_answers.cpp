#include "cluster/coordinator/api/shared_answers.hpp"

#include <thread>

#include "base/clock.hpp"

namespace millrace::coordinator {
namespace {

// An answer is made during at most a tenth of the time, unless that would delay it too much.
constexpr double kRestPerWork = 9;
constexpr double kLongestRestSeconds = 0.3;

// Processor time, so that waiting for the leader's lock earns no rest.
double thread_seconds() {
  timespec used{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return static_cast<double>(used.tv_sec) + 1e-9 * static_cast<double>(used.tv_nsec);
}

}  // namespace

std::shared_ptr<SharedAnswers::Entry> SharedAnswers::entry_for(const std::string& key) {
  const std::lock_guard lock(mutex_);
  const double now = monotonic_seconds();
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.use_count() == 1 && entry.second->rest_until < now;
  });
  std::shared_ptr<Entry>& entry = entries_[key];
  if (!entry) entry = std::make_shared<Entry>();
  return entry;
}

HttpResponse SharedAnswers::get(const std::string& key, const std::function<HttpResponse()>& make) {
  const std::shared_ptr<Entry> entry = entry_for(key);
  const auto rest = [&] {
    std::this_thread::sleep_for(Seconds(entry->rest_until - monotonic_seconds()));
  };
  const auto make_and_time = [&] {
    const double before = thread_seconds();
    HttpResponse response;
    try {
      response = make();
    } catch (...) {
      response = error_response();
    }
    const double work = thread_seconds() - before;
    entry->rest_until = monotonic_seconds() + std::min(kRestPerWork * work, kLongestRestSeconds);
    return response;
  };
  return entry->result.get(make_and_time, rest);
}

}  // namespace millrace::coordinator
