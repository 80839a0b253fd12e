// Codes the planes of a halo message in a few bits a value.
//
// Each value is rounded to a multiple of its line's quantum, as ghost_plan.hpp says. So a ghost is
// a function of the owner's plane alone. The multiples then arrive exactly: what travels is their
// miss from a prediction that both ends make with the same bits.
#pragma once

#include <limits>

#include "base/buffer.hpp"
#include "base/bytes.hpp"
#include "kernels/coding/ghost_plan.hpp"
#include "kernels/coding/ghost_recall.hpp"
#include "kernels/coding/rice_coding.hpp"

namespace millrace::inline kernels {

// One end's state, for one message at a time.
template <class Real>
struct GhostCoder {
  using Word = std::conditional_t<sizeof(Real) == 8, std::uint64_t, std::uint32_t>;
  using Exponent = std::conditional_t<sizeof(Real) == 8, std::int16_t, std::int8_t>;
  using Fields = std::span<const BasicView<Real>>;
  static constexpr int kMostBits = std::numeric_limits<Real>::digits - 2;  // as kRounder allows
  // A double's miss is mostly noise, so a closer code would cost more time than it saves.
  static constexpr bool kCodesClosely = std::is_same_v<Real, float>;

  // Every message in one direction must pass once through coders with that end's `past`.
  GhostCoder(const GhostPlan& plan, PastMisses& past);

  // The room for the code of this many planes.
  Index most_bytes(Index planes) const;
  // Each is aligned to eight bytes.
  void begin_encoding(std::span<std::uint8_t> room, Index planes);
  void begin_decoding(std::span<std::uint8_t> given);

  // `below` has the lengths of the cells in plane j - 1. If a field's values in a plane are not all
  // finite, or are within 2^16 of overflowing, they arrive as zeros. It may read up to three cells
  // past the end of a row.
  void encode(Fields fields, Index j, const Spacing& below);
  void decode(Fields fields, Index j, const Spacing& below);
  // Closes the gap in the code, and returns its size, which is a multiple of eight.
  Index finish_encoding();
  // After the last plane. If not, the two ends' pasts have differed, and the ghosts are wrong.
  bool agrees_with_sender() const { return recall.digest == trailer_.digest; }
  // The rows and the bytes that will not be written again.
  std::array<ByteView, 2> settled() const;

  const GhostPlan& plan;
  BufferOf<Real> values, values_below;  // as rounded, by place
  BufferOf<Real> history;  // for each vector, a ring of planes: what nearer layers left
  BufferOf<Real> largest;  // a vector for each field: the sizes in the plane that is being encoded
  std::vector<Word> misses;          // of each cell, without gaps
  std::vector<Real> quanta, scales;  // for each field: its quantum, and the reciprocal
  Index planes_done = 0;

  // The code is the streams' rows, their bytes, and a trailer. Among the bytes,
  // each plane begins with its exponents, and any new weights for `recall`.
  std::span<std::uint8_t> code;
  std::uint8_t* first_byte = nullptr;
  BitStreams<Word> streams;
  GhostRecall recall;
  RiceCoder rice;

 private:
  struct Trailer {
    std::uint32_t rows = 0;
    std::uint32_t digest = 0;  // the sender's
  };

  Index most_rows(Index planes) const;
  void begin(std::span<std::uint8_t> given, Index rows);

  Trailer trailer_;  // of the message that is being decoded
};

}  // namespace millrace::inline kernels
