// Which steps are sampled, and which samples are costly: one out of each run of them. Evenly spaced
// ones could all fall at the same phases of a periodic flow, and show only those.
#pragma once

#include <array>

#include "analysis/statistics/tones.hpp"

namespace millrace::inline analysis {

// The costly statistics take several times as long as the moments, and samples this close tell
// little that is new.
inline constexpr Index kStepsBetweenCostly = 80;

// Picks from each run so that the picks cover the phases of all the case's tones. It is saved.
struct Turns {
  struct Candidate {
    Index place, run;  // among how many
    double time, weight;
    std::optional<double> gap;  // the time until the next place, if they are evenly spaced
  };
  using Lean = std::array<InPlane, std::tuple_size_v<Tones>>;

  Lean lean{};              // the picks' weighted sums of each tone
  bool is_steered = false;  // or else a run's first is picked
  bool is_waiting = false;  // the present run has had no pick yet

  // If so, it counts as picked.
  bool picks(const Tones& tones, const Candidate& now);
  // For picks that usually have that weight, and lie that far apart in time.
  void steer_if_leaning(const Tones& tones, double weight, double spacing);
};

// Whether picks that keep that spacing would come to lean.
bool would_lean(const Tones& tones, double spacing);

// The lean, in picks, that a part of one period leaves at the most.
double lean_of_part_period(double frequency, double spacing);

// A place in that run, in no order that any period could follow.
Index random_place(Index run, Index length);

// Of the costly sample in that run of samples, if it is not steered. It is scattered if waves
// or a timetable may give the flow a period, and else the first.
Index costly_place(const Case& settings, Index run);

// The samples in one costly turn.
Index costly_period(const Case& settings);

}  // namespace millrace::inline analysis
