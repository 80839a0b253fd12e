// The [[statistics.averages]] of a case. The code calls each a *local average*, since it keeps a
// place along the walls or a phase, where the other statistics are of whole planes.
#pragma once

#include <vector>

#include "case/case.hpp"

namespace millrace::inline cases {

struct AverageSettings {
  bool keeps_x = false;
  bool keeps_z = false;
  Index phases = 1;
  // Valid if there are several phases. The phase is 2 pi t / period - wavenumber x, plus
  // first_phase_of.
  double period = 1;
  double wavenumber = 0;
  Range heights;  // of cells
  bool operator==(const AverageSettings&) const = default;
};

MILLRACE_HAS_JSON(AverageSettings);

struct LocalAverageSettings {
  std::vector<AverageSettings> averages;
  bool operator==(const LocalAverageSettings&) const = default;
};

inline const std::vector<AverageSettings>& local_averages_of(const Case& settings) {
  return settings.own.of<LocalAverageSettings>().averages;
}

// That of the drive with the average's period, or else 0. The walls come before the pulsation.
double first_phase_of(const AverageSettings& average, const Case& settings);

}  // namespace millrace::inline cases
