// Encrypts and signs the messages between two solvers, in place. It does no I/O.
#pragma once

#include <memory>

#include "messages/seal.hpp"

namespace millrace::inline messages {

// One direction of one connection, by AES-128-GCM. Both ends count its messages, so one that is
// dropped, repeated or out of turn does not open.
class MessageCipher {
 public:
  // GCM weakens with the bytes under one key, and a connection lasts for weeks.
  static constexpr Index kBytesPerKey = Index{1} << 36;

  explicit MessageCipher(const Secret& secret, Index bytes_per_key = kBytesPerKey);
  ~MessageCipher();

  SealedHeader seal(Index tag, std::span<std::uint8_t> contents);
  // False if anything was changed on its way. The contents are then of no use.
  [[nodiscard]] bool open(MessageSeal seal, Index tag, std::span<std::uint8_t> contents);
  // Later messages open only for an end that has mixed in the same `secret` at the same point.
  void mix_in(ByteView secret);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Throws BadInput if this processor cannot run the cipher.
void require_cipher();

}  // namespace millrace::inline messages
