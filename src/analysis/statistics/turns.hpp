// Which steps are sampled, and which samples are costly: one out of each run of them. Evenly spaced
// ones could all fall at the same phases of a periodic flow, and show only those.
#pragma once

#include <array>

#include "analysis/statistics/swing.hpp"

namespace millrace::inline analysis {

// The costly statistics take several times as long as the moments, and samples this close tell
// little that is new.
inline constexpr Index kStepsBetweenCostly = 80;

// The harmonics of the cycle that samples must not follow. The turbulence has the second.
inline constexpr Index kHarmonics = 8;

// Picks from each run so that the picks cover the case's cycle. It is saved.
struct Turns {
  struct Candidate {
    Index place, run;  // among how many
    double time, weight;
    std::optional<double> gap;  // the time until the next place, if they are evenly spaced
  };
  using Lean = std::array<InPlane, kHarmonics>;

  Lean lean{};              // the picks' weighted sums of each harmonic
  bool is_steered = false;  // or else a run's first is picked
  bool is_waiting = false;  // the present run has had no pick yet

  // If so, it counts as picked.
  bool picks(const Case& settings, const Candidate& now);
  // Higher harmonics are weaker, and may lean further.
  void steer_if_leaning_beyond(double limit);
};

// Of the costly sample in that run of samples, if the case has no cycle. It is scattered if waves,
// the drives or a scalar's walls may give the flow a period, and else the first.
Index costly_place(const Case& settings, Index run);

// The samples in one costly turn.
Index costly_period(const Case& settings);

}  // namespace millrace::inline analysis
