// Lossless coding of neighbouring lines of a field that is sent again and again.
//
// The low half of a double is noise, and goes as it is. The high half is predicted from the line's
// last four values and from the two lines before it, with weights that the sender fits afresh. What
// is sent is the prediction's miss, in as many bits as the worst of eight cells needs. Any values
// come back with their bits, whatever the vector width at either end.
#pragma once

#include <cstdint>

#include "kernels/flow/velocity.hpp"

namespace millrace::inline kernels {

// The last values of one line, in single precision. Each end of a link keeps its own, and coding or
// decoding the line renews it, so the two stay the same.
struct LineHistory {
  static constexpr Index kLevels = 4;
  static constexpr Index kCellsTogether = 16;
  static constexpr Index floats(Index nx) { return kLevels * round_up(nx, kCellsTogether); }

  float* values = nullptr;  // zero at first
  Index newest = 0;         // a level
};

struct LineRun {
  double* first = nullptr;
  Index stride = 0;
  Index nx = 0;
  std::span<LineHistory* const> histories;  // one for each line
};

using CodeWord = std::uint32_t;
// The length of a code is a multiple of this, which keeps the next one on a cache line.
inline constexpr Index kCodeAlignment = 16;

// The room that `encode_lines` needs.
Index longest_code(Index lines, Index nx);

// Returns the length of the code.
Index encode_lines(const LineRun& run, CodeWord* code);

// Fills the lines and their ghost cells. Returns false if the code is not one of such a run with
// these histories.
bool decode_lines(const LineRun& run, std::span<const CodeWord> code);

}  // namespace millrace::inline kernels
