// A place in a file system, which is usually a networked one.
#pragma once

#include "base/file.hpp"
#include "places/place.hpp"

namespace millrace::inline places {

std::unique_ptr<Place> open_folder_place(Path folder, const PlaceOptions& options);

}  // namespace millrace::inline places
