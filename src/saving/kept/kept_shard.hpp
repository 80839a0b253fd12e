// A shard in a kept copy: a file of its own, which holds its arrays and nothing else.
#pragma once

#include "base/error.hpp"
#include "places/place.hpp"
#include "saving/copy.hpp"

namespace millrace::inline saving {

// The place is there, and does not give a file of a kept copy as it was written.
struct KeptFault : BadInput {
  using BadInput::BadInput;
};

// The file is known to be missing or wrong.
struct KeptDamage : KeptFault {
  using KeptFault::KeptFault;
};

// The file cannot be read, and may be sound. That is no ground to remove anything, or leave it out.
struct KeptReadError : KeptFault {
  using KeptFault::KeptFault;
};

// The folder of a dataset's files, with a final slash.
std::string kept_folder(const DatasetId& dataset);

// It has the shard's checksum, so a name stands for one content, whoever writes it.
std::string kept_name(const Copy& whole);
// An empty file with this after a shard's name says that the shard once read back wrongly.
inline constexpr const char* kDoubtMark = ".doubted";

// A reading of it ends by throwing a KeptFault, unless what it gave is that shard. It never gives
// too much. Valid while `place` is.
Payload kept_payload(const Place& place, const Copy& whole);

}  // namespace millrace::inline saving
