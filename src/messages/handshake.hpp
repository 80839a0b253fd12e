// How two solvers prove to each other that they hold the cluster's key, and agree on secrets for
// their connection. It does no I/O.
//
//   caller:   version, nonce, purpose, the key's generation
//   answerer: nonce, HMAC(key, "answerer", all of the above)
//   caller:   HMAC(key, "caller", the same)
//
// Each nonce is a fresh X25519 public key. The connection's secrets depend on what those two agree
// on, so the cluster's key does not open a recording.
//
// Every part has a fixed size, so a stranger can make a node hold no more than this object.
#pragma once

#include <array>
#include <stdexcept>

#include "messages/address.hpp"
#include "messages/cluster_key.hpp"

namespace millrace::inline messages {

struct LinkError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct AnotherKey : LinkError {
  AnotherKey() : LinkError("the peer does not hold this cluster's key") {}
};

struct DamagedMessage : LinkError {
  DamagedMessage() : LinkError("a message was damaged on its way") {}
};

// What the caller wants the connection for.
using Purpose = std::array<Index, 5>;

using Secret = std::array<std::uint8_t, 32>;

// HMAC-SHA256.
Secret keyed_digest(ByteView key, ByteView text);

// What a handshake leaves with one of its ends.
struct Agreement {
  Purpose purpose{};
  Secret sending{};
  Secret receiving{};
  Index generation = 0;  // of the cluster's key
};

// Until done(): write all of output(), fill all of input(), and call advance().
class Handshake {
 public:
  static Handshake caller(ClusterKey key, const Purpose& purpose = {});
  static Handshake answerer(ClusterKey key);

  bool done() const { return stage_ == Stage::done; }
  ByteView output() const;
  std::span<std::uint8_t> input();
  // Throws LinkError if the peer is not one of ours.
  void advance();

  // Once done().
  Agreement agreement() const;

 private:
  enum class Stage { calling, proving, listening, answering, done };
  using Nonce = std::array<std::uint8_t, 32>;
  using Proof = Secret;
  struct Opening {
    std::array<char, 8> protocol;
    Nonce nonce;
    Purpose purpose;
    Index generation;
  };
  struct Answer {
    Nonce nonce;
    Proof proof;
  };

  Handshake(ClusterKey key, Stage stage)
      : key_(std::move(key)), stage_(stage), is_caller_(stage == Stage::calling) {}
  Proof proof_by(std::string_view role) const;
  void verify(const Proof& proof, std::string_view role) const;

  ClusterKey key_;
  Stage stage_;
  bool is_caller_;
  Opening opening_{};
  Answer answer_{};
  Proof callers_proof_{};
  Secret private_key_{};  // of its own nonce
  Secret shared_{};
};

}  // namespace millrace::inline messages
