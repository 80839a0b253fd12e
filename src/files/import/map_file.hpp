// The maps in a user's HDF5 file.
#pragma once

#include "base/file.hpp"
#include "case/map_keys.hpp"

namespace millrace::inline files {

// As a MapReader. A dataset is by y; by z and x; or by y, z and x.
NamedMaps read_map_file(const Path& path, std::span<const std::string_view> names);

}  // namespace millrace::inline files
