// Pictures of a saved flow, as figures for drawPlots.
#pragma once

#include "case/units.hpp"
#include "files/export/export.hpp"

namespace millrace::inline files {

// u along the channel, from wall to wall.
Json side_view(const StoredDataset& save, const Units& units);
// u in the plane j, parallel to the walls.
Json top_view(const StoredDataset& save, Index j, const Units& units);

}  // namespace millrace::inline files
