// Moving fields to and from a cluster in slabs, so that none is ever held whole.
#pragma once

#include "client/client.hpp"
#include "results/export.hpp"

namespace millrace {

// Boxes that tile `box` in (y, z, x) order, each of whole lines and at most `most_points`, which
// must hold a line.
std::vector<Box> slabs_of(const Box& box, Index most_points);

// Sends u, v and w, and gives the upload's id.
std::string upload_velocity(Client& client, const Grid& grid, ArraySource& velocity);

StoredDataset open_dataset(Client& client, const DatasetId& id);

}  // namespace millrace
