// The maps in a user's HDF5 file.
#pragma once

#include "base/file.hpp"
#include "case/map_keys.hpp"

namespace millrace::inline files {

// What a map's coordinates say of one axis.
struct MapSpan {
  std::string map;  // with its file, for messages
  char axis = 'x';
  Index values = 0;
  double spacing = 0;
};

// As a MapReader. Unless its axes' names say otherwise, a dataset is by y; by z and x; or by y, z
// and x. Adds to `spans` those of the axes along z and x that have coordinates.
NamedMaps read_map_file(const Path& path, std::span<const std::string_view> names,
                        std::vector<MapSpan>& spans);

// Throws BadInput if it covers the box with fewer values than cells, since it would repeat.
void require_true_tile(const MapSpan& span, const Grid& grid);

}  // namespace millrace::inline files
