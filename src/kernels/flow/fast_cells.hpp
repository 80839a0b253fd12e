// Finds the cells whose v is too fast for an explicit step.
#pragma once

#include "kernels/flow/implicit.hpp"

namespace millrace::inline kernels {

// Whether some cell in a row may have a room under 1. Few have.
enum class RowRoom : std::uint8_t { unknown, full, cramped };

// Flags wherever an upper face of the patch, or one just behind it, has |v| above `limit` times the
// room of either of its cells. Returns the rows from the first with a flag to the last.
//
// `known` only saves time. It goes in for the plane `here`, and comes out for the plane above.
template <class Real>
Range flag_fast_cells(const Stencil<Real>& velocity, double limit, const RoomWeights& room,
                      Patch patch, ByRow<RowRoom>& known, ByRow<RowFlags>& flags);

}  // namespace millrace::inline kernels
