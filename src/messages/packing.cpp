// A packed message is the original's size, its whole blocks, and the rest as it was. A block starts
// with the largest magnitude among its high halves. Then come its low halves, each high half's
// distance below the largest in 24 bits, and the signs. A block that cannot be so is kept as it
// was.
#include "messages/packing.hpp"

#include <cstring>

#include "base/error.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "messages/packing.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace millrace::inline messages::HWY_NAMESPACE::blocks {

namespace hn = hwy::HWY_NAMESPACE;

// A block is a table of doubles. Lanes go along its rows, so that any vector width gives one code.
constexpr Index kRows = 8;
constexpr Index kRow = 16;
constexpr Index kBlock = kRows * kRow;

// In words of 32 bits, after the block's first.
constexpr Index kPlainWords = 2 * kBlock;
constexpr Index kDistances = kBlock;
constexpr Index kSigns = kDistances + kBlock * 3 / 4;
constexpr Index kPackedWords = kSigns + kBlock / 32;

constexpr std::uint32_t kPlain = 0xffffffff;
constexpr std::uint32_t kMagnitude = 0x7fffffff;
constexpr std::uint32_t kFarthest = 0xffffff;

using Words = hn::CappedTag<std::uint32_t, kRow>;
using Integers = hn::RebindToSigned<Words>;
using Octets = hn::Rebind<std::uint8_t, Words>;
using Word = hn::Vec<Words>;
constexpr Index kLanes = hn::MaxLanes(Words());

HWY_INLINE Word all(std::uint32_t value) { return hn::Set(Words(), value); }

// Returns the block's first word.
HWY_INLINE std::uint32_t pack_block(const std::uint32_t* halves, std::uint32_t* code) {
  HWY_ALIGN std::uint32_t highs[kBlock];
  Word most = all(0);
  Word least = all(kMagnitude);
  for (Index i = 0; i < kBlock; i += kLanes) {
    Word low;
    Word high;
    hn::LoadInterleaved2(Words(), halves + 2 * i, low, high);
    hn::StoreU(low, Words(), code + i);
    hn::Store(high, Words(), highs + i);
    most = hn::Max(most, hn::And(high, all(kMagnitude)));
    least = hn::Min(least, hn::And(high, all(kMagnitude)));
  }
  const Word top = hn::MaxOfLanes(Words(), most);
  if (!hn::AllFalse(Words(), hn::Gt(top - least, all(kFarthest)))) {
    std::memcpy(code, halves, kPlainWords * sizeof *code);
    return kPlain;
  }
  for (Index i = 0; i < kRow; i += kLanes) {
    Word signs = all(0);
    const auto distance = [&](Index row) HWY_ATTR {
      const Word high = hn::Load(Words(), highs + row * kRow + i);
      signs = hn::Or(signs + signs, hn::ShiftRight<31>(high));
      return top - hn::And(high, all(kMagnitude));
    };
    // A row's distances go in the spare bytes of the next three rows'.
#pragma GCC unroll 2
    for (Index four = 0; four < kRows / 4; ++four) {
      Word spread = distance(4 * four);
#pragma GCC unroll 3
      for (Index n = 0; n < 3; ++n, spread = hn::ShiftRight<8>(spread))
        hn::StoreU(hn::Or(distance(4 * four + 1 + n), hn::ShiftLeft<24>(spread)), Words(),
                   code + kDistances + (3 * four + n) * kRow + i);
    }
    hn::StoreU(hn::DemoteTo(Octets(), hn::BitCast(Integers(), signs)), Octets(),
               reinterpret_cast<std::uint8_t*>(code + kSigns) + i);
  }
  return hn::GetLane(top);
}

HWY_INLINE void unpack_block(std::uint32_t top, const std::uint32_t* code, std::uint32_t* halves) {
  for (Index i = 0; i < kRow; i += kLanes) {
    const auto* octets = reinterpret_cast<const std::uint8_t*>(code + kSigns) + i;
    Word signs = hn::ShiftLeft<32 - kRows>(hn::PromoteTo(Words(), hn::LoadU(Octets(), octets)));
    const auto restore = [&](Index row, Word distance) HWY_ATTR {
      const Word high = hn::OrAnd(all(top) - distance, signs, all(~kMagnitude));
      const Index place = row * kRow + i;
      hn::StoreInterleaved2(hn::LoadU(Words(), code + place), high, Words(), halves + 2 * place);
      signs += signs;
    };
#pragma GCC unroll 2
    for (Index four = 0; four < kRows / 4; ++four) {
      const auto words = [&](Index n) HWY_ATTR {
        return hn::LoadU(Words(), code + kDistances + (3 * four + n) * kRow + i);
      };
      const auto spare = [&](Index n) HWY_ATTR { return hn::ShiftRight<24>(words(n)); };
      restore(4 * four, spare(0) + hn::ShiftLeft<8>(spare(1)) + hn::ShiftLeft<16>(spare(2)));
#pragma GCC unroll 3
      for (Index n = 0; n < 3; ++n) restore(4 * four + 1 + n, hn::And(words(n), all(kFarthest)));
    }
  }
}

}  // namespace millrace::inline messages::HWY_NAMESPACE::blocks

namespace millrace::inline messages::HWY_NAMESPACE {

// Returns the code's length in words.
Index pack_blocks(const std::uint32_t* halves, Index count, std::uint32_t* code) {
  using namespace blocks;
  Index at = 0;
  for (Index block = 0; block < count; ++block) {
    code[at] = pack_block(halves + block * kPlainWords, code + at + 1);
    at += 1 + (code[at] == kPlain ? kPlainWords : kPackedWords);
  }
  return at;
}

// Returns the words that it took, or nothing if there are too few.
std::optional<Index> unpack_blocks(std::span<const std::uint32_t> code, Index count,
                                   std::uint32_t* halves) {
  using namespace blocks;
  Index at = 0;
  for (Index block = 0; block < count; ++block, halves += kPlainWords) {
    if (at >= std::ssize(code)) return std::nullopt;
    const std::uint32_t top = code[at++];
    const Index words = top == kPlain ? kPlainWords : kPackedWords;
    if (at + words > std::ssize(code)) return std::nullopt;
    if (top == kPlain) {
      std::memcpy(halves, &code[at], words * sizeof top);
    } else {
      unpack_block(top, &code[at], halves);
    }
    at += words;
  }
  return at;
}

}  // namespace millrace::inline messages::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline messages {
namespace {

HWY_EXPORT(pack_blocks);
HWY_EXPORT(unpack_blocks);

constexpr Index kWordBytes = sizeof(std::uint32_t);
constexpr Index kBlockBytes = HWY_NAMESPACE::blocks::kPlainWords * kWordBytes;
constexpr Index kSizeBytes = sizeof(Index);
// A shorter message goes as it is. No packed one is this short.
constexpr Index kShortestPacked = kBlockBytes / 2;

std::uint32_t* words_at(const Message& message, Index byte) {
  return reinterpret_cast<std::uint32_t*>(message.bytes().data() + byte);
}

[[noreturn]] void refuse() { fail("a packed message is not as long as it says"); }

}  // namespace

Message packed(Mesh& mesh, Message message) {
  const Index size = message.size();
  if (size < kShortestPacked) return message;
  const Index blocks = size / kBlockBytes;
  Message code = mesh.allocate(kSizeBytes + size + blocks * kWordBytes);
  std::memcpy(code.bytes().data(), &size, kSizeBytes);
  const Index words =
      HWY_DYNAMIC_DISPATCH(pack_blocks)(words_at(message, 0), blocks, words_at(code, kSizeBytes));
  const Index end = kSizeBytes + words * kWordBytes;
  std::ranges::copy(message.bytes().last(size % kBlockBytes), code.bytes().begin() + end);
  code.shrink(end + size % kBlockBytes);
  return code;
}

Message unpacked(Mesh& mesh, Message message) {
  if (message.size() < kShortestPacked) return message;
  Index size = 0;
  std::memcpy(&size, message.bytes().data(), kSizeBytes);
  if (size < 0 || size > 2 * message.size()) refuse();
  Message original = mesh.allocate(size);
  const Index body = message.size() - kSizeBytes;
  const std::optional<Index> words = HWY_DYNAMIC_DISPATCH(unpack_blocks)(
      std::span(words_at(message, kSizeBytes), body / kWordBytes), size / kBlockBytes,
      words_at(original, 0));
  const Index rest = size % kBlockBytes;
  if (!words || *words * kWordBytes + rest != body) refuse();
  std::ranges::copy(message.bytes().last(rest), original.bytes().last(rest).begin());
  return original;
}

}  // namespace millrace::inline messages
#endif
