#include "base/cbor_reader.hpp"

#include <utility>

#include "base/error.hpp"

namespace millrace::inline base {
namespace {

constexpr int kDeepestNesting = 64;

enum Kind { bytes = 2, text = 3, array = 4, map = 5, tag = 6 };

struct Head {
  int kind;
  std::uint64_t number;  // its value, or its length
};

ByteView take(ByteView& rest, std::uint64_t count) {
  if (count > rest.size()) fail("a record is cut short");
  return std::exchange(rest, rest.subspan(count)).first(count);
}

Head take_head(ByteView& rest) {
  const int first = take(rest, 1)[0];
  const int kind = first >> 5, form = first & 31;
  if (form > 27 || kind == tag) fail("a record is malformed");
  std::uint64_t number = form < 24 ? form : 0;
  if (form >= 24)
    for (const std::uint8_t byte : take(rest, 1 << (form - 24))) number = number << 8 | byte;
  return {kind, number};
}

Index skip_item(ByteView& rest, int depth) {
  constexpr Index kValueBytes = 32, kAllocationBytes = 64;
  const auto [kind, length] = take_head(rest);
  if (depth > kDeepestNesting) fail("a record is malformed");
  if (kind == bytes || kind == text) take(rest, length);
  Index memory = kValueBytes + (kind >= bytes && kind <= map ? kAllocationBytes : 0);
  if (kind != array && kind != map) return memory;
  for (std::uint64_t item = 0; item < length; ++item) {
    if (kind == map) memory += skip_item(rest, depth + 1);
    memory += skip_item(rest, depth + 1);
  }
  return memory;
}

}  // namespace

Index walk_cbor(ByteView record) { return skip_item(record, 0); }

}  // namespace millrace::inline base
