// What the rest of the program may ask about a case's walls, without naming their conditions.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

enum WallSide : std::size_t { kLowerWall, kUpperWall };

// Such a wall has no stress, and no condition but its own.
inline bool is_lid(const Case& settings, WallSide side) {
  return side == kUpperWall && settings.walls.open;
}

// The wall's stress along u or w, over that of a wall without slip under the same first cell. It is
// 0 on a lid.
double grip_of(const Case& settings, WallSide side, Index component);

// The mean speed along x at which the fluid slips past the walls, under this stress.
double slip_under(const Case& settings, double stress);
// Under the expected stress, and with the sign of the flow.
double expected_slip(const Case& settings);

// Whether any fluid passes through the wall. Its mean is always 0.
bool blows(const Case& settings, WallSide side);
// Whether that is fed back from the flow, and so is a part of its state.
bool blows_by_feedback(const Case& settings);

// False if the fluid slips along a wall that has a stress, or passes through one.
bool has_plain_walls(const Case& settings);

// The sine that the walls impose on w or on v. A case has one at most.
std::optional<Oscillation> sine_on_walls(const Case& settings);

}  // namespace millrace::inline cases
