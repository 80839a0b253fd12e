#include "base/bytes.hpp"

#include <sys/random.h>
#include <xxhash.h>

#include "base/error.hpp"

namespace millrace {

std::uint64_t checksum(ByteView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::string to_hex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

Bytes random_bytes(std::size_t count) {
  Bytes bytes(count);
  for (std::size_t done = 0; done < count;) {
    const ssize_t got = ::getrandom(bytes.data() + done, count - done, 0);
    if (got < 0 && errno != EINTR) fail_errno("cannot read random bytes");
    if (got > 0) done += got;
  }
  return bytes;
}

}  // namespace millrace
