// Only the walls hold a free bulk velocity, or a scalar's mean over the volume. Those therefore
// wander for longer than a batch lasts, and their batches agree too well. What pushes them forgets
// quickly, and gives their true errors. Those are floors for the errors of all that follows them.
#pragma once

#include "analysis/statistics/estimator.hpp"
#include "analysis/statistics/own_heights.hpp"

namespace millrace::inline analysis {

class Wandering {
 public:
  Wandering() = default;
  // For a sheared flow that has batches. `totals` are those of the estimator's pieces, which cover
  // `span` and last for `duration`.
  Wandering(const Case& settings, const Estimator& estimator, std::span<const WindowTotals> totals,
            const Window& span, double duration);

  // Of the bulk's speed past the walls, and relative to it. It is 0 if the flow rate is imposed.
  double speed_error() const { return speed_error_; }
  // Whether the fluid as a whole goes past the walls, and is not only sheared between them.
  bool flows_through() const { return flows_through_; }

  // What one error in the bulk's speed, and one in its direction, do to that mean velocity at y.
  std::array<InPlane, 2> shifts_of_velocity(double y, InPlane mean) const;
  // Likewise for a scalar whose mean, about its origin, is that.
  double shift_of_scalar(Index number, double mean) const;
  // The share by which that error changes the scalar's variance.
  double growth_of_variance(Index number) const;

 private:
  struct Scalar {
    double level = 0, error = 0;  // of the mean over the volume
    double spread = 0;            // the rms of its profile about that
    double variance = 0;          // about that profile
    std::vector<double> held;     // the values on the walls that hold one
  };
  struct Means {
    WindowTotals all;
    std::vector<WindowTotals> without_batch;
  };

  void measure_flow(const Case& settings, const Estimator& estimator, const Means& means,
                    double duration, const Window& span);
  void measure_scalar(const Case& settings, const Estimator& estimator, const Means& means,
                      std::size_t number, double duration);

  std::array<InPlane, 2> walls_{};  // their mean velocities
  InPlane direction_{1, 0};
  double speed_ = 0;
  double speed_error_ = 0;
  double veer_error_ = 0;  // in radians
  bool flows_through_ = false;
  std::array<Scalar, kMostScalars> scalars_;
};

}  // namespace millrace::inline analysis
