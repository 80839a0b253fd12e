// Runs of bytes, and their checksum.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace millrace::inline base {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;

template <class T>
ByteView bytes_of(std::span<T> values) {
  return {reinterpret_cast<const std::uint8_t*>(values.data()), values.size_bytes()};
}
inline ByteView bytes_of(std::string_view text) { return bytes_of(std::span(text)); }

template <class T>
std::span<std::uint8_t> writable_bytes_of(std::span<T> values) {
  return {reinterpret_cast<std::uint8_t*>(values.data()), values.size_bytes()};
}

inline std::string_view text_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// XXH3. It detects damage; it is no defence against forgery.
std::uint64_t checksum(ByteView bytes, std::uint64_t seed = 0);

std::string to_hex(ByteView bytes);

// `count` bytes from the kernel's random source.
Bytes random_bytes(std::size_t count);

}  // namespace millrace::inline base
