// Walks an encoded record item by item, without making a tree of it.
#pragma once

#include <string_view>

#include "base/bytes.hpp"
#include "base/numbers.hpp"

namespace millrace::inline base {

// It allows only what `encode` writes: stated lengths that fit, and modest nesting. It throws if
// the next item is malformed, or of another kind.
class CborReader {
 public:
  static constexpr std::uint8_t kNull = 0xf6;

  explicit CborReader(ByteView bytes) : rest_(bytes) {}

  ByteView rest() const { return rest_; }
  bool is_at_null() const { return !rest_.empty() && rest_[0] == kNull; }
  // These return how many elements follow, or how many pairs of a name and a value.
  std::uint64_t enter_array();
  std::uint64_t enter_object();
  std::string_view read_text();
  Index read_integer();
  // Returns about how many bytes of memory the item's tree would take, beyond those of its strings.
  Index skip();

 private:
  ByteView rest_;
};

}  // namespace millrace::inline base
