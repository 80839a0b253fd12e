// A value that a case gives as a number, or as a function of time or of height.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/json_fwd.hpp"

namespace millrace::inline cases {

// The step that a stage belongs to. It has no length if an instant is meant.
struct StepSpan {
  double from = 0;
  double dt = 0;
};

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

  // What a stage takes at a time within its step, so that the step delivers the exact integral. If
  // the step has no corner, both are `at(time)`.
  //
  // This lies on one straight line, which any scheme of second order integrates exactly, and within
  // the range of the step's true values.
  double in_step(double time, StepSpan step) const;
  // This keeps the true values at the step's ends, as a value on a wall must. The times between
  // them, which have `inner_share` of the scheme's weight, make up the integral.
  double between_ends(double time, StepSpan step, double inner_share) const;

  // The greatest of `factor` times a value.
  double greatest(double factor = 1) const;
  double least() const { return -greatest(-1); }
  bool varies() const { return points_.size() > 1; }
  const std::vector<Point>& points() const { return points_; }
  bool operator==(const Polyline&) const = default;

 private:
  std::span<const Point> corners_within(double from, double to) const;

  std::vector<Point> points_;
};

// A constant is a plain number.
MILLRACE_HAS_JSON(Polyline);

}  // namespace millrace::inline cases
