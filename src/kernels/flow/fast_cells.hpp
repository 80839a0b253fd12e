// Finds the cells whose v is too fast for an explicit step.
#pragma once

#include <optional>

#include "kernels/flow/implicit.hpp"

namespace millrace::inline kernels {

// Flags wherever an upper face of the patch, or one just behind it, has |v| above `limit` times the
// room of either of its cells. Returns false if there is none.
//
// `least_room` only saves time. It goes in as a lower bound on the rooms of the plane `here`, if
// one is known, and comes out as that for the plane above.
template <class Real>
bool flag_fast_cells(const Stencil<Real>& velocity, double limit, const RoomWeights& room,
                     Patch patch, std::optional<double>& least_room, CellFlags& flags);

}  // namespace millrace::inline kernels
