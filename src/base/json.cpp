#include "base/json.hpp"

#include "base/cbor_reader.hpp"

namespace millrace::inline base {

Index memory_to_parse_cbor(ByteView bytes) { return walk_cbor(bytes); }

// The library's reader recurses without limit, and trusts stated lengths.
Json parse_cbor(ByteView bytes) {
  walk_cbor(bytes);
  return Json::from_cbor(bytes.begin(), bytes.end());
}

}  // namespace millrace::inline base
