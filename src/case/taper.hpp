// Making the opposite edges of a map of heights meet.
#pragma once

#include "case/case.hpp"
#include "case/cell_map.hpp"

namespace millrace::inline cases {

// Within `reach` cells of an edge, in x and in z, each height is blended with that on the opposite
// edge. The share of that falls along a sine, from a half at the edge to nothing. So no height
// leaves the map's range. `reach` is at most half the map.
CellMap tapered(const CellMap& heights, InPlane reach);

}  // namespace millrace::inline cases
