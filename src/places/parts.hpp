// Cutting a payload into parts of one size.
#pragma once

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "places/place.hpp"

namespace millrace::inline places {

// The last part may be shorter, or empty if it is the only one. It is given only after `contents`
// has returned, with as many bytes as were announced.
inline void for_each_part(const Payload& contents, Index bytes, Index part_bytes,
                          const std::function<void(Bytes)>& take) {
  Bytes part;
  Index left = bytes;
  contents([&](ByteView run) {
    while (!run.empty()) {
      if (std::ssize(part) == part_bytes) take(std::exchange(part, {}));
      if (part.empty()) part.reserve(std::clamp<Index>(left, 0, part_bytes));
      const ByteView taken = run.first(std::min(std::ssize(run), part_bytes - std::ssize(part)));
      part.insert(part.end(), taken.begin(), taken.end());
      run = run.subspan(taken.size());
      left -= std::ssize(taken);
    }
  });
  if (left != 0) fail("a file of {} bytes was given {}", bytes, bytes - left);
  take(std::move(part));
}

}  // namespace millrace::inline places
