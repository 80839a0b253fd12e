#include "kernels/coding/exact_coding.hpp"

#include <xmmintrin.h>

#include <cstring>
#include <memory>
#include <utility>

#include "base/buffer.hpp"
#include "base/dispatch.hpp"
#include "kernels/coding/fading_weights.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/coding/exact_coding.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

#include "kernels/coding/bit_streams-inl.hpp"
#include "kernels/coding/running_difference-inl.hpp"
#include "kernels/coding/uneven_streams-inl.hpp"
#include "kernels/fused-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

using Word = BrickCoder::Word;
using Code = BrickCoder::Code;
using Scratch = BrickCoder::Scratch;
using Streams = BitStreams<Word>;

constexpr Index kGroup = Streams::kLanes;
constexpr Index kHeadWords = 2;  // the checksum, and the largest exponent
constexpr int kFirstWidth = 21;
constexpr Word kSign = Word{1} << 31;

// The fades of the orders 0, 1, ... The first planes and rows take the lower orders.
constexpr std::array kFadesInY{0.0, 1.0, 0.9, 0.7};
constexpr std::array kFadesInZ{0.0, 1.0, 0.95, 0.87, 0.8, 0.72, 0.65};
constexpr int kOrderInY = kFadesInY.size() - 1;
constexpr int kOrderInZ = kFadesInZ.size() - 1;

template <std::size_t Orders>
constexpr auto weights_by_order(const std::array<double, Orders>& fades) {
  std::array<std::array<float, Orders - 1>, Orders> weights{};
  for (std::size_t order = 0; order < Orders; ++order)
    weights[order] = fading_weights<float, Orders - 1>(static_cast<int>(order), fades[order]);
  return weights;
}
constexpr auto kWeightsInY = weights_by_order(kFadesInY);
constexpr auto kWeightsInZ = weights_by_order(kFadesInZ);

using Tag = hn::CappedTag<Word, kGroup>;
using Words = hn::Vec<Tag>;
constexpr Tag kTag{};
constexpr hn::RebindToSigned<Tag> kSigned{};
constexpr hn::RebindToFloat<Tag> kFloats{};
constexpr Index kLanes = hn::MaxLanes(kTag);

HWY_INLINE Words all(Word word) { return hn::Set(kTag, word); }

// A prediction is under 2^31, so it needs none of the steps by which ConvertTo clamps it.
HWY_INLINE Words whole_part(hn::Vec<decltype(kFloats)> values) {
#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128
  return hn::BitCast(kTag, hn::ConvertTo(kSigned, values));
#else
  using Integers = std::int32_t __attribute__((vector_size(sizeof values.raw)));
  return {reinterpret_cast<decltype(Words::raw)>(__builtin_convertvector(values.raw, Integers))};
#endif
}

// Gives a row's misses from its coarse parts, or the other way. The planes below predict a value,
// the rows before predict what that leaves, and a miss is the change along x of what both leave.
// Each sum is in float, in a fixed order. Lanes past the end of a line write where the next line
// then does.
class Prediction {
 public:
  HWY_INLINE Prediction(Scratch& scratch, const Box& brick)
      : planes_(brick.y.size()), line_(brick.x.size()), pitch_(room_of_row(brick)) {
    const Index zeros = round_up(kOrderInY * line_, kGroup);
    const Index size = zeros + (1 + std::ssize(history_)) * pitch_;
    coarse_ = zeroed(scratch.rows, size) + zeros;
    misses_ = zeroed(scratch.misses, pitch_);
    for (Index n = 0; n < std::ssize(history_); ++n) history_[n] = coarse_ + (1 + n) * pitch_;
  }

  static Index room_of_row(const Box& brick) {
    return (Streams::groups_for(brick.y.size() * brick.x.size()) + 1) * kGroup;
  }

  float* coarse() const { return coarse_; }
  Word* misses() const { return misses_; }

  template <bool Encodes>
  HWY_INLINE void code_row() {
    const auto in_z = kWeightsInZ[std::min<Index>(rows_done_++, kOrderInZ)];
    std::rotate(history_.begin(), history_.end() - 1, history_.end());
    const auto history = history_;
    const Index line = line_;
    float* const coarse = coarse_;
    Word* const misses = misses_;
    for (Index j = 0; j < planes_; ++j) {
      const auto in_y = kWeightsInY[std::min<Index>(j, kOrderInY)];
      RunningDifference<Tag> along_line;
      for (Index n = j * line, end = n + line; n < end; n += kLanes) {
        auto from_below = hn::Set(kFloats, in_y[0]) * hn::LoadU(kFloats, coarse + n - line);
#pragma GCC unroll 8
        for (int m = 1; m < kOrderInY; ++m)
          from_below = multiply_add(hn::Set(kFloats, in_y[m]),
                                    hn::LoadU(kFloats, coarse + n - (m + 1) * line), from_below);
        auto rest = hn::Set(kFloats, in_z[0]) * hn::LoadU(kFloats, history[1] + n);
#pragma GCC unroll 8
        for (int m = 1; m < kOrderInZ; ++m)
          rest =
              multiply_add(hn::Set(kFloats, in_z[m]), hn::LoadU(kFloats, history[m + 1] + n), rest);
        const auto predicted = whole_part(from_below + rest);
        hn::Vec<decltype(kFloats)> value;
        if constexpr (Encodes) {
          value = hn::LoadU(kFloats, coarse + n);
          hn::StoreU(along_line.of(whole_part(value) - predicted), kTag, misses + n);
        } else {
          const Words miss = along_line.undo(hn::LoadU(kTag, misses + n));
          value = hn::ConvertTo(kFloats, hn::BitCast(kSigned, miss + predicted));
          hn::StoreU(value, kFloats, coarse + n);
        }
        hn::StoreU(value - from_below, kFloats, history[0] + n);
      }
    }
    if (Encodes) hn::StoreU(hn::Zero(kTag), kTag, misses_ + planes_ * line);
  }

 private:
  // It begins on a cache line.
  template <class T>
  static T* zeroed(std::vector<T>& room, Index size) {
    room.assign(size + kGroup, 0);
    void* first = room.data();
    std::size_t bytes = room.size() * sizeof(T);
    return static_cast<T*>(std::align(Streams::kRowBytes, size * sizeof(T), first, bytes));
  }

  Index planes_, line_, pitch_;
  Index rows_done_ = 0;
  float* coarse_;
  Word* misses_;
  std::array<float*, kOrderInZ + 1> history_;  // the present row first
};

template <class Real>
class BrickKernels {
 public:
  using Cells = BasicView<const Real>;

  struct Survey {
    Word checksum;
    Word exponent;  // the largest, and such that a word of zeros is tiny
  };

  // The checksum adds (w ^ w >> 16) (2 n + 1) for word number n, w. So it also tells words that
  // have changed places, and two signs that have flipped.
  static HWY_FLATTEN Survey survey(const Cells& cells) {
    const Index count = cells.box.x.size() * kWords;
    const Words holds_exponent =
        hn::IfThenElseZero((hn::Iota(kTag, 0) & all(kWords - 1)) == all(kWords - 1), all(~kSign));
    Words sums = hn::Zero(kTag);
    auto largest = hn::Zero(kSigned);
    Word factor = 1, sum = 0, size = 0;
    const Index in_vectors = kLanes >= kWords ? count & -kLanes : 0;
    for (Index j = cells.box.y.begin; j < cells.box.y.end; ++j) {
      for (Index k = cells.box.z.begin; k < cells.box.z.end; ++k) {
        const auto* const line = reinterpret_cast<const Word*>(cells.line(j, k));
        Words factors = all(factor) + hn::ShiftLeft<1>(hn::Iota(kTag, 0));
        for (Index n = 0; n < in_vectors; n += kLanes) {
          const Words words = hn::LoadU(kTag, line + n);
          sums = sums + (words ^ hn::ShiftRight<16>(words)) * factors;
          factors = factors + all(2 * kLanes);
          largest = hn::Max(largest, hn::BitCast(kSigned, words & holds_exponent));
        }
        for (Index n = in_vectors; n < count; ++n) {
          Word word = 0;
          std::memcpy(&word, line + n, sizeof word);
          sum += (word ^ word >> 16) * static_cast<Word>(factor + 2 * n);
          if (n % kWords == kWords - 1) size = std::max(size, word & ~kSign);
        }
        factor += 2 * count;
      }
    }
    size = std::max<Word>(size, hn::GetLane(hn::MaxOfLanes(kSigned, largest)));
    std::array<Word, kLanes> parts;  // SumOfLanes adds them as signed, which may overflow
    hn::StoreU(sums, kTag, parts.data());
    for (const Word part : parts) sum += part;
    return {sum, std::max<Word>(size >> kFraction, kFraction)};
  }

  static Word checksum(const Cells& cells) { return survey(cells).checksum; }

  static HWY_FLATTEN Code encode(Scratch& scratch, const Cells& cells) {
    const Box& box = cells.box;
    const Parts parts(box);
    const auto [checksum, exponent] = survey(cells);
    const Index groups = parts.groups * box.z.size();
    grow(scratch.fine, (groups + 2) * kGroup);
    grow(scratch.code, parts.streams + (groups * 5 / 4 + 2) * kGroup + std::ssize(scratch.fine));
    Word* const code = scratch.code.data();
    code[0] = checksum;
    code[1] = exponent;
    code[parts.lowers - 1] = 0;  // the widths may not fill it
    begin_streams(scratch, code, std::ssize(scratch.code), parts);

    Prediction prediction(scratch, box);
    auto fine = Fine::to_write(scratch.fine.data());
    Word* lowers = code + parts.lowers;
    for (Index k = box.z.begin; k < box.z.end; ++k) {
      gather(cells, k, prediction.coarse(), lowers);
      split(prediction.coarse(), parts.groups * kGroup, exponent, fine);
      prediction.code_row<true>();
      BitCursor(scratch.streams).write_plane(prediction.misses());
    }
    Word* const end =
        std::copy(scratch.fine.data(), fine.finish(),
                  code + parts.streams + (scratch.streams.bits / Streams::kWordBits + 1) * kGroup);
    if (end - code < kHeadWords + box.size() * kWords) return {code, end};

    Word* plain = code + kHeadWords;
    for (Index j = box.y.begin; j < box.y.end; ++j)
      for (Index k = box.z.begin; k < box.z.end; ++k, plain += box.x.size() * kWords)
        std::memcpy(plain, cells.line(j, k), box.x.size() * sizeof(Real));
    return {code, plain};
  }

  static HWY_FLATTEN void decode(Scratch& scratch, Code code, const BasicView<Real>& cells) {
    const Box& box = cells.box;
    const Parts parts(box);
    if (std::ssize(code) == kHeadWords + box.size() * kWords)
      return void(std::memcpy(cells.first, &code[kHeadWords], box.size() * sizeof(Real)));
    if (std::ssize(code) < parts.streams + kGroup)
      return void(std::fill_n(cells.first, box.size(), 0));
    begin_streams(scratch, const_cast<Word*>(code.data()), std::ssize(code), parts);

    const Index pitch = parts.groups * kGroup;
    const Index row_cells = box.y.size() * box.x.size();
    grow(scratch.uppers, pitch * box.z.size());
    Prediction prediction(scratch, box);
    for (Index k = 0; k < box.z.size(); ++k) {
      BitCursor(scratch.streams).read_plane(prediction.misses());
      prediction.code_row<false>();
      Word* const row = &scratch.uppers[k * pitch];
      std::memcpy(row, prediction.coarse(), row_cells * sizeof(Word));
      std::fill(row + row_cells, row + pitch, 0);
    }
    auto fine = Fine::to_read(code);
    for (Index k = box.z.size() - 1; k >= 0; --k) {
      Word* const row = &scratch.uppers[k * pitch];
      join(row, pitch, code[1], fine);
      scatter(row, &code[parts.lowers + k * row_cells * (kWords - 1)], cells, box.z.begin + k);
    }
  }

 private:
  // A double is coded by its upper word, which is like a float with more bits of exponent.
  static constexpr Index kWords = sizeof(Real) / sizeof(Word);
  static constexpr int kFraction = kWords == 1 ? 23 : 20;
  static constexpr Word kLeadingOne = Word{1} << kFraction;
  using Fine = UnevenStreams;
  static constexpr Fine::Tag kFine{};

  static HWY_INLINE Fine::Words each(Word word) { return hn::Set(kFine, word); }

  // Where they begin in the code, after its head and the widths.
  struct Parts {
    explicit Parts(const Box& box)
        : groups(Streams::groups_for(box.y.size() * box.x.size())),
          lowers(kHeadWords + ceil_div(box.z.size() * groups / 2, Index{sizeof(Word)})),
          streams(lowers + box.size() * (kWords - 1)) {}

    Index groups;  // of a row
    Index lowers;
    Index streams;
  };

  static HWY_INLINE void grow(std::vector<Word>& words, Index size) {
    words.resize(std::max(std::ssize(words), size));
  }

  static HWY_INLINE void begin_streams(Scratch& scratch, Word* code, Index words,
                                       const Parts& parts) {
    Streams& streams = scratch.streams;
    streams.widths.assign(parts.groups, kFirstWidth);
    streams.next_byte = reinterpret_cast<std::uint8_t*>(code + kHeadWords);
    streams.rows = code + parts.streams;
    streams.last_row = (words - parts.streams) / kGroup - 1;
    streams.bits = 0;
  }

  static HWY_INLINE void gather(const Cells& cells, Index k, float* uppers, Word*& lowers) {
    const Index ahead = Bricks::kPlanes * cells.stride_y;  // to a brick that will soon follow
    const Index count = cells.box.x.size();
    for (Index j = cells.box.y.begin; j < cells.box.y.end; ++j, uppers += count) {
      const Real* __restrict const line = cells.line(j, k);
      for (Index n = 0; n < count; n += kVectorValues<Real>)
        __builtin_prefetch(line + ahead + n, 0, 2);
      __builtin_prefetch(line + ahead + count - 1, 0, 2);
      if constexpr (kWords == 1) {
        std::memcpy(uppers, line, count * sizeof(Word));
      } else {
        float* __restrict const upper = uppers;
        Word* __restrict const lower = std::exchange(lowers, lowers + count);
        for (Index n = 0; n < count; ++n) {
          const auto bits = std::bit_cast<std::uint64_t>(line[n]);
          upper[n] = std::bit_cast<float>(static_cast<Word>(bits >> 32));
          lower[n] = static_cast<Word>(bits);
        }
      }
    }
  }

  static HWY_INLINE void scatter(const Word* __restrict uppers, const Word* __restrict lowers,
                                 const BasicView<Real>& cells, Index k) {
    const Index count = cells.box.x.size();
    for (Index j = cells.box.y.begin; j < cells.box.y.end; ++j, uppers += count) {
      Real* __restrict const line = cells.line(j, k);
      if constexpr (kWords == 1) {
        std::memcpy(line, uppers, count * sizeof(Word));
      } else {
        for (Index n = 0; n < count; ++n)
          line[n] = std::bit_cast<Real>(std::uint64_t{uppers[n]} << 32 | lowers[n]);
        lowers += count;
      }
    }
  }

  // Four groups of fine bits go into their streams as one, if they are short enough. `shifts` are
  // by how much their exponents are less than the largest.
  struct Quartet {
    static constexpr Index kValues = 4 * Fine::kLanes;
    static constexpr Index kVectors = kValues / Fine::kPart;

    HWY_INLINE Fine::Words length(Index part) const {
      return (shift(0, part) + shift(1, part)) + (shift(2, part) + shift(3, part));
    }
    HWY_INLINE Fine::Words shift(Index group, Index part) const {
      return shifts[group * Fine::kParts + part];
    }
    // Then no shift is over 15, so no value is tiny.
    HWY_INLINE bool is_short() const {
      auto excess = hn::Zero(kFine);
      for (Index part = 0; part < Fine::kParts; ++part)
        excess = excess | hn::ShiftRight<1>(length(part)) | (shift(0, part) | shift(1, part)) |
                 (shift(2, part) | shift(3, part));
      return hn::AllTrue(kFine, hn::ShiftRight<4>(excess) == hn::Zero(kFine));
    }

    std::array<Fine::Words, kVectors> shifts;
  };

  // What a word's exponent gains as it becomes that of a coarse part.
  static HWY_INLINE Word rise(Word exponent) { return 127 + kFraction - exponent; }

  // Of a word whose fine bits are zeros, and which is not tiny.
  static HWY_INLINE Fine::Words as_coarse(Fine::Words word, Word exponent) {
    if constexpr (kFraction == 23) return word + each(rise(exponent) << 23);
    return (hn::ShiftLeft<23 - kFraction>(word + each(rise(exponent) << kFraction)) &
            each(~kSign)) |
           (word & each(kSign));
  }
  static HWY_INLINE Fine::Words as_word(Fine::Words coarse, Word exponent) {
    if constexpr (kFraction == 23) return coarse - each(rise(exponent) << 23);
    return (hn::ShiftRight<24 - kFraction>(coarse + coarse) - each(rise(exponent) << kFraction)) |
           (coarse & each(kSign));
  }

  // A word under two quanta is *tiny*. Its coarse part is 1 or -1, and all its bits but the sign
  // are fine ones. But a word of zeros has the coarse part 0, and no fine bits.
  static HWY_INLINE hn::Mask<Fine::Tag> is_tiny(Fine::Words shift) {
    return hn::Min(shift, each(kFraction)) == each(kFraction);
  }
  static HWY_INLINE Fine::Words fine_length(Fine::Words shift, Fine::Words value) {
    return hn::IfThenZeroElse(value == hn::Zero(kFine),
                              hn::IfThenElse(is_tiny(shift), each(31), shift));
  }
  static HWY_INLINE Fine::Words lowest(Fine::Words word, Fine::Words length) {
    return hn::AndNot(each(~Word{0}) << length, word);
  }

  // Words become the bits of their coarse parts as floats.
  static HWY_INLINE void split(float* row, Index count, Word exponent, Fine& streams) {
    const hn::RebindToFloat<Fine::Tag> floats;
    Fine fine = streams;
    for (float* const end = row + count; row < end; row += Quartet::kValues) {
      const auto word_at = [row, floats](Index n) HWY_ATTR {
        return hn::BitCast(kFine, hn::LoadU(floats, row + n * Fine::kPart));
      };
      const auto store = [row, floats](Index n, Fine::Words coarse) HWY_ATTR {
        hn::StoreU(hn::BitCast(floats, coarse), floats, row + n * Fine::kPart);
      };
      Quartet quartet;
      for (Index n = 0; n < Quartet::kVectors; ++n)
        quartet.shifts[n] = each(exponent) - hn::ShiftRight<kFraction + 1>(word_at(n) + word_at(n));
      if (quartet.is_short()) [[likely]] {
        for (Index part = 0; part < Fine::kParts; ++part) {
          auto joined = hn::Zero(kFine);
          for (Index n = part; n < Quartet::kVectors; n += Fine::kParts) {
            const auto word = word_at(n), bits = lowest(word, quartet.shifts[n]);
            store(n, as_coarse(word ^ bits, exponent));
            joined = n == part ? bits : (joined << quartet.shifts[n]) | bits;
          }
          fine.put(part, joined, quartet.length(part));
        }
        continue;
      }
      for (Index n = 0; n < Quartet::kVectors; ++n) {
        const auto word = word_at(n), length = fine_length(quartet.shifts[n], word);
        const auto bits = lowest(word, length);
        const auto coarse = hn::IfThenElse(is_tiny(quartet.shifts[n]),
                                           each(std::bit_cast<Word>(1.0F)) | (word & each(kSign)),
                                           as_coarse(word ^ bits, exponent));
        store(n, hn::IfThenZeroElse(word == hn::Zero(kFine), coarse));
        fine.put(n % Fine::kParts, bits, length);
      }
    }
    streams = fine;
  }

  // Undoes that, from the row's end.
  static HWY_INLINE void join(Word* row, Index count, Word exponent, Fine& streams) {
    Fine fine = streams;
    for (Word* place = row + count; place > row;) {
      place -= Quartet::kValues;
      const auto coarse_at = [place](Index n)
                                 HWY_ATTR { return hn::LoadU(kFine, place + n * Fine::kPart); };
      Quartet quartet;
      for (Index n = 0; n < Quartet::kVectors; ++n)
        quartet.shifts[n] = each(127 + kFraction) - hn::ShiftRight<24>(coarse_at(n) + coarse_at(n));
      if (quartet.is_short()) [[likely]] {
        for (Index part = Fine::kParts - 1; part >= 0; --part) {
          auto joined = fine.take(part, quartet.length(part));
          for (Index n = Quartet::kVectors - Fine::kParts + part; n >= 0; n -= Fine::kParts) {
            hn::StoreU(as_word(coarse_at(n), exponent) | lowest(joined, quartet.shifts[n]), kFine,
                       place + n * Fine::kPart);
            joined = joined >> quartet.shifts[n];
          }
        }
        continue;
      }
      for (Index n = Quartet::kVectors - 1; n >= 0; --n) {
        const auto coarse = coarse_at(n);
        const auto upper = hn::IfThenElse(is_tiny(quartet.shifts[n]), coarse & each(kSign),
                                          as_word(coarse, exponent));
        hn::StoreU(upper | fine.take(n % Fine::kParts, fine_length(quartet.shifts[n], coarse)),
                   kFine, place + n * Fine::kPart);
      }
    }
    streams = fine;
  }
};

}  // namespace
}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {
namespace {

// So that a row and its history fit in the nearest cache, and the brick in the next.
constexpr Index kMostInX = 128;
constexpr Index kMostInZ = 160;

// The predictions are part of a stored format, so no setting of the thread may change them.
class RoundingToNearest {
 public:
  RoundingToNearest() { _MM_SET_ROUNDING_MODE(_MM_ROUND_NEAREST); }
  RoundingToNearest(const RoundingToNearest&) = delete;
  RoundingToNearest& operator=(const RoundingToNearest&) = delete;
  ~RoundingToNearest() { _mm_setcsr(before_); }

 private:
  unsigned before_ = _mm_getcsr();
};

// The parts, of `count`, that `wanted` meets.
Range parts_meeting(Range whole, Index count, Range wanted) {
  const auto part_with = [&](Index i) {
    return ((i - whole.begin + 1) * count - 1) / whole.size();
  };
  return {part_with(wanted.begin), part_with(wanted.end - 1) + 1};
}

}  // namespace

Bricks::Bricks(const Box& box)
    : box_(box),
      in_y_(ceil_div(box.y.size(), kPlanes)),
      in_z_(ceil_div(box.z.size(), kMostInZ)),
      in_x_(ceil_div(box.x.size(), kMostInX)) {}

Box Bricks::operator[](Index number) const {
  const Index j = box_.y.begin + number / (in_z_ * in_x_) * kPlanes;
  return {box_.y.intersect({j, j + kPlanes}), box_.z.part(number / in_x_ % in_z_, in_z_),
          box_.x.part(number % in_x_, in_x_)};
}

std::vector<Index> Bricks::meeting(const Box& part) const {
  std::vector<Index> numbers;
  if (part.empty()) return numbers;
  const Range z = parts_meeting(box_.z, in_z_, part.z), x = parts_meeting(box_.x, in_x_, part.x);
  for (Index j = (part.y.begin - box_.y.begin) / kPlanes; box_.y.begin + j * kPlanes < part.y.end;
       ++j)
    for (Index k = z.begin; k < z.end; ++k)
      for (Index i = x.begin; i < x.end; ++i) numbers.push_back((j * in_z_ + k) * in_x_ + i);
  return numbers;
}

Index BrickCoder::most_words(const Box& brick, bool is_float) {
  return HWY_NAMESPACE::kHeadWords + brick.size() * (is_float ? 1 : 2);
}

BrickCoder::Code BrickCoder::encode(const AnyConstView& array, const Box& brick) {
  const RoundingToNearest rounding;
  return std::visit(
      [&]<class Real>(const BasicView<const Real>& cells) {
        return MILLRACE_CHOSEN(BrickKernels<Real>::encode)(scratch_, cells.sub(brick));
      },
      array);
}

AnyConstView BrickCoder::decode(Code code, const Box& brick, bool is_float) {
  const RoundingToNearest rounding;
  const auto into = [&]<class Real>(std::vector<Real>& values) -> AnyConstView {
    values.resize(std::max(std::ssize(values), brick.size()));
    MILLRACE_CHOSEN(BrickKernels<Real>::decode)
    (scratch_, code, BasicView<Real>::packed(values.data(), brick));
    return BasicView<const Real>::packed(values.data(), brick);
  };
  return is_float ? into(scratch_.floats) : into(scratch_.doubles);
}

bool BrickCoder::is_code_of(Code code, const AnyConstView& brick) {
  return !code.empty() && std::visit(
                              [&]<class Real>(const BasicView<const Real>& cells) {
                                return MILLRACE_CHOSEN(BrickKernels<Real>::checksum)(cells);
                              },
                              brick) == code.front();
}

}  // namespace millrace::inline kernels
#endif
