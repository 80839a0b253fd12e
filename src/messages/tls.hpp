// TLS 1.3 between two holders of a secret, with no certificates. It does no I/O.
//
// The caller names its key by an identity, and the answerer works the secret out from that and the
// cluster's key. So a node can hand out a key whose identity says what its holder may do, and any
// other node will honour it without having been told.
#pragma once

#include <memory>
#include <string>

#include "messages/handshake.hpp"

namespace millrace::inline messages {

struct TlsKey {
  std::string identity;  // at most 255 characters, and not secret
  std::string secret;
};

MILLRACE_HAS_JSON(TlsKey);

std::string derive_secret(const std::string& secret, const std::string& identity);
// The identity that it gives also names the generation, unless that is 0.
TlsKey derive_key(const KeyRing& ring, Index generation, std::string identity);
// From the key that it calls with.
TlsKey derive_key(const ClusterKey& key, std::string identity);

// Keys with other identities are handed to clients, and must not make them nodes.
inline constexpr const char* kNodeIdentity = "node";

// After any call, even one that throws, send what `output` holds. When a call wants more input,
// `feed` it what has arrived. Calls throw LinkError if the peer lacks the key, or if any byte was
// changed on its way.
class TlsSession {
 public:
  static TlsSession caller(TlsKey key);
  static TlsSession answerer(ClusterKey key);
  TlsSession(TlsSession&&) noexcept;
  TlsSession& operator=(TlsSession&&) noexcept;
  ~TlsSession();

  // Goes on with the handshake, and is false if it wants more input.
  bool greet();
  // Of the key that both sides have proved to hold, once `greet` has been true.
  const std::string& identity() const;
  Index generation() const;

  void encrypt(ByteView plain);
  // Returns how many bytes it put into `plain`, or 0 if it wants more input.
  Index decrypt(std::span<std::uint8_t> plain);

  void feed(ByteView arrived);
  // Valid until the next call.
  ByteView output() const;
  void clear_output();

 private:
  struct State;
  explicit TlsSession(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace millrace::inline messages
