// Codes an array without loss, one *brick* of cells at a time. Saves are stored in this code and
// are compared by their checksums, so no byte of it may change.
//
// A value's *coarse part* is its multiple of one quantum, the last place of the brick's largest
// value. The cells before it predict that, and only the miss is kept. The *fine bits* that a
// smaller value has below the quantum are noise, and are kept as they are. So is a double's lower
// word.
//
// A *row* is a brick's cells at one z, in (y, x) order, padded with zeros to a multiple of 32. The
// code has these parts, in words of 32 bits:
//
//   a checksum of the values, and their largest exponent
//   for each row, the widths of its groups of misses, as BitStreams has them
//   for each row of doubles, its cells' lower words
//   the misses, as BitStreams
//   the fine bits, as UnevenStreams
//
// If that would be no shorter, the values themselves follow the first two words, in (y, z, x)
// order.
#pragma once

#include <span>
#include <vector>

#include "grid/view.hpp"
#include "kernels/coding/bit_streams.hpp"

namespace millrace::inline kernels {

// The bricks that tile a box, numbered in (y, z, x) order. Each has kPlanes planes, or those that
// are left. Along z and x they are the fewest even parts of at most 160 and 128 cells.
class Bricks {
 public:
  // More would code a little better, but a brick is read whole.
  static constexpr Index kPlanes = 8;

  explicit Bricks(const Box& box);

  Index count() const { return in_y_ * in_z_ * in_x_; }
  Box operator[](Index number) const;
  // The rising numbers of those that have cells of `part`, which lies in the box.
  std::vector<Index> meeting(const Box& part) const;

 private:
  Box box_;
  Index in_y_, in_z_, in_x_;
};

// Any bits come back as they were, and the code is the same on every processor. For one thread.
class BrickCoder {
 public:
  using Word = std::uint32_t;
  using Code = std::span<const Word>;

  // It is two words more than the values take.
  static Index most_words(const Box& brick, bool is_float);

  // What these two give is valid until the next call of either.
  Code encode(const AnyConstView& array, const Box& brick);
  // Any code gives some values. They are the right ones only if `is_code_of` then says so.
  AnyConstView decode(Code code, const Box& brick, bool is_float);

  // By a checksum that `encode` took of the values where they lay.
  static bool is_code_of(Code code, const AnyConstView& brick);

  struct Scratch {
    std::vector<Word> code;
    std::vector<Word> fine;    // the bits below the quantum
    std::vector<Word> misses;  // of a row
    std::vector<float>
        rows;  // a row's coarse parts, and what the planes below left of earlier ones
    std::vector<Word> uppers;   // of all the rows, while decoding
    std::vector<float> floats;  // the decoded values
    std::vector<double> doubles;
    BitStreams<Word> streams;
  };

 private:
  Scratch scratch_;
};

}  // namespace millrace::inline kernels
