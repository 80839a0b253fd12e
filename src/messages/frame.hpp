// The frames that every connection carries after its handshake. It does no I/O.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <optional>

#include "base/error.hpp"
#include "messages/handshake.hpp"

namespace millrace::inline messages {

static_assert(std::endian::native == std::endian::little, "the wire format is little-endian");

// Precedes the frame's contents: their size in the low 40 bits, and a tag in the high 24.
class FrameHeader {
 public:
  static constexpr Index kSizes = Index{1} << 40;
  static constexpr Index kTags = Index{1} << 24;

  FrameHeader() = default;
  explicit FrameHeader(Index size, Index tag = 0)
      : word_(static_cast<std::uint64_t>(tag) * kSizes + size) {}

  std::uint64_t word() const { return word_; }
  Index tag() const { return static_cast<Index>(word_ / kSizes); }
  // Throws LinkError if it is more than `largest`.
  Index size(Index largest) const {
    const auto size = static_cast<Index>(word_ % kSizes);
    if (size > largest)
      fail<LinkError>("a frame of {} bytes is over the limit of {}", size, largest);
    return size;
  }

  std::span<std::uint8_t> bytes() { return writable_bytes_of(std::span(&word_, 1)); }

 private:
  std::uint64_t word_ = 0;
};

inline constexpr Index kFrameHeaderBytes = sizeof(FrameHeader);

// Cuts a stream into frames. One read can bring many small frames, and all but the start of a
// large one goes straight to its final place.
class FrameReader {
 public:
  class Receiver {
   public:
    // Gives room for the next frame's contents.
    virtual std::span<std::uint8_t> begin_frame(Index size) = 0;
    virtual void end_frame(Index tag) = 0;

   protected:
    ~Receiver() = default;
  };

  FrameReader(Receiver& receiver, Index largest_frame, Index staging_bytes)
      : receiver_(receiver),
        largest_(largest_frame),
        storage_(new std::uint8_t[staging_bytes]),
        staging_(storage_.get(), staging_bytes) {}

  // Where the next bytes go: the first span, and then the second.
  std::array<std::span<std::uint8_t>, 2> space() { return {unfilled_, staging_.subspan(staged_)}; }

  // Takes the `count` bytes just put in space(). Throws LinkError.
  void commit(Index count) {
    const Index direct = std::min(count, std::ssize(unfilled_));
    unfilled_ = unfilled_.subspan(direct);
    ByteView rest(staging_.data(), staged_ + count - direct);
    for (;;) {
      if (tag_ && unfilled_.empty()) receiver_.end_frame(*std::exchange(tag_, std::nullopt));
      if (std::ssize(rest) < kFrameHeaderBytes) break;
      FrameHeader header;
      move_bytes(rest, header.bytes());
      unfilled_ = move_bytes(rest, receiver_.begin_frame(header.size(largest_)));
      tag_ = header.tag();
    }
    std::memmove(staging_.data(), rest.data(), rest.size());
    staged_ = std::ssize(rest);
  }

 private:
  // Moves as many as fit, and returns what is left of `to`.
  static std::span<std::uint8_t> move_bytes(ByteView& from, std::span<std::uint8_t> to) {
    const std::size_t count = std::min(from.size(), to.size());
    std::copy_n(from.begin(), count, to.begin());
    from = from.subspan(count);
    return to.subspan(count);
  }

  Receiver& receiver_;
  Index largest_;
  std::unique_ptr<std::uint8_t[]> storage_;  // not zeroed, so that it takes memory only if used
  std::span<std::uint8_t> staging_;
  Index staged_ = 0;                  // the start of a header
  std::optional<Index> tag_;          // of the frame under way
  std::span<std::uint8_t> unfilled_;  // the rest of its contents
};

}  // namespace millrace::inline messages
