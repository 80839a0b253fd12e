// What must hold for any bytes that a peer sends. Each returns false if it does not.
#pragma once

#include <random>

#include "messages/bundle.hpp"
#include "messages/frame.hpp"

namespace millrace::fuzz {

inline constexpr Index kLargestTestFrame = 4096;

struct ReadFrames final : FrameReader::Receiver {
  std::span<std::uint8_t> begin_frame(Index size) override { return contents = Bytes(size); }
  void end_frame(Index tag) override { append_frame(rewritten, tag, contents); }

  static void append_frame(Bytes& stream, Index tag, ByteView frame) {
    FrameHeader header(std::ssize(frame), tag);
    stream.insert(stream.end(), header.bytes().begin(), header.bytes().end());
    stream.insert(stream.end(), frame.begin(), frame.end());
  }

  Bytes contents;
  Bytes rewritten;
};

// The frames in `stream`, written out again, when it arrives in pieces of up to `longest` bytes.
inline Bytes reread(ByteView stream, std::size_t longest) {
  std::minstd_rand random(longest);
  ReadFrames frames;
  FrameReader reader(frames, kLargestTestFrame, 64);
  try {
    while (!stream.empty()) {
      const std::size_t piece = std::min<std::size_t>(1 + random() % longest, stream.size());
      std::size_t count = 0;
      for (const std::span room : reader.space()) {
        const std::size_t part = std::min(room.size(), piece - count);
        std::copy_n(stream.begin() + count, part, room.begin());
        count += part;
      }
      stream = stream.subspan(count);
      reader.commit(static_cast<Index>(count));
    }
  } catch (const LinkError&) {
    // The frames before an oversized one still count.
  }
  return frames.rewritten;
}

// The frames are the start of the stream, however it is cut.
inline bool frames(ByteView stream) {
  const Bytes bytewise = reread(stream, 1);
  return bytewise.size() <= stream.size() &&
         std::ranges::equal(bytewise, stream.first(bytewise.size())) &&
         reread(stream, 13) == bytewise && reread(stream, 10'000) == bytewise;
}

// The parts that can be taken from a bundle, put together again, are its start.
inline bool bundle(ByteView given) {
  Bytes rebuilt(given.size());
  std::span room(rebuilt);
  try {
    for (ByteView rest = given; !rest.empty();) room = put_part(room, take_part(rest));
  } catch (const std::runtime_error&) {
    rebuilt.resize(rebuilt.size() - room.size());
  }
  return std::ranges::equal(rebuilt, given.first(rebuilt.size()));
}

// Whether `handshake` ends well after hearing this.
inline bool accepts(Handshake handshake, ByteView heard) {
  try {
    for (; !handshake.done(); handshake.advance()) {
      const std::span input = handshake.input();
      if (heard.size() < input.size()) return false;
      std::copy_n(heard.begin(), input.size(), input.begin());
      heard = heard.subspan(input.size());
    }
  } catch (const LinkError&) {
    return false;
  }
  return true;
}

// Nothing prepared beforehand gets in, on either side.
inline bool handshakes(ByteView heard) {
  const ClusterKey key{"key"};
  return !accepts(Handshake::answerer(key), heard) && !accepts(Handshake::caller(key), heard);
}

}  // namespace millrace::fuzz
