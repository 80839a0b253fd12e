// Intel's library is four times as fast as OpenSSL 3.0, and eight times on short messages
// (journal/encryption.md).
#include "messages/cipher.hpp"

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

namespace millrace::inline messages {
namespace {

// Only its table of functions is used, so threads may share it.
IMB_MGR* library() {
  static IMB_MGR* const manager = [] {
    require_cipher();
    IMB_MGR* const made = alloc_mb_mgr(0);
    if (made == nullptr) throw std::bad_alloc();
    init_mb_mgr_auto(made, nullptr);
    return made;
  }();
  return manager;
}

}  // namespace

void require_cipher() {
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
      !__builtin_cpu_supports("sse4.2"))
    fail<BadInput>(
        "this processor lacks the AES instructions, with which solvers encrypt their messages; if "
        "this is a virtual machine, give it the host's model of processor");
}

struct MessageCipher::State {
  using Update = aes_gcm_enc_dec_update_t;
  using Finish = aes_gcm_enc_dec_finalize_t;

  void next_key() {
    secret = keyed_digest(secret, bytes_of(std::string_view("next")));
    IMB_AES128_GCM_PRE(library(), secret.data(), &key);
    bytes_left = bytes_per_key;
  }

  // Encrypts or decrypts the seal's sum and the contents, and signs them with the size and the tag.
  void pass(MessageSeal& seal, Index tag, std::span<std::uint8_t> contents, Update update,
            Finish finish) {
    if (bytes_left <= 0) next_key();
    bytes_left -= std::ssize(contents) + Index{sizeof seal};
    const std::array<std::uint64_t, 2> nonce{messages++};  // of which twelve bytes are read
    FrameHeader header(std::ssize(contents), tag);
    IMB_AES128_GCM_INIT(library(), &key, &context, bytes_of(std::span(&nonce, 1)).data(),
                        header.bytes().data(), header.bytes().size());
    for (const std::span part : {writable_bytes_of(std::span(&seal.sum, 1)), contents})
      if (!part.empty()) update(&key, &context, part.data(), part.data(), part.size());
    finish(&key, &context, seal.signature.data(), seal.signature.size());
  }

  alignas(64) gcm_key_data key{};
  gcm_context_data context{};
  Secret secret;
  Index bytes_per_key;
  Index bytes_left = 0;
  std::uint64_t messages = 0;
};

MessageCipher::MessageCipher(const Secret& secret, Index bytes_per_key)
    : state_(new State{.secret = secret, .bytes_per_key = bytes_per_key}) {
  state_->next_key();
}

MessageCipher::~MessageCipher() = default;

void MessageCipher::mix_in(ByteView secret) {
  state_->secret = keyed_digest(secret, state_->secret);
  state_->next_key();
}

SealedHeader MessageCipher::seal(Index tag, std::span<std::uint8_t> contents) {
  SealedHeader header{.seal = {.size = std::ssize(contents), .sum = checksum(contents, tag)},
                      .of_message = FrameHeader(std::ssize(contents), tag)};
  state_->pass(header.seal, tag, contents, library()->gcm128_enc_update,
               library()->gcm128_enc_finalize);
  return header;
}

bool MessageCipher::open(MessageSeal seal, Index tag, std::span<std::uint8_t> contents) {
  const auto claimed = seal.signature;
  state_->pass(seal, tag, contents, library()->gcm128_dec_update, library()->gcm128_dec_finalize);
  return ::CRYPTO_memcmp(claimed.data(), seal.signature.data(), claimed.size()) == 0 &&
         seal.sum == checksum(contents, tag);
}

}  // namespace millrace::inline messages
