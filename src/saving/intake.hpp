// The places for copies that a keeper takes from other workers at once.
#pragma once

#include <atomic>

#include "base/clock.hpp"

namespace millrace::inline saving::storage {

// Thread-safe.
class Intake {
 public:
  static constexpr int kPlaces = 96;

  // Holds a place while it lives, if one was free.
  class Claim {
   public:
    explicit Claim(Intake& intake) : intake_(intake), is_granted_(++intake.claims_ <= kPlaces) {
      if (is_granted_)
        intake.note_progress();
      else
        --intake.claims_;
    }
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim() {
      if (is_granted_) --intake_.claims_;
    }

    bool is_granted() const { return is_granted_; }

   private:
    Intake& intake_;
    bool is_granted_;
  };

  void note_progress() { moved_at_ = monotonic_seconds(); }
  double seconds_without_progress() const { return monotonic_seconds() - moved_at_; }

 private:
  std::atomic<int> claims_ = 0;
  std::atomic<double> moved_at_ = 0;
};

}  // namespace millrace::inline saving::storage
