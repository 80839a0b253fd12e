// A place in an S3 bucket.
#pragma once

#include "places/place.hpp"

namespace millrace::inline places {

std::unique_ptr<Place> open_s3_place(const PlaceAccess& access, const PlaceOptions& options);

// Of each part of a file of that size. S3 takes 10,000 parts at most, and 5 GB in one request.
Index s3_part_bytes(Index file_bytes);

}  // namespace millrace::inline places
