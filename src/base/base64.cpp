#include "base/base64.hpp"

#include <openssl/evp.h>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/numbers.hpp"

namespace millrace::inline base {

std::string to_base64(std::string_view plain) {
  std::string coded(4 * ceil_div(std::ssize(plain), 3), '\0');
  EVP_EncodeBlock(writable_bytes_of(std::span(coded)).data(), bytes_of(plain).data(),
                  static_cast<int>(plain.size()));
  return coded;
}

std::string from_base64(std::string_view coded) {
  std::string plain(coded.size(), '\0');
  const int size = EVP_DecodeBlock(writable_bytes_of(std::span(plain)).data(),
                                   bytes_of(coded).data(), static_cast<int>(coded.size()));
  if (size < 0) fail("some base64 is malformed");
  plain.resize(size - (coded.ends_with("==") ? 2 : coded.ends_with('=') ? 1 : 0));
  return plain;
}

}  // namespace millrace::inline base
