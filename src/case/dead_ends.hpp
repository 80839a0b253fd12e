// A *dead end* is a cell with one open face, as where a slope cuts flat cells. Nothing can flow
// through that face, but only the pressure would say so, and the projection takes very many steps
// to find it. Meanwhile the flow leaks through the ground. Making the face solid ends that leak,
// and leaves the flow of a vanishing step as it was (journal/dead-ends.md).
#pragma once

#include <array>
#include <vector>

#include "grid/box.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline cases {

// As in ground.hpp, for the lower faces of each cell of a box, by y, z and x.
using FaceRates = std::array<std::vector<float>, kComponents>;

inline constexpr float kClosedFace = -1;

// Gives that rate to the open face of each dead end, until there are none. The cells stand on the
// lower wall and are open above. They repeat along x and z, or else have no ground at their sides.
void close_dead_ends(const Box& cells, FaceRates& rates);

}  // namespace millrace::inline cases
