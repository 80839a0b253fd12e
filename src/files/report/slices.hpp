// Pictures of a saved flow, as figures for drawPlots.
#pragma once

#include "files/export/export.hpp"

namespace millrace::inline files {

// The lowest y of the ground or the wall at the centres of those cells.
double ground_under(const Case& settings, Range z, Range x);

// u along the channel, from wall to wall.
Json side_view(const StoredDataset& save, const Case& settings);
// u in the plane j, parallel to the walls.
Json top_view(const StoredDataset& save, Index j, const Case& settings);

}  // namespace millrace::inline files
