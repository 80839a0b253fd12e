// The sum that all the values of one rank's transposing solve should have, wherever they lie.
#pragma once

#include <atomic>

#include "grid/view_sums.hpp"

namespace millrace::inline pressure {

// Each change adds the difference that it makes. So a bit that flips between two changes stays a
// difference between this sum and the values, through any number of later ones. For any threads.
class RunningSum {
 public:
  explicit RunningSum(BitSum<double> first) : sum_(first) {}

  BitSum<double> value() const { return sum_; }

  // Of values that join this rank's, or leave them.
  void add(const View& values) { sum_ += bit_sum(values, values.box.y); }
  void remove(const View& values) { sum_ -= bit_sum(values, values.box.y); }

  // `body` replaces the values `before` by those `after`.
  void change(const View& before, const View& after, const auto& body) {
    remove(before);
    body();
    add(after);
  }
  void change(std::span<const double> values, const auto& body) {
    const BitSum<double> before = bit_sum(values);
    body();
    sum_ += bit_sum(values) - before;
  }

 private:
  std::atomic<BitSum<double>> sum_;
};

}  // namespace millrace::inline pressure
