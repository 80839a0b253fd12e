// A value that a case gives as a number, or as a function of time or of height.
#pragma once

#include <array>
#include <vector>

#include "base/json_fwd.hpp"

namespace millrace::inline cases {

// Points joined by straight lines. Before the first and after the last, their values hold.
class Polyline {
 public:
  using Point = std::array<double, 2>;  // a place, and the value there

  // NOLINTNEXTLINE(google-explicit-constructor)
  Polyline(double constant = 0) : points_{{0, constant}} {}
  // There is at least one, and their places rise. If their values are all equal, it is a constant.
  static Polyline through(std::vector<Point> points);

  double at(double place) const;
  // The same from one place to another, and level outside them.
  Polyline within(double from, double to) const;
  // Between two places, of which `to` is the higher.
  double mean(double from, double to) const;
  // The greatest of `factor` times a value.
  double greatest(double factor = 1) const;
  double least() const { return -greatest(-1); }
  bool varies() const { return points_.size() > 1; }
  const std::vector<Point>& points() const { return points_; }
  bool operator==(const Polyline&) const = default;

 private:
  std::vector<Point> points_;
};

// A constant is a plain number.
MILLRACE_HAS_JSON(Polyline);

}  // namespace millrace::inline cases
