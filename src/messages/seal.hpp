// The check on each message between solvers. TCP's own is 16 bits, and misses what is damaged
// outside the wire; a long run moves petabytes.
#pragma once

#include "messages/frame.hpp"

namespace millrace::inline messages {

// Travels as a frame of its own, just before its message. So a damaged size is found at once, and
// no reader waits for bytes that were never sent.
struct MessageSeal {
  static MessageSeal of(Index tag, ByteView contents) {
    return {std::ssize(contents), checksum(contents, tag)};
  }
  bool operator==(const MessageSeal&) const = default;

  Index size = 0;
  std::uint64_t sum = 0;
};

// All that goes before a message's contents.
struct SealedHeader {
  SealedHeader(Index tag, ByteView contents)
      : seal(MessageSeal::of(tag, contents)), of_message(seal.size, tag) {}

  FrameHeader of_seal{sizeof(MessageSeal)};
  MessageSeal seal;
  FrameHeader of_message;
};

}  // namespace millrace::inline messages
