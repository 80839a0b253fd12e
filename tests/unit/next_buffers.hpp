#pragma once

#include <algorithm>
#include <vector>

#include "messages/mesh.hpp"

namespace millrace {

// Stocks a mesh's pool, so that the buffers of its next messages are known.
inline std::vector<std::span<std::uint8_t>> next_buffers(Mesh& mesh) {
  std::vector<Message> messages;
  std::vector<std::span<std::uint8_t>> buffers;
  for (Index size = 240; size < 200'000; size += size / 30) {
    buffers.push_back(messages.emplace_back(mesh.allocate(size)).bytes());
    std::ranges::fill(buffers.back(), 0);
  }
  return buffers;
}

}  // namespace millrace
