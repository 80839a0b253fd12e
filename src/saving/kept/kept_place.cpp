#include "saving/kept/kept_place.hpp"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <memory>

#include "base/error.hpp"
#include "base/json.hpp"

namespace millrace::inline saving {
namespace {

constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kTagBytes = 16;

enum class Way { decrypt, encrypt };

// AES-256-GCM, in place, on a nonce, a text and a tag. Returns whether it succeeded.
bool apply_cipher(std::span<std::uint8_t> message, const std::string& derived, Way way) {
  if (message.size() < kNonceBytes + kTagBytes) return false;
  const auto tag = message.last(kTagBytes);
  const auto text = message.first(message.size() - kTagBytes).subspan(kNonceBytes);
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> secret{};
  SHA256(bytes_of(derived).data(), derived.size(), secret.data());

  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  const auto move_tag = [&](int how) {
    return EVP_CIPHER_CTX_ctrl(cipher.get(), how, kTagBytes, tag.data()) == 1;
  };
  const bool encrypts = way == Way::encrypt;
  int length = 0;
  return cipher &&
         EVP_CipherInit(cipher.get(), EVP_aes_256_gcm(), secret.data(), message.data(),
                        encrypts ? 1 : 0) == 1 &&
         EVP_CipherUpdate(cipher.get(), text.data(), &length, text.data(),
                          static_cast<int>(text.size())) == 1 &&
         (encrypts || move_tag(EVP_CTRL_GCM_SET_TAG)) &&
         EVP_CipherFinal(cipher.get(), tag.data(), &length) == 1 &&
         (!encrypts || move_tag(EVP_CTRL_GCM_GET_TAG));
}

}  // namespace

MILLRACE_JSON(KeptPlace, address, secrets)

KeptPlace KeptPlace::of(const PlaceAccess& access, const ClusterKey& key) {
  if (!is_in_s3(access.address)) return {access.address};
  access.s3.validate();
  Bytes message = random_bytes(kNonceBytes);
  std::ranges::copy(encode(access.s3), std::back_inserter(message));
  message.resize(message.size() + kTagBytes);
  if (!apply_cipher(message, key.ring().secrets_for_records().front(), Way::encrypt))
    fail("OpenSSL cannot encrypt");
  return {access.address, std::move(message)};
}

PlaceAccess KeptPlace::access(const ClusterKey& key) const {
  if (!is_in_s3(address)) return {address};
  for (const std::string& derived : key.ring().secrets_for_records()) {
    Bytes message = secrets;
    if (!apply_cipher(message, derived, Way::decrypt)) continue;
    message.resize(message.size() - kTagBytes);
    const auto given = decode<S3Settings>(ByteView(message).subspan(kNonceBytes));
    return {address, given.filled_from(S3Settings::from_environment())};
  }
  fail("the keys to {} cannot be read with this node.key; run `millrace cluster keep` again",
       address);
}

}  // namespace millrace::inline saving
