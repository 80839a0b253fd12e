// The checks on each message between solvers. TCP's own is 16 bits, and misses what is damaged
// outside the wire; a long run moves petabytes.
#pragma once

#include "messages/frame.hpp"

namespace millrace::inline messages {

// Travels as a frame of its own, just before its message. So a damaged size is found at once, and
// no reader waits for bytes that were never sent.
struct MessageSeal {
  Index size = 0;
  // Of the tag and the plain contents, and encrypted with them. A core that errs within the cipher
  // gives wrong contents under a good signature.
  std::uint64_t sum = 0;
  std::array<std::uint8_t, 16> signature{};
};

// All that goes before a message's contents.
struct SealedHeader {
  FrameHeader of_seal{sizeof(MessageSeal)};
  MessageSeal seal;
  FrameHeader of_message;
};

}  // namespace millrace::inline messages
