// The maps in a user's HDF5 file.
#pragma once

#include "base/file.hpp"
#include "case/map_keys.hpp"

namespace millrace::inline files {

// As a MapReader. Unless its axes' names say otherwise, a dataset is by y; by z and x; or by y, z
// and x. All that the file states of them must fit the grid, and no map in it may go unused.
NamedMaps read_map_file(const Path& path, std::span<const std::string_view> names,
                        const Grid& grid);

// The file's maps, and its other arrays that are no coordinates, but for those that are `used`.
std::vector<std::string> unused_in_map_file(const Path& path,
                                            std::span<const std::string_view> used);

}  // namespace millrace::inline files
