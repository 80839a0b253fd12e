#include "messages/cipher.hpp"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <set>

namespace millrace {
namespace {

constexpr Secret kSecret{1, 2, 3};
constexpr Index kTag = 7;

TEST(MessageCipher, AgreesWithAnotherLibrarysGcm) {
  const Secret key = keyed_digest(kSecret, bytes_of(std::string_view("next")));
  MessageCipher sender(kSecret);
  std::array<std::uint8_t, 12> nonce{};
  for (const int size : {0, 1, 8, 9, 255, 100'003}) {
    Bytes contents(size, 42);
    const std::uint64_t sum = checksum(contents, kTag);
    Bytes expected(sizeof sum + size, 42);
    std::memcpy(expected.data(), &sum, sizeof sum);
    SealedHeader header = sender.seal(kTag, contents);

    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> other(
        EVP_CIPHER_CTX_new(), &EVP_CIPHER_CTX_free);
    std::array<std::uint8_t, 16> signature{};
    int count = 0;
    EVP_EncryptInit_ex(other.get(), EVP_aes_128_gcm(), nullptr, key.data(), nonce.data());
    EVP_EncryptUpdate(other.get(), nullptr, &count, header.of_message.bytes().data(), 8);
    EVP_EncryptUpdate(other.get(), expected.data(), &count, expected.data(), size + 8);
    EVP_EncryptFinal_ex(other.get(), signature.data(), &count);
    EVP_CIPHER_CTX_ctrl(other.get(), EVP_CTRL_GCM_GET_TAG, 16, signature.data());
    EXPECT_EQ(header.seal.signature, signature) << size;
    EXPECT_EQ(contents, Bytes(expected.begin() + 8, expected.end())) << size;
    ++nonce[0];
  }
}

TEST(MessageCipher, EqualMessagesNeverLookAlikeAndOpenThroughChangesOfKey) {
  MessageCipher sender(kSecret, 1000), receiver(kSecret, 1000), with_one_key(kSecret);
  std::set<Bytes> seen;
  for (int count = 0; count < 50; ++count) {
    Bytes contents(300);
    const MessageSeal seal = sender.seal(kTag, contents).seal;
    EXPECT_TRUE(seen.insert(contents).second);
    Bytes copy = contents;
    EXPECT_EQ(with_one_key.open(seal, kTag, copy), count < 4);
    ASSERT_TRUE(receiver.open(seal, kTag, contents));
    EXPECT_EQ(contents, Bytes(300));
  }
}

TEST(MessageCipher, AMessageOpensOnlyOnceInItsTurnWithItsTagAndSecret) {
  MessageCipher sender(kSecret);
  Bytes first(20), second(20);
  const MessageSeal of_first = sender.seal(kTag, first).seal;
  const MessageSeal of_second = sender.seal(kTag, second).seal;
  const auto opens = [](auto&& cipher, const MessageSeal& seal, Bytes contents, Index tag = kTag) {
    return cipher.open(seal, tag, contents);
  };
  EXPECT_FALSE(opens(MessageCipher(kSecret), of_second, second));
  EXPECT_FALSE(opens(MessageCipher(kSecret), of_first, first, kTag + 1));
  EXPECT_FALSE(opens(MessageCipher(Secret{}), of_first, first));
  MessageCipher receiver(kSecret);
  EXPECT_TRUE(opens(receiver, of_first, first));
  EXPECT_FALSE(opens(receiver, of_first, first));
}

}  // namespace
}  // namespace millrace
