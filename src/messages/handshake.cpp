#include "messages/handshake.hpp"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "base/error.hpp"

namespace millrace::inline messages {
namespace {

// The last character is the version of the handshake and the frames.
constexpr std::array<char, 8> kProtocol{'m', 'i', 'l', 'l', 'r', 'c', 'e', '3'};

template <class T>
ByteView view(const T& record) {
  return bytes_of(std::span(&record, 1));
}
template <class T>
std::span<std::uint8_t> space(T& record) {
  return writable_bytes_of(std::span(&record, 1));
}

using CurveKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

// Returns the public one.
Secret draw_keys(Secret& private_key) {
  const CurveKey pair(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519"), EVP_PKEY_free);
  Secret public_key{};
  std::size_t size = public_key.size();
  if (!pair || EVP_PKEY_get_raw_private_key(pair.get(), private_key.data(), &size) != 1 ||
      EVP_PKEY_get_raw_public_key(pair.get(), public_key.data(), &size) != 1)
    throw LinkError("cannot make a key for the connection");
  return public_key;
}

Secret shared_secret(const Secret& private_key, const Secret& peers_public_key) {
  const CurveKey own(EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, private_key.data(),
                                                  private_key.size()),
                     EVP_PKEY_free);
  const CurveKey peers(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, peers_public_key.data(),
                                  peers_public_key.size()),
      EVP_PKEY_free);
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(
      own && peers ? EVP_PKEY_CTX_new(own.get(), nullptr) : nullptr, EVP_PKEY_CTX_free);
  Secret shared{};
  std::size_t size = shared.size();
  if (!context || EVP_PKEY_derive_init(context.get()) != 1 ||
      EVP_PKEY_derive_set_peer(context.get(), peers.get()) != 1 ||
      EVP_PKEY_derive(context.get(), shared.data(), &size) != 1)
    throw LinkError("cannot agree on a secret for the connection");
  return shared;
}

}  // namespace

Secret keyed_digest(ByteView key, ByteView text) {
  Secret digest{};
  if (::HMAC(::EVP_sha256(), key.data(), static_cast<int>(key.size()), text.data(), text.size(),
             digest.data(), nullptr) == nullptr)
    throw LinkError("cannot compute an HMAC");
  return digest;
}

Handshake Handshake::caller(ClusterKey key, const Purpose& purpose) {
  Handshake handshake(std::move(key), Stage::calling);
  handshake.opening_ = {kProtocol, {}, purpose, handshake.key_.ring().generation()};
  handshake.opening_.nonce = draw_keys(handshake.private_key_);
  return handshake;
}

Handshake Handshake::answerer(ClusterKey key) { return {std::move(key), Stage::listening}; }

ByteView Handshake::output() const {
  if (stage_ == Stage::calling) return view(opening_);
  if (stage_ == Stage::answering) return view(answer_);
  if (stage_ == Stage::proving) return view(callers_proof_);
  return {};
}

std::span<std::uint8_t> Handshake::input() {
  if (stage_ == Stage::listening) return space(opening_);
  if (stage_ == Stage::calling) return space(answer_);
  if (stage_ == Stage::answering) return space(callers_proof_);
  return {};
}

void Handshake::advance() {
  switch (std::exchange(stage_, Stage::done)) {
    case Stage::listening:
      if (opening_.protocol != kProtocol)
        throw LinkError("the peer is not a millrace node of this version");
      answer_.nonce = draw_keys(private_key_);
      answer_.proof = proof_by("answerer");
      stage_ = Stage::answering;
      break;
    case Stage::calling:
      verify(answer_.proof, "answerer");
      shared_ = shared_secret(private_key_, answer_.nonce);
      callers_proof_ = proof_by("caller");
      stage_ = Stage::proving;
      break;
    case Stage::answering:
      verify(callers_proof_, "caller");
      shared_ = shared_secret(private_key_, opening_.nonce);
      break;
    case Stage::proving:
    case Stage::done:
      break;
  }
}

Agreement Handshake::agreement() const {
  Agreement agreed{opening_.purpose, keyed_digest(shared_, proof_by("from the caller")),
                   keyed_digest(shared_, proof_by("from the answerer")), opening_.generation};
  if (!is_caller_) std::swap(agreed.sending, agreed.receiving);
  return agreed;
}

Handshake::Proof Handshake::proof_by(std::string_view role) const {
  Bytes transcript;
  for (const ByteView part : {bytes_of(role), view(opening_), view(answer_.nonce)})
    transcript.insert(transcript.end(), part.begin(), part.end());
  return keyed_digest(bytes_of(key_.ring().secret(opening_.generation)), transcript);
}

void Handshake::verify(const Proof& proof, std::string_view role) const {
  if (::CRYPTO_memcmp(proof.data(), proof_by(role).data(), proof.size()) != 0) throw AnotherKey();
}

}  // namespace millrace::inline messages
