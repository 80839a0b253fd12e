#include "base/bytes.hpp"

#include <sys/random.h>
#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // the same functions, with the processor's widest vectors
#else
#include <xxhash.h>
#endif

#include "base/error.hpp"

namespace millrace::inline base {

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

}  // namespace millrace::inline base
