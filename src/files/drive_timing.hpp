// How a whole field says where its periodic drives stand. It does so in a variable for each drive,
// since a field that is cut from a series keeps its own variables but gets the first's attributes.
#pragma once

#include <array>

#include "case/drives.hpp"
#include "case/phases.hpp"
#include "case/walls/wall_facts.hpp"

namespace millrace::inline files {

// The period, the phase at time 0, and where the grid then began.
using Timing = std::array<double, 3>;

struct TimedDrive {
  const char *variable, *attribute, *key;
  std::optional<double> Phases::*phase;
  std::optional<Timing> (*timing_in)(const Case&);  // nothing if the case lacks this drive
};

// These names have a "-", which no scalar's may.
inline constexpr const char* kTimingAxis = "timing-entry";
inline constexpr std::array<TimedDrive, 2> kTimedDrives{
    {{"pulsation-timing", "pulsation_phase", "flow.pulsation", &Phases::pulsation,
      [](const Case& c) -> std::optional<Timing> {
        if (!drives_of(c).pulsation) return std::nullopt;
        return Timing{drives_of(c).pulsation->period, pulsation_phase(c), first_x_at(c, 0)};
      }},
     {"oscillation-timing", "oscillation_phase", "walls.oscillation or transpiration",
      &Phases::oscillation, [](const Case& c) -> std::optional<Timing> {
        if (!sine_on_walls(c)) return std::nullopt;
        return Timing{sine_on_walls(c)->period, oscillation_phase(c), first_x_at(c, 0)};
      }}}};

}  // namespace millrace::inline files
