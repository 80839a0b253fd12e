// Walks an encoded record item by item, without making a tree of it.
#pragma once

#include <string_view>

#include "base/bytes.hpp"
#include "base/numbers.hpp"

namespace millrace::inline base {

// Returns about how many bytes of memory its tree would take, beyond those of its strings. It
// allows only what `encode` writes, which is stated lengths that fit and modest nesting, and else
// throws.
Index walk_cbor(ByteView record);

}  // namespace millrace::inline base
