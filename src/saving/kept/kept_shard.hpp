// A shard in a kept copy: a file of its own, which holds its arrays and nothing else.
#pragma once

#include "base/error.hpp"
#include "places/place.hpp"
#include "saving/copy.hpp"

namespace millrace::inline saving {

// The place has answered, and a file of a kept copy is missing or wrong.
struct KeptDamage : BadInput {
  using BadInput::BadInput;
};

// The place's disk reports an error for a file of a kept copy, which may yet pass.
struct KeptReadError : KeptDamage {
  using KeptDamage::KeptDamage;
};

// The folder of a dataset's files, with a final slash.
std::string kept_folder(const DatasetId& dataset);

// It has the shard's checksum, so a name stands for one content, whoever writes it.
std::string kept_name(const Copy& whole);

// A reading of it ends by throwing KeptDamage, unless what it gave is that shard. It never gives
// too much. Valid while `place` is.
Payload kept_payload(const Place& place, const Copy& whole);

}  // namespace millrace::inline saving
