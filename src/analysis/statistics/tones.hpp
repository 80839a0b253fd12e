// The frequencies at which a case may make its flow repeat. Samples must follow none of them.
#pragma once

#include <array>

#include "analysis/statistics/swing.hpp"

namespace millrace::inline analysis {

// Of each period. The turbulence has the second.
inline constexpr Index kHarmonics = 8;

struct Tone {
  double frequency = 0;  // in turns for each unit of time; 0 if the case lacks this tone
  double order = 1;      // higher ones are weaker

  Phasor at(double time) const;
};

// The harmonics of both forcing_periods and of the grid's passage through the box, two of its
// passage over a cell, and the beats of the forcing periods. Sums are saved by a tone's place.
inline constexpr Index kBeats = 16;
using Tones = std::array<Tone, 3 * kHarmonics + 2 + kBeats>;

Tones tones_of(const Case& settings);
// Each one's Phasor, or 0 if the case lacks it.
using TonePhases = std::array<Phasor, std::tuple_size_v<Tones>>;
TonePhases phases_at(const Tones& tones, double time);
// The lowest frequency, or 0 if there is none.
double slowest_of(const Tones& tones);

// Whether a timetable could have a period of its own between those times.
bool may_repeat_by_table(const Case& settings, double from, double to);

}  // namespace millrace::inline analysis
