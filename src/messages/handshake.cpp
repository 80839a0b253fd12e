#include "messages/handshake.hpp"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "base/error.hpp"

namespace millrace::inline messages {
namespace {

// The last character is the version of the handshake and the frames.
constexpr std::array<char, 8> kProtocol{'m', 'i', 'l', 'l', 'r', 'c', 'e', '2'};

template <class T>
ByteView view(const T& record) {
  return bytes_of(std::span(&record, 1));
}
template <class T>
std::span<std::uint8_t> space(T& record) {
  return writable_bytes_of(std::span(&record, 1));
}

void randomise(std::span<std::uint8_t> nonce) {
  std::ranges::copy(random_bytes(nonce.size()), nonce.begin());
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
  randomise(handshake.opening_.nonce);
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
      randomise(answer_.nonce);
      answer_.proof = proof_by("answerer");
      stage_ = Stage::answering;
      break;
    case Stage::calling:
      verify(answer_.proof, "answerer");
      callers_proof_ = proof_by("caller");
      stage_ = Stage::proving;
      break;
    case Stage::answering:
      verify(callers_proof_, "caller");
      break;
    case Stage::proving:
    case Stage::done:
      break;
  }
}

Agreement Handshake::agreement() const {
  Agreement agreed{opening_.purpose, proof_by("from the caller"), proof_by("from the answerer")};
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
