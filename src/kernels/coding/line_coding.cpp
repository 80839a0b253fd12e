// A code is a head, the low halves, the widths of the misses, and the packed misses. Long lines are
// cut into pieces, and it goes through every line's first piece before the second.
#include "kernels/coding/line_coding.hpp"

#include <numeric>
#include <utility>

#include "kernels/coding/line_fit.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/coding/line_coding.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/coding/bit_packing-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::line_coding {

using namespace packing;

constexpr Index kLevels = LineHistory::kLevels;
constexpr Index kTogether = LineHistory::kCellsTogether;
static_assert(kTogether == kPair && kTogether <= 2 * kVectorDoubles);
// What passes from a line to the next then stays in the first cache.
constexpr Index kLongestPiece = 1280;
// The next line is fetched into the second cache, and this line, by so many cells, into the first.
constexpr Index kHistoryAhead = 64;
constexpr Index kLowsAhead = 512;

using Words = hn::CappedTag<CodeWord, kTogether>;
using Floats = hn::Rebind<float, Words>;
using Integers = hn::RebindToSigned<Words>;
using Word = hn::Vec<Words>;
using Float = hn::Vec<Floats>;
constexpr Index kLanes = hn::MaxLanes(Words());

struct Head {
  LineWeights weights{};
  CodeWord sum = 0;  // of the high halves: it tells if the two ends' histories differ
};
static_assert(sizeof(Head) <= kCodeAlignment * sizeof(CodeWord));

// Where the parts of a code begin.
struct Parts {
  HWY_INLINE Parts(Index lines, Index nx)
      : pairs(lines * ceil_div(nx, kPair)),
        widths(lows + lines * round_up(nx, kPair)),
        streams(widths + round_up(ceil_div(pairs, sizeof(CodeWord)), kGroup)) {}
  HWY_INLINE Index end(Index stream_words) const {
    return round_up(streams + stream_words, kCodeAlignment);
  }

  Index pairs;
  Index lows = kCodeAlignment;
  Index widths;
  Index streams;
};

constexpr CodeWord kMagnitude = 0x7fffffff;
// In a double's high half: one in the exponent, and the excess of its bias over a float's.
constexpr CodeWord kDoubling = 1 << 20;
constexpr CodeWord kBiasExcess = (1023 - 127) * kDoubling;

HWY_INLINE Word all(CodeWord value) { return hn::Set(Words(), value); }
HWY_INLINE Word sign_of(Word word) {
  return hn::BitCast(Words(), hn::BroadcastSignBit(hn::BitCast(Integers(), word)));
}

// Between a high half and an integer that rises with it. It is its own inverse.
HWY_INLINE Word reorder(Word high) { return hn::Xor(high, hn::ShiftRight<1>(sign_of(high))); }

// Between a signed number and one that is small when that is near zero.
HWY_INLINE Word fold(Word miss) { return hn::Xor(hn::ShiftLeft<1>(miss), sign_of(miss)); }
HWY_INLINE Word unfold(Word folded) {
  return hn::Xor(hn::ShiftRight<1>(folded), sign_of(hn::ShiftLeft<31>(folded)));
}

// Zero outside 2^-64 to 2^64. So a prediction is never a NaN, whose bits depend on the processor.
HWY_INLINE Float to_float(Word high, Word low) {
  const Word magnitude = hn::And(high, all(kMagnitude));
  const auto in_range = hn::Lt(magnitude - all((1023 - 64) * kDoubling), all(128 * kDoubling));
  const Word bits = hn::Or(hn::ShiftLeft<3>(magnitude - all(kBiasExcess)), hn::ShiftRight<29>(low));
  return hn::BitCast(Floats(), hn::IfThenElseZero(in_range, hn::Or(bits, high - magnitude)));
}

HWY_INLINE Word to_reordered_high(Float value) {
  const Word bits = hn::BitCast(Words(), value);
  const Word magnitude = hn::And(bits, all(kMagnitude));
  const Word high = hn::Xor(hn::ShiftRight<3>(magnitude) + all(kBiasExcess), sign_of(bits));
  return hn::IfThenZeroElse(hn::Eq(magnitude, all(0)), high);
}

HWY_INLINE Word within(Word word, Index cells_left) {
  if (HWY_LIKELY(cells_left >= kLanes)) return word;
  return hn::IfThenElseZero(hn::FirstN(Words(), std::max<Index>(cells_left, 0)), word);
}

// One piece of one line.
struct Piece {
  CodeWord* halves;  // of its doubles
  Index cells;
  Index padded;
  std::array<float*, kLevels> history;  // by age
  // Of the piece that comes next.
  const double* coming;
  const float* coming_history;
};

// Takes the same piece of each line in turn, and the same steps at both ends of a link.
class Predictor {
 public:
  HWY_INLINE Predictor(const LineWeights& weights, Index padded) : weights_(weights) {
    std::fill_n(for_next_, padded, 0.0F);
    std::fill_n(for_second_, padded, 0.0F);
  }

  // `settle(i, prediction)` returns the true values of the cells from i on.
  template <class Settle>
  HWY_INLINE void pass(const Piece piece, const Settle& settle) {
    Float weights[kLinesWeighed][kLevels];
    for (Index back = 0; back < kLinesWeighed; ++back)
      for (Index age = 0; age < kLevels; ++age)
        weights[back][age] = hn::Set(Floats(), weights_[back][age]);

    for (Index i = 0; i < piece.padded; i += kLanes) {
      const Index kept = (i - i % kTogether) * kLevels + i % kTogether;
      if (i % kTogether == 0) fetch_next(piece, i);
      Float past[kLevels];
#pragma GCC unroll 4
      for (Index age = 0; age < kLevels; ++age)
        past[age] = hn::LoadU(Floats(), piece.history[age] + kept);
      const Float changes[]{past[0] - past[1], past[1] - past[2], past[2] - past[3]};
      const auto weighed = [&](Index back) HWY_ATTR {
        return weights[back][1] * changes[0] +
               (weights[back][2] * changes[1] + weights[back][3] * changes[2]);
      };
      const Float prediction = past[0] + (weighed(0) + hn::Load(Floats(), for_next_ + i));
      const Float value = settle(i, to_reordered_high(prediction));
      const Float change = value - past[0];
      hn::Store(weights[1][0] * change + (weighed(1) + hn::Load(Floats(), for_second_ + i)),
                Floats(), for_next_ + i);
      hn::Store(weights[2][0] * change + weighed(2), Floats(), for_second_ + i);
      hn::StoreU(value, Floats(), piece.history.back() + kept);
    }
  }

 private:
  HWY_INLINE static void fetch_next(const Piece& piece, Index i) {
    __builtin_prefetch(piece.coming + i, 0, 2);
    __builtin_prefetch(piece.coming + i + kVectorDoubles, 0, 2);
#pragma GCC unroll 4
    for (Index level = 0; level < kLevels; ++level) {
      __builtin_prefetch(piece.coming_history + i * kLevels + level * kTogether, 0, 2);
      __builtin_prefetch(piece.history[level] + (i + kHistoryAhead) * kLevels);
    }
  }

  // What the lines so far add to the predictions of the next two.
  HWY_ALIGN float for_next_[kLongestPiece];
  HWY_ALIGN float for_second_[kLongestPiece];
  LineWeights weights_;
};

// Calls body(predictor, piece) in the order of the code, and then ages the histories.
template <class Body>
HWY_INLINE void for_each_piece(const LineRun& run, const LineWeights& weights, const Body& body) {
  const Index lines = std::ssize(run.histories);
  const Index longest = round_up(ceil_div(run.nx, ceil_div(run.nx, kLongestPiece)), kTogether);
  for (Index begin = 0; begin < run.nx; begin += longest) {
    const Index cells = std::min(longest, run.nx - begin);
    const Index padded = round_up(cells, kTogether);
    Predictor predictor(weights, padded);
    for (Index line = 0; line < lines; ++line) {
      const Index next = std::min(line + 1, lines - 1);
      Piece piece{reinterpret_cast<CodeWord*>(run.first + line * run.stride + begin),
                  cells,
                  padded,
                  {},
                  run.first + next * run.stride + begin,
                  run.histories[next]->values + begin * kLevels};
      for (Index age = 0; age < kLevels; ++age)
        piece.history.at(age) = remembered(*run.histories[line], age, begin);
      body(predictor, piece);
    }
  }
  for (LineHistory* history : run.histories) history->newest = wrap(history->newest - 1, kLevels);
}

// It may wrap round, which the compiler's own sum of lanes may not.
HWY_INLINE CodeWord total(Word sums) {
  std::array<CodeWord, kLanes> lanes{};
  hn::StoreU(sums, Words(), lanes.data());
  return std::reduce(lanes.begin(), lanes.end());
}

HWY_INLINE Index encode(const LineRun& run, CodeWord* code) {
  const Parts parts(std::ssize(run.histories), run.nx);
  Head head{fit_weights(run)};
  std::fill_n(code, parts.lows, 0);
  std::fill_n(code + parts.streams - kGroup, kGroup, 0);
  Packer packer(reinterpret_cast<std::uint8_t*>(code + parts.widths), code + parts.streams);
  CodeWord* next_lows = code + parts.lows;
  HWY_ALIGN CodeWord misses[kLongestPiece];
  for_each_piece(run, head.weights, [&](Predictor& predictor, const Piece piece) HWY_ATTR {
    CodeWord* const lows = std::exchange(next_lows, next_lows + piece.padded);
    Word sums = all(0);
    predictor.pass(piece, [&](Index i, Word prediction) HWY_ATTR {
      __builtin_prefetch(lows + i + kLowsAhead, 1);
      Word low;
      Word high;
      hn::LoadInterleaved2(Words(), piece.halves + 2 * i, low, high);
      low = within(low, piece.cells - i);
      high = within(high, piece.cells - i);
      hn::StoreU(low, Words(), lows + i);
      hn::Store(fold(reorder(high) - prediction), Words(), misses + i);
      sums += high;
      return to_float(high, low);
    });
    head.sum += total(sums);
    packer.put(misses, piece.padded);
  });
  std::memcpy(code, &head, sizeof head);
  const Index end = parts.end(packer.words());
  std::fill(code + parts.streams + packer.words(), code + end, 0);
  return end;
}

HWY_INLINE bool decode(const LineRun& run, std::span<const CodeWord> code) {
  const Index lines = std::ssize(run.histories);
  const Parts parts(lines, run.nx);
  if (std::ssize(code) < parts.end(stream_words(0))) return false;
  Head head;
  std::memcpy(static_cast<void*>(&head), code.data(), sizeof head);
  Unpacker unpacker(reinterpret_cast<const std::uint8_t*>(&code[parts.widths]),
                    &code[parts.streams], std::ssize(code) - parts.streams);
  const CodeWord* next_lows = &code[parts.lows];
  CodeWord sum = 0;
  HWY_ALIGN CodeWord misses[kLongestPiece];
  for_each_piece(run, head.weights, [&](Predictor& predictor, const Piece piece) HWY_ATTR {
    const CodeWord* const lows = std::exchange(next_lows, next_lows + piece.padded);
    unpacker.take(misses, piece.padded);
    Word sums = all(0);
    predictor.pass(piece, [&](Index i, Word prediction) HWY_ATTR {
      __builtin_prefetch(lows + i + kLowsAhead);
      const Word low = hn::LoadU(Words(), lows + i);
      const Word high = reorder(prediction + unfold(hn::Load(Words(), misses + i)));
      hn::StoreInterleaved2(low, high, Words(), piece.halves + 2 * i);
      sums += high;
      return to_float(high, low);
    });
    sum += total(sums);
  });
  for (Index line = 0; line < lines; ++line) wrap_line(run.first + line * run.stride, run.nx);
  return sum == head.sum && std::ssize(code) == parts.end(unpacker.words());
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::line_coding

namespace millrace::inline kernels::HWY_NAMESPACE {

Index longest_code(Index lines, Index nx) {
  const line_coding::Parts parts(lines, nx);
  return parts.end(packing::stream_words(2 * parts.pairs * packing::kBits));
}

Index encode_lines(const LineRun& run, CodeWord* code) { return line_coding::encode(run, code); }

bool decode_lines(const LineRun& run, std::span<const CodeWord> code) {
  return line_coding::decode(run, code);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(longest_code);
HWY_EXPORT(encode_lines);
HWY_EXPORT(decode_lines);

Index longest_code(Index lines, Index nx) { return HWY_DYNAMIC_DISPATCH(longest_code)(lines, nx); }

Index encode_lines(const LineRun& run, CodeWord* code) {
  return HWY_DYNAMIC_DISPATCH(encode_lines)(run, code);
}

bool decode_lines(const LineRun& run, std::span<const CodeWord> code) {
  return HWY_DYNAMIC_DISPATCH(decode_lines)(run, code);
}

}  // namespace millrace::inline kernels
#endif
