// Inflow for a turbine code: an exported plane across x, as a TurbSim full field.
#pragma once

#include <optional>

#include "base/file.hpp"
#include "base/numbers.hpp"

namespace millrace::inline files {

struct InflowScales {
  double height = 0;  // in metres, from the lower wall to y = 0
  double hub = 0;     // in metres above the ground's mean height along the plane
  double speed = 0;   // in metres a second: the mean of u at the hub
};

// What was written, in metres, seconds and degrees. Heights count as the hub's does.
struct InflowFigures {
  Index columns = 0, rows = 0, records = 0;
  double width = 0, bottom = 0, top = 0, interval = 0;
  double direction = 0;  // of the mean wind at the hub: from x, anticlockwise as seen from above
  double ground = 0, crest = 0;  // that mean height and the greatest, above the lower wall
  std::string plane;             // its file's name
  bool has_ended_early = false;  // before another plane, so the case has dropped it
};

// From planes/x_NUMBER.h5 in a folder of results; by default, the first that can serve and has not
// ended early. Throws BadInput.
InflowFigures write_turbsim(const Path& results, std::optional<Index> number,
                            const InflowScales& scales, const Path& path);

}  // namespace millrace::inline files
