// Where a step's time goes. For the stepping thread only.
#pragma once

#include <array>
#include <span>
#include <string_view>

#include "base/clock.hpp"

namespace millrace::inline base {

class Profile {
 public:
  struct Total {
    std::string_view phase;
    double seconds = 0;
  };

  // Charges the time until it is destroyed to `phase`, a string literal, less that of the phases
  // opened inside it. Allocates nothing.
  class Phase {
   public:
    Phase(Profile& profile, std::string_view phase)
        : profile_(profile), outer_(profile.switch_to(&profile.total(phase))) {}
    Phase(const Phase&) = delete;
    Phase& operator=(const Phase&) = delete;
    ~Phase() { profile_.switch_to(outer_); }

   private:
    Profile& profile_;
    Total* outer_;
  };

  // In the order first seen.
  std::span<const Total> totals() const { return {totals_.data(), count_}; }

  std::string_view current() const { return current_ != nullptr ? current_->phase : ""; }

  void reset() {
    for (Total& total : totals_) total.seconds = 0;
  }

 private:
  Total& total(std::string_view phase) {
    for (std::size_t i = 0; i < count_; ++i)
      if (totals_[i].phase == phase) return totals_[i];
    Total& added = totals_.at(count_++);
    added.phase = phase;
    return added;
  }

  Total* switch_to(Total* next) {
    const double now = monotonic_seconds();
    Total* previous = current_;
    if (previous != nullptr) previous->seconds += now - since_;
    current_ = next;
    since_ = now;
    return previous;
  }

  std::array<Total, 64> totals_{};
  std::size_t count_ = 0;
  Total* current_ = nullptr;
  double since_ = 0;
};

}  // namespace millrace::inline base
