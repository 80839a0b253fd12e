// Lossless coding of neighbouring lines of a smooth field.
//
// Both ends hold a reference, such as the same lines a stage earlier. A line's change from its
// reference is extrapolated from the two lines before it, and what is sent is the distance from
// that prediction in units of the last place, in as many bits as the worst of eight cells needs.
// Any values come back with their bits, and the code is the same at every vector width.
#pragma once

#include "kernels/flow/velocity.hpp"

namespace millrace {

struct LineRun {
  double* first = nullptr;
  Index stride = 0;
  const double* reference = nullptr;
  Index reference_stride = 0;
  Index lines = 0;
  Index nx = 0;
};

// The room that `encode_lines` needs, in words.
Index longest_code(Index lines, Index nx);

// Returns the length of the code.
Index encode_lines(const LineRun& run, std::uint64_t* code);

// Fills the lines and their ghost cells. Returns false if the code is not one of such a run.
bool decode_lines(const LineRun& run, std::span<const std::uint64_t> code);

}  // namespace millrace
