// Several messages in one: each is its size in eight bytes, and then its contents.
#pragma once

#include <cstring>

#include "base/error.hpp"
#include "messages/pool.hpp"

namespace millrace::inline messages {

inline Index bundled_size(ByteView part) { return Index{sizeof(Index)} + std::ssize(part); }

// Returns the room that is left.
inline std::span<std::uint8_t> put_part(std::span<std::uint8_t> room, ByteView part) {
  const Index size = std::ssize(part);
  std::memcpy(room.data(), &size, sizeof size);
  std::copy(part.begin(), part.end(), room.begin() + sizeof size);
  return room.subspan(bundled_size(part));
}

// Removes the first part from `bundle`. Throws if it is cut short.
inline ByteView take_part(ByteView& bundle) {
  std::size_t size = 0;
  if (bundle.size() >= sizeof size) std::memcpy(&size, bundle.data(), sizeof size);
  if (bundle.size() < sizeof size || size > bundle.size() - sizeof size)
    fail("a bundle of messages is cut short");
  const ByteView part = bundle.subspan(sizeof size, size);
  bundle = bundle.subspan(bundled_size(part));
  return part;
}

}  // namespace millrace::inline messages
