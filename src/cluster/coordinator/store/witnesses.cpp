#include "cluster/coordinator/store/witnesses.hpp"

#include "base/clock.hpp"

namespace millrace::coordinator {
namespace {

// The first to call may have been down for long, and know nothing. The rest get this long.
constexpr double kPatienceSeconds = 10;
// In this time every worker that is up has called, or half of a large cluster's.
constexpr double kCallingSeconds = 1;

}  // namespace

void Witnesses::hear(const std::string& worker, Index age) {
  const std::lock_guard lock(mutex_);
  heard_.insert(worker);
  age_ = std::max(age_, age);
  if (!first_heard_) first_heard_ = monotonic_seconds();
}

Index Witnesses::age() const {
  const std::lock_guard lock(mutex_);
  return age_;
}

bool Witnesses::suffice(Index expected) const {
  const std::lock_guard lock(mutex_);
  if (!first_heard_) return false;
  const double waited = monotonic_seconds() - *first_heard_;
  if (expected == 0) return waited > kCallingSeconds;
  return 2 * std::ssize(heard_) > expected || waited > kPatienceSeconds;
}

}  // namespace millrace::coordinator
