// Codes the planes of a halo message in about half the bytes of their doubles.
//
// Each value is rounded to a multiple of 2^-51 of its field's scale: the power of two that bounds
// both the plane's values and the field's usual size. So a ghost is within one rounding, at that
// scale, of its owner's value, and is a function of the owner's plane alone. The multiples are then
// sent exactly. What travels is their fourth difference in y and second along the line, or for most
// of v its miss from continuity, in as many bits as the largest of each eight needs.
#pragma once

#include <cstdint>

#include "base/buffer.hpp"
#include "kernels/coding/ghost_plan.hpp"

namespace millrace::inline kernels {

// One end's state, for one message at a time.
struct GhostCoder {
  static constexpr Index kOrderInY = 4;

  // `usual_sizes` has one for each of the plan's groups.
  GhostCoder(const GhostPlan& plan, std::span<const double> usual_sizes);

  // The room for the code of this many planes.
  Index most_bytes(Index planes) const;
  // `code` is aligned to eight bytes.
  void begin(std::span<std::uint8_t> code, Index planes);

  // `fields` are the plane's boxes, and `below` the lengths of the cells in the plane below.
  void encode(std::span<const View> fields, const Spacing& below);
  void decode(std::span<const View> fields, const Spacing& below);
  // Of the code so far.
  Index bytes() const;

  const GhostPlan& plan;
  std::span<const double> usual_sizes;
  Buffer values, values_below;  // as rounded
  std::vector<std::uint64_t> multiples;
  std::vector<std::uint64_t> differences_in_y;  // of each order, at the plane below
  std::vector<double> quanta;                   // for each group

  // The code is a byte for each width and two for each scale, then eight interleaved bit streams.
  std::uint8_t* code = nullptr;
  std::uint8_t* next_byte = nullptr;
  std::uint64_t* streams = nullptr;
  Index last_row = 0;  // of the streams' words
  Index bits = 0;      // so far, in each
};

}  // namespace millrace::inline kernels
