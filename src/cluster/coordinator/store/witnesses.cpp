#include "cluster/coordinator/store/witnesses.hpp"

#include "base/clock.hpp"

namespace millrace::coordinator {
namespace {

// The first to call may have been down for long, and know nothing. The rest get this long.
constexpr double kPatienceSeconds = 10;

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
  return expected == 0 || 2 * std::ssize(heard_) > expected ||
         (first_heard_ && monotonic_seconds() - *first_heard_ > kPatienceSeconds);
}

}  // namespace millrace::coordinator
