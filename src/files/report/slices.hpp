// Pictures of a saved flow, as figures for drawPlots.
#pragma once

#include "files/export/export.hpp"

namespace millrace::inline files {

// u along the channel, from wall to wall.
Json side_view(const StoredDataset& save);
// u in the plane j, parallel to the walls.
Json top_view(const StoredDataset& save, Index j);

}  // namespace millrace::inline files
