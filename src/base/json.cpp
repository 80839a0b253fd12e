#include "base/json.hpp"

namespace millrace::inline base {
namespace {

constexpr int kDeepestNesting = 64;

// The library's CBOR reader recurses without limit, and trusts stated lengths. This walks one item
// first, and allows only what `encode` writes: stated lengths that fit, and modest nesting.
// Returns about how many bytes of memory its tree will take, beyond those of its strings.
Index skip_item(ByteView& rest, int depth) {
  constexpr Index kValueBytes = 32, kAllocationBytes = 64;
  enum Kind { bytes = 2, text = 3, array = 4, map = 5, tag = 6 };
  const auto take = [&](std::uint64_t count) {
    if (count > rest.size()) fail("a record is cut short");
    return std::exchange(rest, rest.subspan(count)).first(count);
  };
  const int head = take(1)[0];
  const int kind = head >> 5, form = head & 31;
  if (depth > kDeepestNesting || form > 27 || kind == tag) fail("a record is malformed");

  std::uint64_t length = form < 24 ? form : 0;
  if (form >= 24)
    for (const std::uint8_t byte : take(1 << (form - 24))) length = length << 8 | byte;
  if (kind == bytes || kind == text) take(length);
  Index memory = kValueBytes + (kind >= bytes && kind <= map ? kAllocationBytes : 0);
  if (kind != array && kind != map) return memory;
  for (std::uint64_t item = 0; item < length; ++item) {
    if (kind == map) memory += skip_item(rest, depth + 1);
    memory += skip_item(rest, depth + 1);
  }
  return memory;
}

}  // namespace

Index memory_to_parse_cbor(ByteView bytes) { return skip_item(bytes, 0); }

Json parse_cbor(ByteView bytes) {
  ByteView rest = bytes;
  skip_item(rest, 0);
  return Json::from_cbor(bytes.begin(), bytes.end());
}

}  // namespace millrace::inline base
