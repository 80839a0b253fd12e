// Rice's code for planes of signed numbers, arranged so that vectors can write and read it.
//
// Signs are folded into the lowest bit. The low bits of two groups of numbers then go into
// BitStreams, in a width that suits their mean. What is left of a number, its *high part*, is
// mostly 0, 1 or 2. The changes of the widths from the plane below are further high parts.
//
// A plane's high parts go among the streams' bytes, in unary and by *levels*. Level 0 has a bit for
// each, which says whether it exceeds 0. Level 1 says which of those exceed 1, and so on. The count
// of levels comes first, and is 0 if all parts are. The few parts that outlast the levels follow.
#pragma once

#include <span>

#include "kernels/coding/bit_streams.hpp"

namespace millrace::inline kernels {

class RiceCoder {
 public:
  using Word = std::uint32_t;
  using Streams = BitStreams<Word>;
  static constexpr int kMostLevels = 16;

  // For planes of `count` numbers. Those of a plane are followed by zeros to the end of a group.
  explicit RiceCoder(Index count);

  // That a plane adds to the streams' bytes.
  Index most_bytes() const { return std::ssize(parts_[0]) + 2 * Index{kMostLevels}; }

  void write_plane(const Word* numbers, Streams& streams);
  // Whatever the code is, it reads no byte from `end` on.
  void read_plane(Word* numbers, Streams& streams, const std::uint8_t* end);

 private:
  Index count_;
  std::vector<std::uint8_t> parts_[2];
};

}  // namespace millrace::inline kernels
