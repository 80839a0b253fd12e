// Which part of a run to average, and whether that average has converged.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "analysis/statistics/wandering.hpp"

namespace millrace::inline analysis {

// Error bars come from batches, which are nearly independent once each lasts a few eddy turnovers.
inline constexpr double kTurnoversInABatch = 3;
inline constexpr Index kFewestBatches = 5;
inline constexpr double kFewestTurnovers = kTurnoversInABatch * kFewestBatches;

// The times that a reader asks for. Only windows that have no sample outside them are kept.
struct TimeSpan {
  std::optional<double> from, to;

  bool holds(const Window& window) const {
    return (!from || with_rounding(window.first_time) >= *from) &&
           (!to || window.last_time <= with_rounding(*to));
  }
};

// Why a local average has not converged.
struct Shortfall {
  std::string fault;  // a clause, which is empty if it has
  std::optional<double> time_needed;
};

struct Convergence {
  // Until this, the verdict is only that on the whole planes. There is one for each local average.
  void count_in(std::span<const Shortfall> of_averages);
  Index batches() const { return estimator.batches(); }  // 0 if it is too short for error bars

  Range windows;  // those averaged
  Window total;
  Case held;  // with its timetables cut down to that span
  bool is_sheared = true;
  bool has_free_rolls = false;  // whether it convects, with no shear that would line its rolls up
  std::optional<double> transient_end;  // if windows before this time were left out unasked
  Estimator estimator;                  // its pieces are the windows that have samples
  Wandering wandering;
  // Whether its sources or its walls keep each scalar's mean over the volume going one way.
  std::array<bool, kMostScalars> is_ramped{};

  double friction_velocity = 0;
  std::vector<double> friction_without_batch;  // the same, with each batch left out in turn
  double re_tau = 0;
  double turnovers = 0;  // the span, in units of h / u_tau, or of the plumes' own time
  std::optional<double> re_tau_error;
  // All three are relative: to the friction velocity, to it again, and to the wall stress. In a
  // flow without shear, the first two are of the buoyancy's flux over its difference between the
  // walls and the fluid, which is a Nusselt number.
  std::optional<double> friction_error, drift, stress_balance_error;
  // Relative to the bulk velocity past the walls, if that is free. The verdict then tests it.
  std::optional<double> bulk_error;

  bool converged = false;
  std::optional<double> time_needed;  // simulated time; an estimate
  std::string verdict;                // a sentence or two for users
  std::string remarks;                // its end, which holds whether or not it has converged
};

// The sentences for one that has a fault.
std::string text_of(const Shortfall& shortfall, bool is_estimate = true);

// As users see it, under "statistics".
void to_json(Json& json, const Convergence& value);
// The same, from what a save has stored. If other rules gave that, it only says that it is
// `outdated`.
Json stored_verdict(Json stored);

// Replaces each value by its sum over all who hold heights.
using SumOverHeights = std::function<void(std::span<double>)>;
// The most values that `judge` sums at once.
Index most_values_to_judge(const Grid& grid);

// All who hold any heights call this together.
Convergence judge(const Case& settings, const Windows& windows, const OwnSums& own,
                  const SumOverHeights& sum, const TimeSpan& span = {});

}  // namespace millrace::inline analysis
