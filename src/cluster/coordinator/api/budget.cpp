#include "cluster/coordinator/api/budget.hpp"

#include "base/json.hpp"
#include "cluster/coordinator/http/message.hpp"

namespace millrace::coordinator {

std::shared_ptr<void> Budget::take(const std::string& user, Index amount,
                                   const std::stop_token& stop, Seconds patience) {
  amount = std::min(amount, total_);
  std::unique_lock lock(mutex_);
  Index& held = held_[user];
  const auto fits = [&] {
    return held == 0 ? amount <= free_ : held + amount <= 3 * (free_ - amount);
  };
  if (!freed_.wait_for(lock, stop, patience, fits))
    throw EarlyAnswer(json_response(
        {{"error", fmt::format("too many {} are being sent at once; try again", what_)},
         {"postponed", true}},
        503));
  held += amount;
  free_ -= amount;
  lock.unlock();
  return {&held, [this, amount](Index* own) {
            const std::lock_guard giving_back(mutex_);
            *own -= amount;
            free_ += amount;
            freed_.notify_all();
          }};
}

}  // namespace millrace::coordinator
