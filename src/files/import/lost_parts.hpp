// The parts of a start field's velocity that a job cannot keep, which its user must be told of.
#pragma once

#include "case/case.hpp"
#include "files/import/survey.hpp"

namespace millrace::inline files {

// The values of v on one wall, or on the lid.
struct FlowThroughWall {
  double mean = 0;
  double rms = 0;  // about that
};

// `j` is 0 or the count of cells. Throws the cause if a value is not finite.
FlowThroughWall flow_through_wall(const Grid& grid, ArraySource& velocity, Index j);

// Throws the cause if fluid is blown or sucked through the wall, which noise does not do.
// `speed` is the field's, in the same units.
void require_no_blowing(FlowThroughWall wall, double speed);

// Sentences as in StartReport. `through_walls` is the greater root mean square of v on them. It is
// in the survey's units.
std::vector<std::string> lost_parts(const Survey& survey, double through_walls,
                                    const Case& settings);

}  // namespace millrace::inline files
