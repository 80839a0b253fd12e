// A code is a byte for each group of eight cells, giving its width in bits, and then eight
// interleaved streams of bits, one for each place in a group.
#include "kernels/flow/line_coding.hpp"

#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/line_coding.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::HWY_NAMESPACE {

using namespace flow;

using Words = hn::RebindToUnsigned<Doubles>;
using Word = hn::Vec<Words>;

constexpr Index kGroup = kVectorDoubles;
constexpr Index kParts = kGroup / kLanes;
constexpr int kBits = 64;

HWY_INLINE Index group_count(Index lines, Index nx) { return lines * ceil_div(nx, kGroup); }
HWY_INLINE Index words_of_widths(Index groups) { return round_up(ceil_div(groups, 8), kGroup); }
HWY_INLINE Index words_of_streams(Index bits) { return (bits / kBits + 1) * kGroup; }

HWY_INLINE Word sign_of(Word word) {
  return hn::BitCast(Words(), hn::BroadcastSignBit(hn::BitCast(hn::RebindToSigned<Words>(), word)));
}

// Between a double's bits and an integer that rises with it. It is its own inverse.
HWY_INLINE Word reorder(Word word) { return hn::Xor(word, hn::ShiftRight<1>(sign_of(word))); }
HWY_INLINE Word ordered(Vector value) { return reorder(hn::BitCast(Words(), value)); }

class Predictor {
 public:
  HWY_INLINE Predictor(const LineRun& run, Index line)
      : reference_(run.reference + line * run.reference_stride) {
    for (Index back = 1; back <= 2; ++back) {
      const Index from = std::max<Index>(line - back, 0);
      references_.at(back - 1) = run.reference + from * run.reference_stride;
      values_.at(back - 1) = line == 0 ? run.reference : run.first + from * run.stride;
    }
  }

  // A NaN's bits can depend on the instructions used, so it predicts zero.
  HWY_INLINE Word at(Index i) const {
    const Vector last = load(values_[0] + i) - load(references_[0] + i);
    const Vector before = load(values_[1] + i) - load(references_[1] + i);
    const Vector value = load(reference_ + i) + (last + (last - before));
    return ordered(hn::IfThenZeroElse(hn::IsNaN(value), value));
  }

 private:
  const double* reference_;
  std::array<const double*, 2> values_{};
  std::array<const double*, 2> references_{};
};

Index longest_code(Index lines, Index nx) {
  const Index groups = group_count(lines, nx);
  return words_of_widths(groups) + words_of_streams(groups * kBits);
}

Index encode_lines(const LineRun& run, std::uint64_t* code) {
  const Index nx = run.nx;
  const Index head = words_of_widths(group_count(run.lines, nx));
  std::fill_n(code, head + kGroup, 0);
  auto* widths = reinterpret_cast<std::uint8_t*>(code);
  std::uint64_t place = 0;
  for (Index line = 0; line < run.lines; ++line) {
    const Predictor predictor(run, line);
    const double* values = run.first + line * run.stride;
    for (Index group = 0; group < nx; group += kGroup) {
      std::uint64_t* to = code + head + place / kBits * kGroup;
      const auto shift = static_cast<int>(place % kBits);
      Word any = hn::Zero(Words());
      for (Index part = 0; part < kParts; ++part, to += kLanes) {
        const Index i = group + part * kLanes;
        const Word miss = ordered(load(values + i)) - predictor.at(i);
        Word folded = hn::Xor(hn::ShiftLeft<1>(miss), sign_of(miss));
        if (HWY_UNLIKELY(i + kLanes > nx))
          folded = hn::IfThenElseZero(hn::FirstN(Words(), std::max<Index>(nx - i, 0)), folded);
        any = hn::Or(any, folded);
        hn::StoreU(hn::Or(hn::LoadU(Words(), to), hn::ShiftLeftSame(folded, shift)), Words(), to);
        hn::StoreU(hn::ShiftRightSame(hn::ShiftRight<1>(folded), kBits - 1 - shift), Words(),
                   to + kGroup);
      }
      const auto width = std::bit_width(hn::GetLane(hn::MaxOfLanes(Words(), any)) | 1);
      *widths++ = static_cast<std::uint8_t>(width);
      place += width;
    }
  }
  return head + words_of_streams(static_cast<Index>(place));
}

bool decode_lines(const LineRun& run, std::span<const std::uint64_t> code) {
  const Index nx = run.nx;
  const Index groups = group_count(run.lines, nx);
  const Index head = words_of_widths(groups);
  if (std::ssize(code) < head) return false;
  const auto* widths = reinterpret_cast<const std::uint8_t*>(code.data());
  Index bits = 0;
  for (const std::uint8_t width : std::span(widths, groups)) {
    if (width == 0 || width > kBits) return false;
    bits += width;
  }
  if (std::ssize(code) != head + words_of_streams(bits)) return false;

  std::uint64_t place = 0;
  for (Index line = 0; line < run.lines; ++line) {
    const Predictor predictor(run, line);
    double* values = run.first + line * run.stride;
    for (Index group = 0; group < nx; group += kGroup) {
      const int width = *widths++;
      const auto shift = static_cast<int>(place % kBits);
      const std::uint64_t* low = code.data() + head + place / kBits * kGroup;
      place += width;
      // The same words again if the group ends within them; the mask drops what they add.
      const std::uint64_t* high = code.data() + head + place / kBits * kGroup;
      const Word mask = hn::Set(Words(), ~std::uint64_t{0} >> (kBits - width));
      for (Index part = 0; part < kGroup; part += kLanes) {
        const Word folded = hn::And(
            mask, hn::Or(hn::ShiftRightSame(hn::LoadU(Words(), low + part), shift),
                         hn::ShiftLeftSame(hn::ShiftLeft<1>(hn::LoadU(Words(), high + part)),
                                           kBits - 1 - shift)));
        const Word miss =
            hn::Xor(hn::ShiftRight<1>(folded), sign_of(hn::ShiftLeft<kBits - 1>(folded)));
        const Index i = group + part;
        store(hn::BitCast(Doubles(), reorder(predictor.at(i) + miss)), values + i);
      }
    }
    wrap_line(values, nx);
  }
  return true;
}

}  // namespace millrace::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace {

HWY_EXPORT(longest_code);
HWY_EXPORT(encode_lines);
HWY_EXPORT(decode_lines);

Index longest_code(Index lines, Index nx) { return HWY_DYNAMIC_DISPATCH(longest_code)(lines, nx); }

Index encode_lines(const LineRun& run, std::uint64_t* code) {
  return HWY_DYNAMIC_DISPATCH(encode_lines)(run, code);
}

bool decode_lines(const LineRun& run, std::span<const std::uint64_t> code) {
  return HWY_DYNAMIC_DISPATCH(decode_lines)(run, code);
}

}  // namespace millrace
#endif
