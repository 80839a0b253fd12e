// One choice among writers that share a place, with neither locks nor conditional writes.
#pragma once

#include "places/place.hpp"

namespace millrace::inline places {

// Returns the proposal of one of the callers, and the same to all who ever call it with that place.
// Any of them may stop, or have its requests arrive late. The place holds only the votes, which
// stay. It must list a file as soon as that has been written, and this throws if it does not.
Bytes agree(const Place& votes, ByteView proposal);

}  // namespace millrace::inline places
