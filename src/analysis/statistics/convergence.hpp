// Which part of a run to average, and whether that average has converged.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "analysis/statistics/windows.hpp"

namespace millrace::inline analysis {

// The times that a reader asks for. Windows that reach into them are kept.
struct TimeSpan {
  std::optional<double> from, to;
};

struct Convergence {
  // Of the means of u and w at a place in plane j whose mean u is that. The whole flow wanders with
  // a bulk velocity that nothing holds, too slowly for a place's own batches to show.
  InPlane least_errors(const Case& settings, Index j, double u) const;

  Range windows;  // those averaged
  Window total;
  std::optional<double> transient_end;  // if windows before this time were left out unasked
  Index batches = 0;                    // 0 if the average is too short for error bars
  double widening = 1;                  // of every error

  double friction_velocity = 0;
  std::vector<double> friction_without_batch;  // the same, with each batch left out in turn
  double re_tau = 0;
  double turnovers = 0;  // the span, in units of h / u_tau, or of the plumes' own time
  std::optional<double> re_tau_error;
  // All three are relative: to the friction velocity, to it again, and to the wall stress. In a
  // flow without shear, the first two are of the buoyancy's flux over its difference between the
  // walls and the fluid, which is a Nusselt number.
  std::optional<double> friction_error, drift, stress_balance_error;
  // Relative to the bulk velocity past the walls. Only where a fixed gradient sets the friction, so
  // that the verdict tests this in its place.
  std::optional<double> bulk_error;
  // Of the bulk's direction, in radians, and the speed past the walls to which that refers. Both
  // are 0 without error bars, or if rotation holds the direction.
  double veer_error = 0;
  double speed_past_walls = 0;

  bool converged = false;
  std::optional<double> time_needed;  // simulated time; an estimate
  std::string verdict;                // a sentence or two for users
};

// As users see it, under "statistics".
void to_json(Json& json, const Convergence& value);

// Replaces each value by its sum over all who hold heights.
using SumOverHeights = std::function<void(std::span<double>)>;
// The most values that `judge` sums at once.
Index most_values_to_judge(const Grid& grid);

// Gives a statistic's stored sums at the caller's heights.
using OwnSums = std::function<ConstView(Statistic)>;

// All who hold any heights call this together.
Convergence judge(const Case& settings, const Windows& windows, const OwnSums& own,
                  const SumOverHeights& sum, const TimeSpan& span = {});

// The standard error of a mean, from estimates that each leave out one batch. It is widened by
// Student's factor, so that twice the error covers the truth 95% of the time with few batches too.
double jackknife_error(std::span<const double> estimates);

}  // namespace millrace::inline analysis
