// What the grid of a field from elsewhere must be like, for a run to start from it. Each check
// throws BadInput, in words that follow the field's name.
#pragma once

#include <span>

#include "grid/grid.hpp"

namespace millrace::inline grid {

// Positions that differ by less are the same.
inline constexpr double kPositionRounding = 2e-6;

// Checks the box and the faces, and puts the outermost exactly on the walls. The lower half of a
// channel passes only if it `may_be_open`.
void settle_walls(Grid& grid, bool may_be_open);

// Checks that copies of `from` can fill `to`.
void require_fillable(const Grid& from, const Grid& to);

// Whether the boxes cover `whole` exactly once.
bool is_tiling(std::span<const Box> boxes, const Box& whole);

}  // namespace millrace::inline grid
