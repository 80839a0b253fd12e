#include "kernels/coding/ghost_coding.hpp"

#include <bit>
#include <cmath>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/coding/ghost_coding.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

// Integer arithmetic wraps, so every difference can be undone. The compiler vectorises the loops.
using Word = std::uint64_t;
using Words =
    Word __attribute__((vector_size(sizeof(Word) * kVectorDoubles), aligned(sizeof(Word))));
constexpr Index kWordBits = 64;
constexpr Index kRowsAhead = 32;
constexpr int kKeptBits = 51;
constexpr int kExponentRange = 900;

// Added to a number below 2^51, it leaves the nearest integer in the sum's low bits.
constexpr double kRounder = 0x1.8p52;
HWY_INLINE Word nearest(double value) {
  return std::bit_cast<Word>(value + kRounder) - std::bit_cast<Word>(kRounder);
}
HWY_INLINE double value_of(Word multiple) {
  return std::bit_cast<double>(multiple + std::bit_cast<Word>(kRounder)) - kRounder;
}

HWY_INLINE Words& words_at(Word* first) { return *reinterpret_cast<Words*>(first); }

// The multiples, after two zeros for the differences along the line to start from.
HWY_INLINE Word* multiples_of(GhostCoder& coder) { return coder.multiples.data() + 2; }

// The least power of two that is above every value and no less than the usual size.
int exponent_of(const double* values, Index count, double usual_size) {
  std::int64_t largest = std::bit_cast<std::int64_t>(std::nextafter(usual_size, 0.0));
  for (Index n = 0; n < count; ++n)
    largest = std::max(largest, std::bit_cast<std::int64_t>(std::abs(values[n])));
  return std::clamp(static_cast<int>(largest >> 52) - 1022, -kExponentRange, kExponentRange);
}

void set_values(GhostCoder& coder) {
  const Word* __restrict multiples = multiples_of(coder);
  double* __restrict values = coder.values.data();
  for (Index group = 0; group < coder.plan.groups(); ++group) {
    const double quantum = coder.quanta[group];
    const Range places = coder.plan.group(group);
    for (Index n = places.begin; n < places.end; ++n) values[n] = value_of(multiples[n]) * quantum;
  }
}

// Adds `sign` times the v that would leave the cells below without divergence.
void add_continuity(GhostCoder& coder, const Spacing& below, Word sign) {
  const double* __restrict old = coder.values_below.data();
  const double scale = 1 / coder.quanta[0];
  const double in_x = below.per_dx / below.per_dy;
  const double in_z = below.per_dz / below.per_dy;
  for (const ContinuityLine& shared : coder.plan.continuity) {
    const ContinuityLine line = shared;  // which no store below can change
    Word* __restrict v = multiples_of(coder) + line.v.place;
    for (Index n = 0; n < line.v.count; ++n) {
      const double outflow = in_x * (old[line.u_ahead + n] - old[line.u + n]) +
                             in_z * (old[line.w_ahead + n] - old[line.w + n]);
      v[n] += sign * nearest((old[line.v.place + n] - outflow) * scale);
    }
  }
}

template <class Copy>
HWY_INLINE void for_each_cell(GhostCoder& coder, std::span<const View> fields, const Copy& copy) {
  for (const GhostLine line : coder.plan.lines) {
    const View& field = fields[line.field];
    double* __restrict cells = field.first + line.k * field.stride_z + line.i;
    double* __restrict values = coder.values.data() + line.place;
    const Index stride = field.stride_z;
    if (coder.plan.along_z) {
      for (Index n = 0; n < line.count; ++n) copy(cells[n * stride], values[n]);
    } else {
      for (Index n = 0; n < line.count; ++n) copy(cells[n], values[n]);
    }
  }
}

// Ghosts are cold when they arrive, and those of a face across x lie a line apart.
void fetch_cells(const GhostPlan& plan, std::span<const View> fields) {
  for (const View& field : fields) {
    const Index last = field.box.x.size() - 1;
    for (Index k = 0; k < field.box.z.size(); ++k) {
      const double* line = field.first + k * field.stride_z;
      for (Index i = 0; i < last && !plan.along_z; i += kVectorDoubles)
        __builtin_prefetch(line + i, 1, 2);
      __builtin_prefetch(line + last, 1, 2);
    }
  }
}

class BitWriter {
 public:
  HWY_INLINE explicit BitWriter(const GhostCoder& coder)
      : widths_(coder.next_byte), streams_(coder.streams), bits_(coder.bits) {
    open_ = bits_ > 0 ? row() : Words{};
  }

  // Small numbers of either sign take few bits.
  HWY_INLINE void put(Words numbers) {
    const Words folded = (numbers << 1) ^ (Words{} - (numbers >> (kWordBits - 1)));
    Words any = folded | __builtin_shufflevector(folded, folded, 4, 5, 6, 7, 0, 1, 2, 3);
    any |= __builtin_shufflevector(any, any, 2, 3, 0, 1, 6, 7, 4, 5);
    const Index width = std::bit_width(any[0] | any[1]);
    *widths_++ = static_cast<std::uint8_t>(width);
    const Index used = bits_ % kWordBits;
    const Words word = open_ | folded << used;
    row() = word;
    __builtin_prefetch(&row() + kRowsAhead, 1);
    bits_ += width;
    const Word still_open = used + width < kWordBits ? ~Word{0} : 0;
    open_ = (word & still_open) | folded >> 1 >> (kWordBits - 1 - used);
  }

  HWY_INLINE void leave(GhostCoder& coder) {
    row() = open_;
    coder.next_byte = widths_;
    coder.bits = bits_;
  }

 private:
  HWY_INLINE Words& row() const { return words_at(streams_ + bits_ / kWordBits * kVectorDoubles); }

  std::uint8_t* widths_;
  Word* streams_;
  Index bits_;
  Words open_;
};

// It never reads past the code, whatever the widths say.
class BitReader {
 public:
  HWY_INLINE explicit BitReader(const GhostCoder& coder)
      : widths_(coder.next_byte),
        streams_(coder.streams),
        bits_(coder.bits),
        last_row_(coder.last_row) {}

  HWY_INLINE Words take() {
    const Index width = *widths_++;
    const Index used = bits_ % kWordBits;
    const Words low = row();
    __builtin_prefetch(streams_ + (bits_ / kWordBits + kRowsAhead) * kVectorDoubles);
    bits_ += width;
    // The same words again if the numbers end within them; the mask drops what they add.
    const Word mask = width >= kWordBits ? ~Word{0} : (Word{1} << width) - 1;
    const Words folded = (low >> used | row() << 1 << (kWordBits - 1 - used)) & mask;
    return (folded >> 1) ^ (Words{} - (folded & 1));
  }

  HWY_INLINE void leave(GhostCoder& coder) const {
    coder.next_byte = widths_;
    coder.bits = bits_;
  }

 private:
  HWY_INLINE Words row() const {
    return words_at(streams_ + std::min(bits_ / kWordBits, last_row_) * kVectorDoubles);
  }

  std::uint8_t* widths_;
  Word* streams_;
  Index bits_;
  Index last_row_;
};

}  // namespace

HWY_FLATTEN void encode_plane(GhostCoder& coder, std::span<const View> fields,
                              const Spacing& below) {
  const GhostPlan& plan = coder.plan;
  for_each_cell(coder, fields, [](const double& cell, double& value) { value = cell; });
  Word* const multiples = multiples_of(coder);
  for (Index group = 0; group < plan.groups(); ++group) {
    const Range places = plan.group(group);
    const double* __restrict values = coder.values.data();
    const auto exponent = static_cast<std::int16_t>(
        exponent_of(values + places.begin, places.size(), coder.usual_sizes[group]));
    std::memcpy(coder.next_byte, &exponent, sizeof exponent);
    coder.next_byte += sizeof exponent;
    coder.quanta[group] = std::ldexp(1.0, exponent - kKeptBits);
    const double scale = 1 / coder.quanta[group];
    for (Index n = places.begin; n < places.end; ++n) multiples[n] = nearest(values[n] * scale);
  }
  set_values(coder);
  add_continuity(coder, below, ~Word{0});

  BitWriter writer(coder);
  const Range from_continuity = plan.from_continuity;
  Word* history = coder.differences_in_y.data();
  for (Index n = 0, size = plan.size(); n < size; n += kVectorDoubles) {
    Words miss = words_at(multiples + n);
    if (!from_continuity.contains(n)) {
      miss += words_at(multiples + n - 2) - (words_at(multiples + n - 1) << 1);
      for (Index order = 0; order < GhostCoder::kOrderInY; ++order, history += kVectorDoubles) {
        const Words before = words_at(history);
        words_at(history) = miss;
        miss -= before;
      }
    }
    writer.put(miss);
  }
  writer.leave(coder);
  std::swap(coder.values, coder.values_below);
}

HWY_FLATTEN void decode_plane(GhostCoder& coder, std::span<const View> fields,
                              const Spacing& below) {
  const GhostPlan& plan = coder.plan;
  fetch_cells(plan, fields);
  for (double& quantum : coder.quanta) {
    std::int16_t exponent = 0;
    std::memcpy(&exponent, coder.next_byte, sizeof exponent);
    coder.next_byte += sizeof exponent;
    quantum = std::ldexp(1.0, exponent - kKeptBits);
  }
  Word* const multiples = multiples_of(coder);
  BitReader reader(coder);
  const Range from_continuity = plan.from_continuity;
  Word* history = coder.differences_in_y.data();
  for (Index n = 0, size = plan.size(); n < size; n += kVectorDoubles) {
    Words miss = reader.take();
    if (!from_continuity.contains(n)) {
      for (Index order = GhostCoder::kOrderInY - 1; order >= 0; --order)
        miss = words_at(history + order * kVectorDoubles) += miss;
      history += GhostCoder::kOrderInY * kVectorDoubles;
    }
    words_at(multiples + n) = miss;
  }
  reader.leave(coder);
  for (const Range part :
       {Range{0, from_continuity.begin}, Range{from_continuity.end, plan.size()}}) {
    Word value = multiples[part.begin - 1];
    Word slope = value - multiples[part.begin - 2];
#pragma GCC unroll 8
    for (Index n = part.begin; n < part.end; ++n) multiples[n] = value += slope += multiples[n];
  }
  add_continuity(coder, below, 1);
  set_values(coder);
  for_each_cell(coder, fields, [](double& cell, const double& value) { cell = value; });
  std::swap(coder.values, coder.values_below);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {
namespace {

constexpr Index kRowBytes = kVectorDoubles * sizeof(std::uint64_t);

Index bytes_before_streams(const GhostPlan& plan, Index planes) {
  return round_up(planes * (plan.size() / kVectorDoubles + 2 * plan.groups()),
                  sizeof(std::uint64_t));
}

}  // namespace

GhostCoder::GhostCoder(const GhostPlan& given, std::span<const double> sizes)
    : plan(given),
      usual_sizes(sizes),
      values(plan.size()),
      values_below(plan.size()),
      multiples(plan.size() + 2),
      differences_in_y(kOrderInY * plan.size()),
      quanta(plan.groups()) {}

Index GhostCoder::most_bytes(Index planes) const {
  return bytes_before_streams(plan, planes) +
         (planes * plan.size() / kVectorDoubles + 1) * kRowBytes;
}

void GhostCoder::begin(std::span<std::uint8_t> room, Index planes) {
  const Index before = bytes_before_streams(plan, planes);
  code = next_byte = room.data();
  streams = reinterpret_cast<std::uint64_t*>(code + before);
  last_row = (std::ssize(room) - before) / kRowBytes - 1;
  bits = 0;
  std::ranges::fill(values.span(), 0.0);
  std::ranges::fill(values_below.span(), 0.0);
  std::ranges::fill(differences_in_y, 0);
}

Index GhostCoder::bytes() const {
  return reinterpret_cast<std::uint8_t*>(streams) - code + (bits / 64 + 1) * kRowBytes;
}

HWY_EXPORT(encode_plane);
HWY_EXPORT(decode_plane);

void GhostCoder::encode(std::span<const View> fields, const Spacing& below) {
  HWY_DYNAMIC_DISPATCH(encode_plane)(*this, fields, below);
}

void GhostCoder::decode(std::span<const View> fields, const Spacing& below) {
  HWY_DYNAMIC_DISPATCH(decode_plane)(*this, fields, below);
}

}  // namespace millrace::inline kernels
#endif
